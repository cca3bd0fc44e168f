package sequencer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The machine sees a queue entry 64 blocks late, and some of its refusals do not bind the queue. So each replica also reads
// the queue up to the tip, and gives no verdict on a request that waits there (journal/decisions/351).

const (
	// maxForced bounds the book, give or take a page and a block. While it is full the queue counts as unread.
	maxForced  = 1 << 20
	forcedPage = 16 << 10
	// readingTime is how long after a tip such refusals wait for its entries to be read.
	readingTime = 100 * time.Millisecond
	// A leader counts as cut off once the chain may have gone on unseen for both of these.
	cutOffBlocks = 4 * askEvery
	cutOffTime   = 2 * time.Second
)

// forcedRequests has those that any fork has queued, until the queue is final up to their heights.
type forcedRequests struct {
	mu      sync.Mutex
	heights map[ordering.Tag]protocol.Height

	read watched[protocol.QueueMark] // the last tip's whose entries have all been read

	// Only the goroutine that reads uses these.
	through protocol.Height // on the fork of tip
	tip     ordering.Tip
}

func (f *forcedRequests) add(entries []protocol.Entry, chain protocol.Hash) {
	for i := range entries {
		if entry := &entries[i]; entry.Request.Kind.OnRollup() {
			key := ordering.TagOf(entry.Request.ID(chain))
			f.mu.Lock()
			f.heights[key] = max(f.heights[key], entry.Height)
			f.mu.Unlock()
		}
	}
}

// forgetThrough makes a new map, so that no tap waits for the sweep, and that of a flood is freed.
func (f *forcedRequests) forgetThrough(final protocol.Height) {
	kept := map[ordering.Tag]protocol.Height{}
	for key, height := range f.heights {
		if height > final {
			kept[key] = height
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heights = kept
}

func (f *forcedRequests) has(request ordering.Tag) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heights[request] > 0
}

// watchForced runs on standbys too, so that one which is elected has nothing to ask the base chain.
func (s *sequencer) watchForced(ctx context.Context) {
	for ctx.Err() == nil {
		tip, tipChanged := s.tip.get()
		if tip != nil {
			if err := s.readForced(ctx, tip); err != nil {
				s.env.Log.Debug("could not read the newest entries; the next tip brings another try", "error", err)
			}
		}
		s.await(ctx, tipChanged)
	}
}

func (s *sequencer) readForced(ctx context.Context, tip *protocol.Header) error {
	f := &s.forced
	progress, _ := s.progress.get()
	f.forgetThrough(progress.QueueFinalThrough)
	if read, _ := f.read.get(); read == tip.Queue {
		f.through = tip.Height
	} else if tip.Fork != f.tip.Fork {
		f.through = min(f.through, f.tip.Height.Minus(s.params.Depths.Reorg))
	}
	f.tip = ordering.TipOf(tip)
	for f.through < tip.Height {
		if len(f.heights) >= maxForced {
			return fmt.Errorf("%d forced requests are not final", len(f.heights))
		}
		progress, _ = s.progress.get() // it leaps while the log is replayed
		entries, through, err := s.base.Queue(ctx, max(f.through, progress.QueueFinalThrough)+1, tip.Height, forcedPage)
		if err != nil {
			return fmt.Errorf("reading the queue after block %d: %w", f.through, err)
		}
		f.add(entries, s.Genesis.Chain)
		f.through = through
	}
	f.read.set(tip.Queue)
	return nil
}

// hasReadQueue reports whether the book has the entries of the newest tip that has been heard of.
func (s *sequencer) hasReadQueue() (read bool, changed <-chan struct{}) {
	mark, changed := s.forced.read.get()
	tip, _ := s.tip.get()
	return tip != nil && mark == tip.Queue, changed
}

func (s *sequencer) mayBeForced(request ordering.Tag) bool {
	read, _ := s.hasReadQueue()
	return !read || s.forced.has(request)
}

// isCutOff reports whether this replica should expect neither to see new entries, nor to get a batch in before them.
func (s *sequencer) isCutOff() bool {
	_, unseen, _ := s.silence.at(s.now())
	return unseen > s.cutOffAfter()
}

// hearsNothing is isCutOff, but false while most base nodes say that the chain stands still, whatever it did before.
func (s *sequencer) hearsNothing() bool {
	_, _, age := s.silence.at(s.now())
	return age > s.cutOffAfter()
}

func (s *sequencer) cutOffAfter() time.Duration {
	return max(cutOffTime, time.Duration(cutOffBlocks)*s.params.BlockTime)
}

// mayPutOff is false for an admit until the upgrade is finalized. An older gate, or one
// behind an older gateway, takes an admit that is put off for an outage, and opens at risk.
func (s *sequencer) mayPutOff(purpose ordering.Purpose) bool {
	return purpose == ordering.Collect || s.Level() > level.Orders
}

func (s *sequencer) mayBeOverturned(tap ordering.Unbound) bool {
	unrecorded := tap.Request != 0
	switch {
	case unrecorded && s.mayBeForced(tap.Request):
		return true
	case !unrecorded && !tap.Unposted, !s.mayPutOff(tap.Purpose):
		return false
	case unrecorded && tap.Purpose == ordering.Admit:
		return s.hearsNothing()
	}
	return s.isCutOff()
}

// withholdForced takes back each refusal that the queue may overturn.
func (s *sequencer) withholdForced(verdicts []ordering.Verdict) {
	for i := range verdicts {
		if tap := verdicts[i].UnlessForced; s.mayBeOverturned(tap) {
			verdicts[i] = ordering.LeftToTheQueue(tap.Purpose)
		}
	}
}

// whenQueueIsRead calls answer at once, unless some verdict depends on the entries of a tip that has only just come.
func (s *sequencer) whenQueueIsRead(verdicts []ordering.Verdict, answer func()) {
	if !slices.ContainsFunc(verdicts, func(v ordering.Verdict) bool { return v.UnlessForced.Request != 0 }) {
		answer()
		return
	}
	read, changed := s.hasReadQueue()
	heardAt := s.tipHeardAt.Load()
	if read || heardAt == nil {
		answer()
		return
	}
	go func() {
		defer answer()
		late := time.After(readingTime - time.Since(*heardAt))
		for ; !read; read, changed = s.hasReadQueue() {
			select {
			case <-changed:
			case <-late:
				return
			}
		}
	}()
}
