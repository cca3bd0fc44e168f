package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
)

// N1582. Her second showing opened the gate, which is off for a moment as the office wakes.
func TestAnOfficeThatWasFrozenTakesNoGateForSilent(t *testing.T) {
	w := newWorld(t)
	ride := w.ticket(0)
	w.execute(ride)
	w.journal(0, ride, gate.Sent, gate.Shut)
	w.pass(0)
	w.silent[0] = true
	w.height = ride.Expiry + silenceBlocks // unseen
	for range 4 {
		w.pass(refundLife)
	}
	if got := w.balances[ride.From]; got != 100_00-testFare {
		t.Errorf("before her gate has been heard, she has %v of her 100.00", got)
	}
	w.pass(silenceBlocks)
	w.pass(refundLife)
	if got := w.balances[ride.From]; got != 100_00 {
		t.Errorf("after a day of silence that the office saw, she has %v", got)
	}
}
