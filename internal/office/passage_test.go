package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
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

func TestOnePassageIsNotBookedAsShownTwice(t *testing.T) {
	knownbug.Open(t, "N1164")
	w := newWorld(t)
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.OpenedAtRisk)
	w.journal(1, ticket, gate.Sent, gate.Opened, gate.Passed)
	w.execute(ticket)
	w.pass(44_000)
	w.expect(Figures{Refused: 1, Paid: fares(1)})
}
