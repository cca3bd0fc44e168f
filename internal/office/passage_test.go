package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
)

func TestNobodyOwesForABarrierThatNeverMoved(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk)
	w.journal(0, w.ticket(1), gate.OpenedAtRisk, gate.Passed)
	w.pass(0)
	w.pass(43_400)
	w.pass(100)
	if got := w.office.Report().Figures; got.Owed != fares(1) || got.Unsettled != fares(0) {
		t.Fatalf("the books say %+v, want one debt and nothing unsettled", got)
	}
}
