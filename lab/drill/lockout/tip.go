package lockout

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stallTime without a block ends a run.
const stallTime = 3 * time.Minute

// Gap is the time that a subscriber waited for one header.
type Gap struct {
	Height protocol.Height
	At     time.Duration // since the run began
	Length time.Duration
	Made   time.Duration // the same by the blocks' own timestamps
	// Reorg says that a reorg came between this block and the one that was mined before it.
	Reorg bool
}

// tipFollower follows the tip by headers alone, so it is not held up by full blocks.
type tipFollower struct {
	mu      sync.Mutex
	header  protocol.Header
	changed chan struct{} // closed and replaced with each header
	gaps    []Gap
	longest time.Duration
}

func newTipFollower() *tipFollower { return &tipFollower{changed: make(chan struct{})} }

func (p *tipFollower) tip() protocol.Header {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.header
}

// await returns the first tip of which done is true, or any if ctx has ended.
func (p *tipFollower) await(ctx context.Context, done func(*protocol.Header) bool) protocol.Header {
	for {
		p.mu.Lock()
		tip := p.header
		changed := p.changed
		p.mu.Unlock()
		if done(&tip) {
			return tip
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return tip
		}
	}
}

// next returns the first tip that is newer than the given one.
func (p *tipFollower) next(ctx context.Context, after *protocol.Header) protocol.Header {
	return p.await(ctx, func(tip *protocol.Header) bool { return tip.Height != after.Height || tip.Fork != after.Fork })
}

// takeLongest returns the longest gap since it was last called.
func (p *tipFollower) takeLongest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	longest := p.longest
	p.longest = 0
	return longest
}

// followHeaders times the blocks as an ordinary caller sees them.
func (w *world) followHeaders() {
	base := w.clientAt(observerAddress(0), 0)
	defer base.Close()
	stalled := time.AfterFunc(stallTime, func() { w.fail("the base chain has made no block for %v", stallTime) })
	defer stalled.Stop()

	var mined protocol.Header // the highest block so far, on the fork that first had that height
	var minedAt time.Time
	err := base.Subscribe(w.ctx, client.Subscription{FromTip: true, HeadersOnly: true}, func(event client.Event) error {
		if event.Block == nil || event.Block.Height < mined.Height {
			return nil // the blocks of a reorg come all at once, and only the last is a tip
		}
		stalled.Reset(stallTime)
		header := event.Block.Header
		now := time.Now()
		p := w.headers
		p.mu.Lock()
		defer p.mu.Unlock()
		if header.Height > mined.Height {
			if !minedAt.IsZero() {
				p.gaps = append(p.gaps, Gap{
					Height: header.Height,
					At:     now.Sub(w.began),
					Length: now.Sub(minedAt),
					Made:   time.Duration(header.TimeMs-mined.TimeMs) * time.Millisecond,
					Reorg:  header.Fork != mined.Fork,
				})
				p.longest = max(p.longest, now.Sub(minedAt))
			}
			mined = header
			minedAt = now
		}
		p.header = header
		close(p.changed)
		p.changed = make(chan struct{})
		return nil
	})
	w.check("following the headers", err)
}
