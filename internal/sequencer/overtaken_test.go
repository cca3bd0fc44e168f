package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal(t *testing.T) {
	knownbug.Open(t, "N1240")
	w := newWorldWithOrders(t)
	w.submit(w.request(protocol.KindBurn, alice, alice, startingBalance))
	w.run(int(protocol.MaxReorgDepth) + 5)
	fare := w.request(pay, alice, bob, startingBalance)
	if w.present(ordering.Tap{Request: *fare, Attempt: firstGate}).Failure != "" {
		return // which promises nothing
	}
	w.mine(int(w.genesis.Params.Deadline) + 1)
	w.run(3 * untilFinal)
	w.wantFinal(fare.ID(w.genesis.Chain))
}
