package office

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ending is what came of a history, by rider. Each has one ticket.
type ending struct {
	outcomes  map[protocol.Key]clerk.Outcome
	riders    map[protocol.Key]Rider
	balances  map[protocol.Key]protocol.Amount
	isStuck   bool
	landmarks []protocol.Height // between these, no answer of a node's depends on the floor
}

// Heights are too many to try, so the floor is put on each side of every one that a node's answer depends on.
func TestTheOfficesDutiesAgreeWithTheFloorAtEveryHeight(t *testing.T) {
	for seed := range uint64(3) {
		w, tickets := liveAHistory(t, seed, 0)
		whole := w.ending(tickets)
		want := []clerk.Outcome{clerk.KeptOut, clerk.Owed, clerk.Paid, clerk.Refunded, clerk.Refused, clerk.Repaid}
		if seed%3 != 0 { // a log that was begun so late refunds no charge so old
			want = want[1:]
		}
		if got := slices.Compact(slices.Sorted(maps.Values(whole.outcomes))); !slices.Equal(got, want) {
			t.Fatalf("with whole nodes the outcomes are %v", got)
		}
		var floors []protocol.Height
		for _, height := range whole.landmarks {
			floors = append(floors, height.Minus(1), height)
		}
		slices.Sort(floors)
		for _, floor := range slices.Compact(floors) {
			t.Run(fmt.Sprintf("seed %d floor %d", seed, floor), func(t *testing.T) {
				t.Parallel()
				w, tickets := liveAHistory(t, seed, floor)
				w.ending(tickets).expectLike(t, whole, false)
				w.floor = 0
				w.catchUp()
				w.ending(tickets).expectLike(t, whole, true)
			})
		}
	}
}

func (got ending) expectLike(t *testing.T, whole ending, isWhole bool) {
	for key, want := range whole.outcomes {
		outcome := got.outcomes[key]
		cannotTell := !isWhole && (outcome == clerk.Unsettled || outcome == clerk.KeptOut && want == clerk.Refunded)
		if outcome != want && (!cannotTell || !got.isStuck) {
			t.Errorf("a fare that is %s is booked as %s, and the office says that it is stuck: %t", want, outcome, got.isStuck)
		}
		awaitsRefund := outcome != want && want == clerk.Refunded && got.balances[key]+testFare == whole.balances[key]
		if got.balances[key] != whole.balances[key] && !awaitsRefund {
			t.Errorf("the rider of a fare that is %s has %v, want %v", want, got.balances[key], whole.balances[key])
		}
		told := whole.riders[key]
		if outcome != want {
			told = Rider{Standing: Good}
		}
		if rider := got.riders[key]; rider.Standing != told.Standing || !slices.Equal(rider.Debts, told.Debts) {
			t.Errorf("the rider of a fare that is %s is told %+v, want %+v", want, rider, told)
		}
	}
}

// liveAHistory has two days of fares of every kind. Then the office is away until the nodes have
// pruned, and comes back with its own books, a backup or none, by the seed.
func liveAHistory(t *testing.T, seed uint64, floor protocol.Height) (*world, []protocol.Request) {
	w := newWorld(t)
	w.terms.Payee = rider(199).Key()
	w.reopenOn(vfs.NewCrashableMem())
	random := rand.New(rand.NewPCG(seed, 50))
	backUp := func() *vfs.MemFS {
		return w.office.config.files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	disks := []*vfs.MemFS{vfs.NewCrashableMem()}
	var tickets []protocol.Request
	for _, night := range []protocol.Height{0, protocol.DefaultLifetime + seldom} {
		for _, blocks := range []protocol.Height{night.Minus(seldom + collectBefore), collectBefore, seldom, untilFinal} {
			w.pass(blocks)
		}
		for _, kind := range random.Perm(kindsOfFare) {
			tickets = append(tickets, w.fareOfKind(kind, len(tickets)))
			w.height += protocol.Height(random.IntN(3))
		}
		disks = append(disks, backUp())
	}

	w.height += 5 * protocol.DefaultLifetime
	w.floor = floor
	w.reopenOn(disks[seed%3])
	w.catchUp()
	return w, tickets
}

func (w *world) catchUp() {
	for _, blocks := range []protocol.Height{1, untilFinal, 2 * refundLife, 2 * refundLife, untilFinal} {
		w.pass(blocks)
	}
}

func (w *world) ending(tickets []protocol.Request) ending {
	end := ending{outcomes: map[protocol.Key]clerk.Outcome{}, riders: map[protocol.Key]Rider{}, balances: w.balances, isStuck: len(w.office.Report().Stuck) > 0}
	for _, tap := range w.expectRowsToAddUp() {
		end.outcomes[tap.Payment.From] = tap.Outcome
		end.riders[tap.Payment.From] = must(w.office.Rider(w.Context(), tap.Payment.From))
	}
	for _, ticket := range tickets {
		end.landmarks = append(end.landmarks, ticket.FirstTap())
	}
	for _, r := range w.runs {
		end.landmarks = append(end.landmarks, r.height)
	}
	end.landmarks = slices.DeleteFunc(end.landmarks, func(h protocol.Height) bool { return h > w.height-leastKept })
	return end
}

const kindsOfFare = 7

func (w *world) fareOfKind(kind, n int) protocol.Request {
	ticket := w.ticket(n)
	switch kind {
	case 0:
		w.journal(0, ticket, gate.Sent, gate.Opened, gate.Passed)
		w.execute(ticket)
	case 1: // she is charged, and kept out
		w.journal(0, ticket, gate.Sent, gate.Shut)
		w.execute(ticket)
	case 2: // she is only kept out
		w.journal(0, ticket, gate.Sent, gate.Shut)
	case 3: // the office must collect it
		w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed)
	case 4:
		w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed, gate.Settled)
		w.execute(ticket)
	default: // she closes its order, and may repay it
		w.execute(protocol.Request{Kind: protocol.KindPay, From: ticket.From, To: ticket.From, Amount: 1, Nonce: ticket.Nonce})
		w.upload(0, w.record(gate.OpenedAtRisk, ticket, ""), w.record(gate.Passed, ticket, ""), w.record(gate.Settled, ticket, protocol.Spent))
		w.pass(untilFinal)
		if debts := w.expectStanding(n, Owing).Debts; kind == 6 {
			w.execute(w.pay(n, debts[0].RepayOrder))
		}
	}
	w.pass(0)
	return ticket
}
