package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestADropThatMillionsHaveFollowedOpensNoSecondGate(t *testing.T) {
	knownbug.Open(t, "J13")
	w := newWorld(t)
	w.limits.StepEntries = 0
	w.restart(nil)
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	fare := w.request(pay, alice, bob, 275)
	w.wantAdmit(fare, firstGate, "")
	w.mine(int(protocol.MinDeadline) + 2)
	w.run(2 * untilFinal)
	w.wantDropped(fare.ID(w.genesis.Chain), protocol.InsufficientFunds, false)
	for range 4 {
		w.confirm(w.request(pay, bob, carol, 1))
		w.run(1)
		w.submit(w.request(burn, carol, carol, protocol.Everything))
		w.mine(1)
		taps := make([]ordering.Tap, 1<<12)
		toHerself := *w.request(pay, carol, carol, 1)
		for range 1 << 7 {
			for i := range taps {
				toHerself.Nonce++
				taps[i] = ordering.Tap{Request: toHerself}
			}
			w.batcher.Apply(ordering.Order(taps, w.tip().Height))
		}
		w.mine(int(protocol.MinDeadline) + 1)
		w.run(2 * untilFinal)
	}
	w.confirm(w.request(pay, bob, alice, 275))
	if w.present(ordering.Tap{Request: *fare, Purpose: ordering.Admit, Attempt: secondGate}).Failure == "" {
		t.Fatal("P11: the fare has opened a second gate")
	}
}
