package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAFareThatAGateHoldsIsLookedUpSoon(t *testing.T) {
	w := newWorld(t)
	paid := w.ticket(0)
	uncovered := w.ticket(1)
	w.execute(paid)
	for _, payment := range []protocol.Request{paid, uncovered} {
		w.journal(0, payment, gate.OpenedAtRisk, gate.Passed, gate.Held)
	}
	w.pass(untilFinal)
	w.expect(Figures{Paid: fares(1), Unsettled: fares(1)})
	if len(w.runs) != 1 {
		t.Error("the office collected a fare that its gate holds")
	}
}

func TestAFareThatIsInManyListsCountsOnceAndIsJudgedOnlyWhenDue(t *testing.T) {
	w := newWorld(t)
	payment := w.ticket(0)
	w.journal(0, payment, gate.OpenedAtRisk, gate.Passed)
	w.pass(0)
	id := keyOf(payment.ID(w.terms.Chain), payment.Expiry)
	for _, wait := range []protocol.Height{100, 50, 100} {
		w.check(w.office.books.update([]fareKey{id}, func(fares []*fare, _ *totals, _ change) { fares[0].due = w.height + wait }))
	}
	w.restart()
	if exposure := w.office.riders.exposure[0]; exposure != 1 {
		t.Errorf("after a restart one ride counts as %d", exposure)
	}
	w.execute(payment)
	w.pass(99)
	w.expect(Figures{Unsettled: fares(1)})
	w.pass(1)
	w.expect(Figures{Paid: fares(1)})
	w.pass(seldom)
	w.expect(Figures{Paid: fares(1)})
	if due := must(w.office.books.due(protocol.Never)); len(due.lists) != 0 {
		t.Errorf("%d lists are left", len(due.lists))
	}
}
