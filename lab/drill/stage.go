package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	pollInterval = 10 * time.Millisecond
	// leastTimeout is how long a director waits for anything, however fast blocks come.
	leastTimeout = 3 * time.Minute
	mostBlocks   = 2500 // more than any drill waits for one thing
	// postingTime is the blocks that a sequencer is left to post its last payments before the chain is fast-forwarded.
	postingTime = 3
)

// stage is a drill in progress, as its director sees it.
type stage struct {
	*bench.Stage
	config Config
}

// condition is something to wait for, given the newest block that has been audited.
type condition func(tip *protocol.Header) bool

func reaches(height protocol.Height) condition {
	return func(tip *protocol.Header) bool { return tip.Height >= height }
}

func (s *stage) tip() protocol.Header { return s.Auditor.Status().Tip }

// metric reads one of a node's counters.
func (s *stage) metric(ctx context.Context, role, address, series string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, leastTimeout)
	defer cancel()
	value, err := s.Metric(ctx, role, address, series)
	if err != nil {
		return 0, fmt.Errorf("reading %s: %w", series, err)
	}
	return int(value), nil
}

// await lets blocks come at their own pace until something has happened.
func (s *stage) await(ctx context.Context, what string, done condition) error {
	w := s.watch(what, done)
	for w.more() {
		if !await.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return w.err
}

// idle is await for a stretch that is not being timed, and fast-forwards the chain through it.
func (s *stage) idle(ctx context.Context, what string, done condition) error {
	if s.config.RealTime {
		return s.await(ctx, what, done)
	}
	return s.fastForward(ctx, what, done)
}

func (s *stage) fastForward(ctx context.Context, what string, done condition) error {
	w := s.watch(what+", fast-forwarding", done)
	return errors.Join(s.FastForward(ctx, w.more), w.err)
}

// watch is a wait that ends one way or the other.
type watch struct {
	*stage
	what          string
	done          condition
	first, height protocol.Height
	began, mined  time.Time
	err           error // why it was given up
}

func (s *stage) watch(what string, done condition) *watch {
	s.Announce("waiting for " + what)
	height := s.tip().Height
	now := time.Now()
	return &watch{stage: s, what: what, done: done, first: height, height: height, began: now, mined: now}
}

func (w *watch) more() bool {
	tip := w.tip()
	if w.done(&tip) {
		return false
	}
	if tip.Height > w.height {
		w.height = tip.Height
		w.mined = time.Now()
	}
	if time.Since(w.mined) > leastTimeout || w.height-w.first > mostBlocks && time.Since(w.began) > leastTimeout {
		w.err = fmt.Errorf("gave up waiting for %s, after %d blocks and %v", w.what, w.height-w.first, time.Since(w.began).Round(time.Second))
	}
	return w.err == nil
}

// answered is true once every row that is due before a time has had an answer.
func (s *stage) answered(before time.Duration) condition {
	rows := firstRowAt(s.History.Rows, before)
	return func(*protocol.Header) bool { return s.Answered() >= rows }
}

// finish waits for the last answer, and then fast-forwards everything to finality, even
// in real time: the disaster is over.
func (s *stage) finish(ctx context.Context) error {
	if err := s.await(ctx, "the last answer", s.answered(s.History.Span()+1)); err != nil {
		return err
	}
	if err := s.await(ctx, "the last batch", reaches(s.tip().Height+postingTime)); err != nil {
		return err
	}
	return s.fastForward(ctx, "finality", func(*protocol.Header) bool {
		status := s.Auditor.Status()
		return status.AtRest()
	})
}
