package sequencer

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// limitLog notes how many entries the steward asks for at a time.
type limitLog struct {
	*world
	limits []int
}

func (l *limitLog) Queue(ctx context.Context, from, to protocol.Height, limit int) ([]protocol.Entry, protocol.Height, error) {
	l.limits = append(l.limits, limit)
	return l.world.Queue(ctx, from, to, limit)
}

func TestStepsGrowWhileABacklogLasts(t *testing.T) {
	w := newWorld(t)
	w.run(2)
	const pages = 6 // the world's have two entries, whatever is asked for
	for range 2 * pages {
		w.submit(w.request(protocol.KindDeposit, 0, 1, 1))
		w.mine(1)
	}
	w.mine(int(protocol.FinalityDepth))
	asked := &limitLog{world: w}
	w.steward.base = asked
	w.run(2)

	want := []int{2048, 4096, 8192, 16384, 32768, 32768, 2048} // the last is the next round's
	if !slices.Equal(asked.limits, want) {
		t.Errorf("the steps asked for %v entries, not %v", asked.limits, want)
	}
	if tip := w.tip(); tip.Inbox.Processed != 2*pages {
		t.Errorf("%d entries have been processed, not %d", tip.Inbox.Processed, 2*pages)
	}
}
