package office

import (
	"context"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// forgetful is a follower that keeps as little as it may.
type forgetful struct{ *world }

func (f forgetful) floor() protocol.Height { return f.height.Minus(3 * protocol.DefaultLifetime) }

func (f forgetful) Status(ctx context.Context, ids ...protocol.Hash) (*kestrelv1.GetStatusResponse, error) {
	return floored{f.world, f.floor()}.Status(ctx, ids...)
}

func (f forgetful) FindPayments(ctx context.Context, search client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	return floored{f.world, f.floor()}.FindPayments(ctx, search)
}

func TestAFareThatAFollowerHasPrunedIsNotBilledAgainAndAnOldDebtCanBeRepaid(t *testing.T) {
	w := newWorld(t)
	w.office.config.Follower = forgetful{w}
	unpaid := w.ticket(1)
	w.upload(0, w.record(gate.OpenedAtRisk, unpaid, ""), w.record(gate.Passed, unpaid, ""), w.record(gate.Settled, unpaid, protocol.Spent))
	w.pass(0)
	w.pass(protocol.DefaultLifetime + 1000)
	paid := w.ticket(0)
	w.journal(0, paid, gate.OpenedAtRisk, gate.Passed)
	w.pass(0)
	w.execute(paid)
	w.pass(4 * protocol.DefaultLifetime) // with the office away
	w.expectStanding(0, Good)
	w.execute(w.pay(1, w.expectStanding(1, Owing).Debts[0].RepayOrder))
	w.pass(2 * protocol.FinalityDepth)
	w.expectStanding(1, Good)
}

// R2.
func TestAmendsOutliveTheFollowersHistory(t *testing.T) {
	w := newWorld(t)
	w.office.config.Follower = forgetful{w}
	keptOut := w.ticket(1)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.balances[agencyKey.Key()] = 0
	debt := w.owe()
	w.execute(w.pay(0, debt.RepayOrder)) // which also fills the purse
	w.pass(5 * protocol.DefaultLifetime / 2)
	w.pass(2 * refundLife)
	w.expect(Figures{Refused: 1, Repaid: fares(1), KeptOut: fares(1), Refunded: fares(1)})
}

// R2.
func TestAmendsOutliveAnOfficeThatWasAway(t *testing.T) {
	w := newWorld(t)
	w.terms.Payee = rider(9).Key()
	w.restart()
	w.office.config.Follower = forgetful{w}
	repaid := w.owe()
	keptOut := w.ticket(1)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.journal(0, w.ticket(2), gate.OpenedAtRisk, gate.Passed)
	w.pass(100)
	w.execute(w.pay(0, repaid.RepayOrder))
	w.pass(5 * protocol.DefaultLifetime)
	w.pass(amends.Round)
	w.pass(100)
	w.expectStanding(0, Good) // nobody can tell that she has repaid, or that she has not
	w.expectStanding(2, Owing)
	w.expect(Figures{Refused: 1, Unsettled: fares(1), Owed: fares(1), KeptOut: fares(1), Refunded: fares(1)})

	w.office.config.Each = func() []fate.Follower { return []fate.Follower{forgetful{w}, w} }
	w.pass(seldom)
	w.expect(Figures{Refused: 1, Repaid: fares(1), Owed: fares(1), KeptOut: fares(1), Refunded: fares(1)})
}

// R2.
func TestRestoredBooksDoNotRepeatARefundThatIsPruned(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(100)
	backup := w.restart()
	w.pass(0)
	w.pass(43_400)
	w.dir = backup
	w.restart()
	w.office.config.Follower = forgetful{w}
	for _, blocks := range []protocol.Height{4 * protocol.DefaultLifetime, 2 * refundLife, 2 * refundLife} {
		w.pass(blocks)
	}
	if balance := w.balances[keptOut.From]; balance != 100_00 || !strings.Contains(w.office.Fault(), "refunding") {
		t.Errorf("after one fare and its refund she has %v, and the office says %q", balance, w.office.Fault())
	}
}

// N1318.
func TestFaresThatNobodyCanLookUpAreNeitherRefusedNorHeldAgainstHer(t *testing.T) {
	w := newWorld(t)
	w.office.config.Follower = forgetful{w}
	w.balances[rider(0).Key()] = 2 * testFare
	ridden := w.ticket(0)
	keptOut := w.ticket(1)
	w.execute(ridden)
	w.execute(keptOut)
	w.pass(4 * protocol.DefaultLifetime) // with the gate away
	w.journal(0, ridden, gate.OpenedAtRisk, gate.Passed, gate.Settled)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.pass(untilFinal)
	w.expectStanding(0, Good)
	w.expect(Figures{Unsettled: fares(2)})
	w.expectRowsToAddUp()
	if stuck := w.office.Report().Stuck; len(stuck) != 1 {
		t.Errorf("it is stuck at %q", stuck)
	}
	w.office.config.Follower = w
	w.pass(seldom)
	w.pass(untilFinal)
	w.expect(Figures{Refused: 1, Paid: fares(1), KeptOut: fares(1), Refunded: fares(1)})
}

// N1318.
func TestAFareThatIsPrunedBeforeItExpiresIsFoundInTheBlocks(t *testing.T) {
	w := newWorld(t)
	ticket := w.ticket(0)
	w.execute(ticket)
	w.office.config.Follower = floored{w, w.height}
	w.office.config.Blocks = floored{w, 0}
	w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed, gate.Settled)
	w.pass(1000)
	w.expect(Figures{Paid: fares(1)})
}

// patchy is base nodes that show no block while they have a failure to give. It counts what they are asked.
type patchy struct {
	floored
	failure          error
	searches, audits int
}

func (p *patchy) Span(ctx context.Context, r fate.Request) (fate.Blocks, error) {
	p.searches++
	return p.floored.Span(ctx, r)
}

func (p *patchy) Find(ctx context.Context, height protocol.Height, requests []fate.Request) ([]fate.Payment, error) {
	if p.failure != nil {
		return nil, p.failure
	}
	return p.floored.Find(ctx, height, requests)
}

func (p *patchy) VisitBaseMoney(ctx context.Context, payer protocol.Key, since protocol.Height, visit func(fate.Payment) bool) error {
	p.audits++
	if p.failure != nil {
		return p.failure
	}
	return p.floored.VisitBaseMoney(ctx, payer, since, visit)
}

// keepOutUnseen has a charged rider's record arrive when no follower keeps her payment.
func (w *world) keepOutUnseen(base *patchy) {
	keptOut := w.ticket(1)
	w.execute(keptOut)
	w.office.config.Follower = floored{w, w.height}
	w.office.config.Blocks = base
	w.pass(2 * protocol.DefaultLifetime)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.pass(0)
	w.pass(untilFinal)
}

// N1690.
func TestAFareIsSoughtAgainEverMoreSeldomWhileItsBlocksHaveHoles(t *testing.T) {
	for _, failure := range []error{protocol.Pruned, fate.ErrPartlyRead} {
		w := newWorld(t)
		base := &patchy{floored: floored{w, 0}, failure: failure}
		w.keepOutUnseen(base)
		for range 10 {
			w.pass(seldom)
		}
		w.expect(Figures{Unsettled: fares(1)})
		if base.searches != 5 {
			t.Errorf("it was sought %d times, want at turns 0, 1, 2, 4 and 8", base.searches)
		}
		base.failure = nil
		for range 8 {
			w.pass(seldom)
		}
		if keptOut := w.office.Report().KeptOut; keptOut != fares(1) {
			t.Errorf("with the blocks back, %+v were kept out", keptOut)
		}
	}
}

func TestAFareThatIsInNoBlockIsSoughtOnce(t *testing.T) {
	w := newWorld(t)
	base := &patchy{floored: floored{&world{}, 0}} // whose blocks are empty
	w.keepOutUnseen(base)
	for range 3 {
		w.pass(seldom)
	}
	if base.searches != 1 {
		t.Errorf("it was sought %d times", base.searches)
	}
}

// N1691.
func TestARefundGoesOutOnceTheBlocksThatExplainItsOrderAreBack(t *testing.T) {
	for _, failure := range []error{fate.ErrNotKept, protocol.Pruned} {
		w := newWorld(t)
		base := &patchy{floored: floored{w, 0}, failure: failure}
		w.office.config.Blocks = base
		keptOut := w.ticket(0)
		w.journal(0, keptOut, gate.Sent, gate.Shut)
		w.execute(keptOut)
		order := amends.Sale{ID: keptOut.ID(w.office.chain), Block: w.height}.RefundOrder()
		w.baseMoney = []fate.Payment{{From: keptOut.To, Order: &order, Height: w.height}}
		for _, blocks := range []protocol.Height{0, 100, 43_400, untilFinal, untilFinal, untilFinal, untilFinal} {
			w.pass(blocks)
		}
		w.expectFault("refunding")
		if base.audits != 1 {
			t.Errorf("it asked %d times within %d blocks", base.audits, seldom)
		}
		base.failure = nil
		w.pass(2 * refundLife)
		w.pass(2 * refundLife)
		w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
	}
}

// N1696.
func TestAFareThatNobodyCanLookUpHidesNoSilenceOfTheGates(t *testing.T) {
	w := newWorld(t)
	w.keepOutUnseen(&patchy{floored: floored{w, 0}, failure: protocol.Pruned})
	w.silent = map[int]bool{0: true, 1: true}
	w.pass(seldom + 1)
	w.expectFault("looking up 1 unsettled")
	w.expectFault("no enrolled gate")
}

// N1692.
func TestAnOfficeIsNotHealthyWhileNobodyCanLookUpAFare(t *testing.T) {
	w := newWorld(t)
	w.keepOutUnseen(&patchy{floored: floored{w, 0}, failure: protocol.Pruned})
	w.expectFault("looking up 1 unsettled")
	w.office.config.Follower = w
	w.pass(seldom)
	w.pass(untilFinal)
	w.expectFault("")
}
