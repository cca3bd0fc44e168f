package office

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
)

// N771.
func TestTheOfficeRefundsOnlyInItsTurn(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(0)
	w.pass(keptOut.Expiry + amends.Round - 100 - w.height)
	if len(w.runs) != 1 {
		t.Fatalf("in the payee's turn there are %d payments", len(w.runs))
	}
	w.pass(amends.Round)
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}

// N1541.
func TestAnEmptyAccountIsReportedInEveryTurn(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.balances[agencyKey.Key()] = 0
	w.pass(0)
	w.pass(43_400)
	for end := w.height + 2*amends.Round; w.height < end; {
		w.pass(untilFinal)
		if fault := w.office.Fault(); !strings.Contains(fault, "refunding") {
			t.Fatalf("%d blocks after the expiry the office says %q", w.height-keptOut.Expiry, fault)
		}
	}
	w.balances[agencyKey.Key()] = testFare
	w.pass(untilFinal)
	if fault := w.office.Fault(); fault != "" {
		t.Errorf("with money the office says %q", fault)
	}
}
