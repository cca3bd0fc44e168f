package follower

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wholeStatement reads every page.
func wholeStatement(c *Core, key protocol.Key, bounds *kestrelv1.GetStatementRequest, limit int) *kestrelv1.GetStatementResponse {
	all := must(c.Statement(&key, bounds, limit))
	for all.Cursor != "" {
		page := must(c.Statement(&key, &kestrelv1.GetStatementRequest{Cursor: all.Cursor}, limit))
		all.Lines = append(all.Lines, page.Lines...)
		all.Cursor = page.Cursor
	}
	return all
}

// auditStatement compares the statement from a height on with the chain's own receipts and states.
func auditStatement(t interface{ Fatalf(string, ...any) }, w *scenario.World, c *Core, key protocol.Key, from protocol.Height) {
	auditPeriod(t, w, c, key, from, protocol.Never)
}

// auditPeriod ends at a final block, or else never.
func auditPeriod(t interface{ Fatalf(string, ...any) }, w *scenario.World, c *Core, key protocol.Key, from, through protocol.Height) {
	balanceAfter := func(height protocol.Height) uint64 {
		if i, open := w.Fork[height].Engine.State.Find(&key); open {
			return uint64(w.Fork[height].Engine.State.Balance(i))
		}
		return 0
	}
	closing := min(through, max(from-1, w.Tip().Block.Settled.Height))
	period := &kestrelv1.StatementPeriod{
		OpeningHeight: uint64(from - 1), OpeningBalance: balanceAfter(from - 1),
		ClosingHeight: uint64(closing), ClosingBalance: balanceAfter(closing), PostedBalance: balanceAfter(w.Height()),
	}
	var want []string
	var doubt error // why it cannot tell whether one of the lines is a refund
	var lastDoubt protocol.Height
	for _, frame := range w.Fork[from:] {
		for _, r := range frame.Receipts {
			switch {
			case r.Covered && (r.Request.To == key) == (key == protocol.FloatKey):
			case !r.Covered && (r.Failure != "" || r.Request.From != key && (r.Request.To != key || r.Request.Kind.Burns())):
			case frame.Block.Height > closing:
				period.Pending++
			default:
				want = append(want, fmt.Sprint(r.Request.ID(w.Genesis.Chain), " ", uint64(r.Moved)))
				isTry := r.Request.Kind == protocol.KindPay && r.Request.Nonce.IsTry() && r.Attempt == 0 && frame.Block.Height < frame.Engine.State.Version5From()
				if isTry && amends.MayRefund(&r.Request, frame.Block.Height, func() bool { return false }) {
					if err := c.needAfter(r.Request.Nonce.Order().Height().Minus(amends.MaxRefundLead)); err != nil {
						doubt = errors.Join(doubt, err)
						lastDoubt = frame.Block.Height
					}
				}
			}
		}
	}
	bounds := &kestrelv1.GetStatementRequest{FromHeight: uint64(from)}
	if through != protocol.Never {
		bounds.ToHeight = new(uint64(through))
		period.Complete = true
		period.Pending = 0
		period.PostedBalance = period.ClosingBalance
	}
	_, err := c.Statement(&key, bounds, maxLines)
	if err != nil && errors.Is(doubt, protocol.CodeOf(err)) { // every other block must still be answered, and rightly
		if from < lastDoubt {
			auditPeriod(t, w, c, key, from, lastDoubt-1)
		}
		if lastDoubt < through {
			auditPeriod(t, w, c, key, lastDoubt+1, through)
		}
		return
	}
	got := wholeStatement(c, key, bounds, 3)
	same := slices.EqualFunc(got.Lines, want, func(line *kestrelv1.StatementLine, want string) bool {
		return fmt.Sprint(line.Id, " ", line.Amount) == want
	})
	if !same || !proto.Equal(got.Period, period) || len(want) > 0 && got.Lines[len(want)-1].Balance != period.ClosingBalance {
		t.Fatalf("the statement is\n%v\nand not %v with %v", got, period, want)
	}
}

func TestPeriodsDivideABusyHistoryBetweenThem(t *testing.T) {
	t.Parallel()
	r := newRush(20_000, 500, scenario.Scaled(3, 1))
	m := newMachine(r.genesis)
	defer m.stop()
	for block := range withRoots(r.genesis, r.contents(14), parallel.Serial) {
		m.takeAsChecked(block)
		check(m.Extend(block))
	}
	payee := r.genesis.Keys[0]
	whole := wholeStatement(m.Core, payee, &kestrelv1.GetStatementRequest{}, maxLines)
	var lines []*kestrelv1.StatementLine
	balance := whole.Period.OpeningBalance
	for from := uint64(0); from < 24_000; from += 6000 { // a block takes 2,000
		part := wholeStatement(m.Core, payee, &kestrelv1.GetStatementRequest{FromMs: from, ToMs: from + 6000}, 50)
		if part.Period.OpeningBalance != balance || part.Period.Complete != (from < 18_000) || part.Lines[0].TimeMs != max(from, 2000) {
			t.Fatalf("from %d the period is %v, and begins with %v", from, part.Period, part.Lines[0])
		}
		balance = part.Period.ClosingBalance
		lines = append(lines, part.Lines...)
	}
	if len(lines) < 500 || !proto.Equal(&kestrelv1.GetStatementResponse{Period: whole.Period, Lines: lines}, whole) {
		t.Fatalf("the periods have %d lines, and the whole %d", len(lines), len(whole.Lines))
	}

	all := &subscriber{cursor: must(m.EventsAt(0)).Cursor}
	all.read(m.Core, Filter{payee: true}, maxEvents, math.MaxInt)
	earlier := slices.IndexFunc(all.standing, func(f fact) bool { return f.height == 3 })
	watcher := &subscriber{cursor: must(m.EventsAt(6000)).Cursor, standing: slices.Clone(all.standing[:earlier])}
	watcher.read(m.Core, Filter{payee: true}, maxEvents, math.MaxInt)
	if !slices.Equal(watcher.standing, all.standing) || !slices.Equal(watcher.finals, all.finals) { // none was final by then
		t.Fatalf("a stream from block 3's time begins with %v and %v", watcher.standing[earlier], watcher.finals[0])
	}
}

func TestAnOrderIsFoundOnTheCurrentForkAndARefundNamesItsSale(t *testing.T) {
	s := newStage(t)
	bob := scenario.Bob.Key()
	find := func(c *Core, order protocol.Order, anyHeight bool) []*kestrelv1.Receipt {
		return must(c.Payments(&bob, order, &kestrelv1.FindPaymentsRequest{AnyHeight: anyHeight}, 10)).Receipts
	}
	s.mine(70, s.appointment())
	s.mine(71, s.batch(s.pay(9, bill.Try(0))))
	must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
	sale := s.pay(50, bill.Try(1))
	payBack := func(amount protocol.Amount, height protocol.Height) *protocol.Tx {
		return request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Alice, amount, protocol.NewOrder(height, amends.Number(sale.ID)).Try(0))
	}
	s.mine(140, s.batch(s.pay(5000, bill.Try(0)), sale, s.pay(1, protocol.NewOrder(2, bill.Number()).Try(0)), payBack(49, 1), payBack(50, 2)))

	if found := find(s.Core, bill, false); len(found) != 1 || found[0].Id != sale.ID.String() || len(find(s.Core, bill, true)) != 2 || find(s.Core, bill.Next(), true) != nil {
		t.Errorf("the bill was paid by %v", found)
	}
	lines := wholeStatement(s.Core, bob, &kestrelv1.GetStatementRequest{}, 10).Lines
	if len(lines) != 4 || lines[0].Order != bill.String() || lines[2].Kind != "payment" || lines[3].Kind != "refund" || lines[3].RefundOf != sale.ID.String() {
		t.Errorf("the statement is %v", lines)
	}

	provisional := must(provisionalFrom(s.world, syncSourceAt(s.world, 73)))
	defer provisional.stop()
	provisional.feed(s.world, math.MaxInt)
	_, findErr := provisional.Payments(&bob, bill, &kestrelv1.FindPaymentsRequest{}, 10)
	_, statementErr := provisional.Statement(&bob, &kestrelv1.GetStatementRequest{}, 10)
	if !errors.Is(findErr, protocol.Unavailable) || !errors.Is(statementErr, protocol.Unavailable) {
		t.Errorf("a follower that lacks the sale says %v and %v", findErr, statementErr)
	}
	auditStatement(t, s.world, provisional.Core, bob, 75)
}
