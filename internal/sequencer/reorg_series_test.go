package sequencer

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// No node fails. Each reorg drops the batches that were posted again after the last, until they are stale.
func TestTapsAreConfirmedWithin30SecondsOfASeriesOfReorgs(t *testing.T) {
	knownbug.Open(t, "N112")
	w := newWorld(t)
	w.run(100)
	w.confirm(w.request(pay, alice, bob, 1))
	w.run(1)
	for reorgs := 0; w.syncStatuses["stale"] == 0; reorgs++ {
		if reorgs == 100 {
			t.Fatal("no batch went stale")
		}
		w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Growth: protocol.MaxReorgGrowth, Orphans: chain.Drop})
		w.force(1)
		w.run(1)
	}
	waited := time.Duration(0)
	for ; w.offer(w.request(pay, alice, bob, 1)) != nil && waited < time.Hour; waited += protocol.DefaultBlockTime {
		w.run(1)
	}
	if waited > 30*time.Second {
		t.Fatalf("after the last reorg, taps were turned away for %v", waited)
	}
}
