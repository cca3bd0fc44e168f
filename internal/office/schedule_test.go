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
