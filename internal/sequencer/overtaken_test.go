package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal(t *testing.T) {
	knownbug.Open(t, "N1240")
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, startingBalance)
	w.must(w.offer(fare))
	w.submit(w.request(protocol.KindBurn, alice, alice, startingBalance))
	w.mine(int(w.genesis.Params.Deadline) + 1)
	w.run(3 * untilFinal)
	w.wantFinal(fare.ID(w.genesis.Chain))
}
