package office

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// leastKept is how few blocks a follower may keep.
const leastKept = 3 * protocol.DefaultLifetime

func TestAFareThatAFollowerHasPrunedIsNotBilledAgainAndAnOldDebtCanBeRepaid(t *testing.T) {
	w := newWorld(t)
	w.keep = leastKept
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
	w.expectStanding(1, Good) // she may have repaid meanwhile
	w.expectFault("looking up 2 unsettled")
	w.keep = 0
	w.pass(1)
	w.execute(w.pay(1, w.expectStanding(1, Owing).Debts[0].RepayOrder))
	w.pass(2 * protocol.FinalityDepth)
	w.expectStanding(1, Good)
}

// R2.
func TestAmendsOutliveTheFollowersHistory(t *testing.T) {
	w := newWorld(t)
	w.keep = leastKept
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
	w.keep = leastKept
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
	w.expect(Figures{Refused: 1, Unsettled: fares(2), KeptOut: fares(1)})
	w.expectFault("looking up 3 unsettled")

	w.keep = 0
	w.pass(seldom)
	w.expectStanding(2, Owing)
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
	w.keep = leastKept
	for _, blocks := range []protocol.Height{4 * protocol.DefaultLifetime, 2 * refundLife, 2 * refundLife} {
		w.pass(blocks)
	}
	if balance := w.balances[keptOut.From]; balance != 100_00 || !strings.Contains(w.office.Fault(), "looking up 1") {
		t.Errorf("after one fare and its refund she has %v, and the office says %q", balance, w.office.Fault())
	}
}

// N1318.
func TestFaresThatNobodyCanLookUpAreNeitherRefusedNorHeldAgainstHer(t *testing.T) {
	w := newWorld(t)
	w.keep = leastKept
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
	w.keep = 0
	w.pass(seldom)
	w.pass(untilFinal)
	w.expect(Figures{Refused: 1, Paid: fares(1), KeptOut: fares(1), Refunded: fares(1)})
}

// keepOutUnseen has a charged rider's record arrive when the office has been away, and no follower keeps her payment.
func (w *world) keepOutUnseen() {
	keptOut := w.ticket(1)
	w.execute(keptOut)
	w.floor = w.height
	w.pass(2 * protocol.DefaultLifetime)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.pass(0)
	w.pass(untilFinal)
}

// N1696.
func TestAFareThatNobodyCanLookUpHidesNoSilenceOfTheGates(t *testing.T) {
	w := newWorld(t)
	w.keepOutUnseen()
	w.silent = map[int]bool{0: true, 1: true}
	w.pass(seldom + 1)
	w.expectFault("looking up 1 unsettled")
	w.expectFault("no enrolled gate")
}

// N1692.
func TestAnOfficeIsNotHealthyWhileNobodyCanLookUpAFare(t *testing.T) {
	w := newWorld(t)
	w.keepOutUnseen()
	w.expectFault("looking up 1 unsettled")
	w.floor = 0
	w.pass(seldom)
	w.pass(untilFinal)
	w.expectFault("")
}
