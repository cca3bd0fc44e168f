package office

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// floored is a follower, or a base node, that has given up the blocks through a height.
type floored struct {
	*world
	floor protocol.Height
}

func (f floored) Status(ctx context.Context, ids ...protocol.Hash) (*kestrelv1.GetStatusResponse, error) {
	status := must(f.world.Status(ctx, ids...))
	status.PrunedHeight = uint64(f.floor)
	for i, id := range ids {
		if at, found := f.ran[id]; found && f.runs[at].height <= f.floor {
			status.Receipts[i] = nil
		}
	}
	return status, nil
}

func (f floored) FindPayments(ctx context.Context, search client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	if f.floor > 0 && search.FromHeight <= f.floor {
		return nil, protocol.Pruned
	}
	return f.world.FindPayments(ctx, search)
}

func (f floored) Span(_ context.Context, r fate.Request) (fate.Blocks, error) {
	return fate.Blocks{From: r.Signed.FirstTap(), Through: r.Signed.Expiry}, nil
}

func (f floored) Find(_ context.Context, height protocol.Height, requests []fate.Request) (paid []fate.Payment, err error) {
	if height <= f.floor {
		return nil, protocol.Pruned
	}
	for _, r := range requests {
		if at, found := f.ran[r.ID]; found && f.runs[at].height == height && f.runs[at].failure == "" {
			paid = append(paid, fate.Payment{ID: r.ID})
		}
	}
	return paid, nil
}

func (f floored) VisitBaseMoney(_ context.Context, payer protocol.Key, since protocol.Height, visit func(fate.Payment) bool) error {
	if f.floor > 0 && since <= f.floor {
		return fate.ErrNotKept
	}
	for _, p := range f.baseMoney {
		if p.Kind != 0 && p.From == payer && p.Height >= since && !visit(p) {
			break
		}
	}
	return nil
}

// ending is what came of a history, by rider. Each has one ticket.
type ending struct {
	outcomes  map[protocol.Key]Outcome
	riders    map[protocol.Key]Rider
	balances  map[protocol.Key]protocol.Amount
	isStuck   bool
	landmarks []protocol.Height // between these, no answer of a node's depends on the floor
}

// Heights are too many to try, so the floor is put on each side of every one that a node's answer depends on.
func TestTheOfficesDutiesAgreeWithTheFloorAtEveryHeight(t *testing.T) {
	for seed := range uint64(3) {
		whole := liveAHistory(t, seed, 0, 0)
		want := []Outcome{KeptOut, Owed, Paid, Refunded, Refused, Repaid}
		if seed%3 == 2 { // only books that were not lost refund so old a charge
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
			for _, baseFloor := range []protocol.Height{0, floor} {
				t.Run(fmt.Sprintf("seed %d followers %d base %d", seed, floor, baseFloor), func(t *testing.T) {
					t.Parallel()
					liveAHistory(t, seed, floor, baseFloor).expectLike(t, whole, baseFloor == 0)
				})
			}
		}
	}
}

func (got ending) expectLike(t *testing.T, whole ending, isBaseWhole bool) {
	for key, want := range whole.outcomes {
		outcome := got.outcomes[key]
		cannotTell := outcome == Unsettled && (!isBaseWhole || want != Paid && want != Refunded) || outcome == KeptOut && want == Refunded
		if outcome != want && (!cannotTell || !got.isStuck) {
			t.Errorf("a fare that is %s is booked as %s, and the office says that it is stuck: %t", want, outcome, got.isStuck)
		}
		awaitsRefund := outcome != want && want == Refunded && got.balances[key]+testFare == whole.balances[key]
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

// searches notes from which heights a follower is asked.
type searches struct {
	floored
	from chan protocol.Height
}

func (s searches) FindPayments(ctx context.Context, search client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	s.from <- search.FromHeight
	return s.floored.FindPayments(ctx, search)
}

// liveAHistory has two days of fares of every kind. Then the office is away until the nodes have
// pruned, and comes back with its own books, a backup or none, by the seed.
func liveAHistory(t *testing.T, seed uint64, floor, baseFloor protocol.Height) ending {
	w := newWorld(t)
	w.terms.Payee = rider(199).Key()
	w.reopenOn(vfs.NewCrashableMem())
	random := rand.New(rand.NewPCG(seed, 50))
	backUp := func() *vfs.MemFS {
		w.check(w.office.store.sync())
		return w.office.config.files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	disks := []*vfs.MemFS{vfs.NewCrashableMem()}
	var tickets []protocol.Request
	for _, night := range []protocol.Height{0, protocol.DefaultLifetime + seldom} {
		for _, blocks := range []protocol.Height{night.Minus(seldom + collectBefore), collectBefore, seldom, untilFinal} {
			w.passRefused(blocks)
		}
		for _, kind := range random.Perm(kindsOfFare) {
			tickets = append(tickets, w.fareOfKind(kind, len(tickets)))
			w.height += protocol.Height(random.IntN(3))
		}
		disks = append(disks, backUp())
	}

	w.height += 5 * protocol.DefaultLifetime
	asked := searches{floored{w, floor}, make(chan protocol.Height, 1000)}
	w.office.config.Follower = asked
	w.office.config.Blocks = floored{w, baseFloor}
	w.reopenOn(disks[seed%3])
	for _, blocks := range []protocol.Height{0, untilFinal, 2 * refundLife, 2 * refundLife, untilFinal} {
		w.passRefused(blocks)
	}

	end := ending{outcomes: map[protocol.Key]Outcome{}, riders: map[protocol.Key]Rider{}, balances: w.balances, isStuck: len(w.office.Report().Stuck) > 0}
	for _, tap := range w.expectRowsToAddUp() {
		end.outcomes[tap.Payment.From] = tap.Outcome
		end.riders[tap.Payment.From] = must(w.office.Rider(tap.Payment.From))
		end.landmarks = append(end.landmarks, keyOf(tap.ID, tap.Payment.Expiry).firstTap())
	}
	for _, r := range w.runs {
		end.landmarks = append(end.landmarks, r.height)
	}
	for len(asked.from) > 0 {
		end.landmarks = append(end.landmarks, <-asked.from)
	}
	end.landmarks = slices.DeleteFunc(end.landmarks, func(h protocol.Height) bool { return h > forgetful{w}.floor() })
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
