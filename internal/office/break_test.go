package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1582. Her gate is off for a moment as the office wakes.
func TestAnOfficeThatWasFrozenTakesNoGateForSilent(t *testing.T) {
	w := newWorld(t)
	ride := w.ticket(0)
	w.execute(ride)
	w.journal(0, ride, gate.Sent, gate.Shut)
	w.pass(0)
	w.silent[0] = true
	w.height = ride.Expiry + protocol.DefaultLifetime // unseen
	for range 4 {
		w.pass(refundLife)
	}
	if got := w.balances[ride.From]; got != 100_00-testFare {
		t.Errorf("before her gate has been heard, she has %v of her 100.00", got)
	}
	w.silent[0] = false
	w.pass(refundLife)
	if got := w.balances[ride.From]; got != 100_00 {
		t.Errorf("once it has said that she did not pass, she has %v", got)
	}
}
