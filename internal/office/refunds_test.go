package office

import (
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
