package follower

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// staleAfter is how long word of the base chain's tip counts as recent.
	staleAfter = 5 * time.Second
	// Reads wait for a follower that trails by up to the greater of these. Beyond that it is behind, and says so at once.
	// The second is for chains whose blocks come faster than a scheduler's hiccups.
	lagBlocks = 4
	lagTime   = 2 * time.Second
)

// Freshness decides whether a follower's tip can pass as the current one. It goes
// by asking the base chain, and not by the subscription, whose messages may have
// sat in a buffer for as long as the process was paused or busy.
type Freshness struct {
	tolerance protocol.Height
	wanted    chan struct{} // a call is waiting for the base chain to be asked

	mu    sync.Mutex
	asked time.Time // when the latest question that got an answer was put
	tip   protocol.Header
	// minHeight is the tip as it was after a start or a silence. The follower must
	// reach it in full (P8), or it could answer from below its own earlier answers.
	minHeight protocol.Height
	answered  chan struct{} // closed, and replaced, at each answer
}

// NewFreshness returns one that has heard nothing yet.
func NewFreshness(blockTime time.Duration) *Freshness {
	return &Freshness{
		tolerance: max(lagBlocks, protocol.Height(lagTime/blockTime)),
		wanted:    make(chan struct{}, 1),
		answered:  make(chan struct{}),
	}
}

// RecordTip notes the answer to a question that was put at the given time.
func (f *Freshness) RecordTip(tip *protocol.Header, asked time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	// The height comes first, since a chain that goes on from a disk which missed a reorg counts one fork less.
	if tip.Height > f.tip.Height || tip.Height == f.tip.Height && tip.Fork > f.tip.Fork {
		f.tip = *tip
	}
	if elapsed(f.asked, asked) > staleAfter {
		f.minHeight = f.tip.Height
	}
	if asked.After(f.asked) {
		f.asked = asked
	}
	close(f.answered)
	f.answered = make(chan struct{})
}

// awaitAnswer waits for the answer to a question that was put no earlier than since, and reports
// whether it came. It gives up when the last answer is stale, for the follower is then behind anyway.
func (f *Freshness) awaitAnswer(ctx context.Context, since time.Time) bool {
	for {
		f.mu.Lock()
		asked := f.asked
		answered := f.answered
		f.mu.Unlock()
		if !asked.Before(since) {
			return true
		}
		age := elapsed(asked, time.Now())
		if age > staleAfter || ctx.Err() != nil {
			return false
		}
		await.Wake(f.wanted)
		pause(ctx, answered, staleAfter-age)
	}
}

// elapsed goes by whichever clock has moved more. The monotonic one stops while the
// machine is suspended, and the wall clock can be set back.
func elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// baseTip returns the newest header heard of.
func (f *Freshness) baseTip() protocol.Header {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tip
}

// baseHeight returns the height of the newest block heard of.
func (f *Freshness) baseHeight(progress *Progress) protocol.Height {
	return max(f.baseTip().Height, progress.Tip.Height)
}

// Behind says why progress is not current, or nothing if it is.
func (f *Freshness) Behind(progress *Progress, now time.Time) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch tip := &progress.Tip; {
	case f.asked.IsZero():
		return "has not reached the base chain yet"
	case elapsed(f.asked, now) > staleAfter:
		return fmt.Sprintf("has not heard from the base chain for %v", elapsed(f.asked, now).Round(time.Second))
	case progress.Replaying:
		return replaying(progress)
	case tip.Height < f.minHeight || tip.Height+f.tolerance < f.tip.Height:
		return fmt.Sprintf("catching up: at block %d of %d", tip.Height, f.tip.Height)
	case tip.Fork < f.tip.Fork:
		return fmt.Sprintf("catching up: at block %d, and there has been a reorg since", tip.Height)
	}
	return ""
}
