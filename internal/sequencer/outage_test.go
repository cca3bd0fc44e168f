package sequencer

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// slowBase is a base chain that goes on making blocks while a batch is on its way.
type slowBase struct {
	*world
	blocksPerPost int
}

func (b slowBase) Post(ctx context.Context, txs ...[]byte) []client.Result {
	results := b.world.Post(ctx, txs...)
	b.mine(b.blocksPerPost * len(txs))
	b.batcher.tip.set(new(b.tip()))
	return results
}

// afterOutage returns a world whose sequencer has confirmed some full batches
// while it could not reach the base chain, for so long that they are stale.
func afterOutage(t *testing.T, batches int) *world {
	w := newWorld(t)
	w.genesis.Params.BlockTime = 16 * time.Millisecond // so that a few batches take as many blocks as hundreds do at 2 s
	for i := 0; len(w.batcher.view().Unfinalized) < batches; i++ {
		w.confirm(w.request(protocol.KindPay, i%2, 1-i%2, 1))
	}
	w.mine(200)
	return w
}

func TestOneRebaseIsEnoughForALargeBacklog(t *testing.T) {
	w := afterOutage(t, 4)
	w.batcher.base = slowBase{w, 8}
	w.run(2)
	if w.syncStatuses["stale"] != 1 {
		t.Fatalf("the rebased batches went stale before they were all posted: %v", w.syncStatuses)
	}
}

func TestPostingStopsOnceTheBatchesAreStale(t *testing.T) {
	w := afterOutage(t, 3)
	w.batcher.base = slowBase{w, 100}
	w.round()
	if len(w.everPosted) != 1 {
		t.Fatalf("%d batches were posted, and only the first could be taken", len(w.everPosted))
	}
}
