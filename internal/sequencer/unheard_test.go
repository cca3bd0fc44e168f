package sequencer

import (
	"context"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// returningBase is a base chain whose newest header arrives with its first answer to a post.
type returningBase struct{ *world }

func (b returningBase) Post(ctx context.Context, txs ...[]byte) []client.Result {
	b.batcher.hear(new(b.tip()))
	return b.world.Post(ctx, txs...)
}

// After a power cut the sequencer may be back before the base chain, and then begins to post blind (N870).
func TestALeaderThatPostsBlindStopsOnceItHearsWhatBlocksHold(t *testing.T) {
	for _, heardAnOldTip := range []bool{false, true} {
		w := newWorld(t)
		for range untilFinal {
			w.confirm(w.request(pay, alice, bob, 1))
			w.run(1)
		}
		unposted := w.confirm(w.request(pay, alice, bob, 1))
		w.batcher.base = unheardPosts{w}
		w.round()
		w.restart(w.snapshot())
		w.batcher.base = returningBase{w}
		heard := new(protocol.Header)
		if heardAnOldTip {
			heard = &w.block(w.tip().Height - 30).Header
			w.batcher.hear(heard)
		}

		w.everPosted = nil
		w.must(w.batcher.postUnheard(t.Context(), heard))
		w.round()
		if len(w.everPosted) != 2 {
			t.Errorf("old tip %v: it sent %d batches, and not just its first guess and the one that no block holds", heardAnOldTip, len(w.everPosted))
		}
		w.must(w.offer(w.request(pay, alice, bob, 1)))
		w.run(untilFinal)
		w.wantFinal(unposted)
	}
}
