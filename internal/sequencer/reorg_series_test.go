package sequencer

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// reorgUntilStale has no node fail. Each reorg drops the batches that were posted again after the last, until they are
// stale. Before that Alice forced all her money to Carol, and paid the same money to Bob at a gate. It returns the abandoned batches.
func reorgUntilStale(t *testing.T) (w *world, abandoned []*protocol.Tx) {
	w = newWorldWithOrders(t)
	w.submit(w.request(pay, alice, carol, startingBalance))
	w.run(60)
	w.confirm(w.request(pay, alice, bob, startingBalance))
	w.run(1)
	for reorgs := 0; w.syncStatuses["stale"] == 0; reorgs++ {
		if reorgs == 100 {
			t.Fatal("no batch went stale")
		}
		abandoned = load(t, w.batcher.view().Unfinalized...)
		w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Growth: protocol.MaxReorgGrowth, Orphans: chain.Drop})
		w.round()
		w.mine(1)
	}
	return w, abandoned
}

// N112. Carol has Alice's money now, and Bob has it if one more reorg mines the abandoned batches. In each block
// she spends it: once as the sequencer allows, and if that is turned away, once more past its hold.
func TestAfterASeriesOfReorgsTapsWaitJustAsLongAsOneCouldBeDropped(t *testing.T) {
	for _, waited := range []int{0, 15, 16, 34, 35, int(protocol.MaxReorgDepth)} {
		w, abandoned := reorgUntilStale(t)
		w.run(waited)
		w.round()
		fare := w.request(pay, carol, dave, 2*startingBalance)
		held := w.offer(fare) != nil
		id := w.confirm(fare)
		w.worstReorg(abandoned...)
		w.run(2 * untilFinal)
		_, paid := w.outcomes[id]
		if held == paid {
			t.Errorf("after %d blocks: held %v, and it would have been paid %v", waited, held, paid)
		}
	}
}

// Dave's fare rests on nothing that one more reorg could change.
func TestTapsAreConfirmedWithin30SecondsOfASeriesOfReorgs(t *testing.T) {
	knownbug.Open(t, "N112")
	w, _ := reorgUntilStale(t)
	waited := time.Duration(0)
	for ; w.offer(w.request(pay, dave, bob, 1)) != nil && waited < time.Hour; waited += protocol.DefaultBlockTime {
		w.run(1)
	}
	if waited > 30*time.Second {
		t.Fatalf("after the last reorg, taps were turned away for %v", waited)
	}
}
