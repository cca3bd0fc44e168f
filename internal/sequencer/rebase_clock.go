package sequencer

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file decides which entries a rebase puts ahead of the abandoned requests (journal/decisions/410):
//
//	the inbox's clock <= unavoidable <= the clock of the first request <= wanted
//
// A batch that begins at wanted outlives any reorg. One that begins lower, to keep a verdict, makes taps wait until it is out of reach.

const (
	// firstMargin is how many blocks a few rebased batches are given to get posted.
	firstMargin protocol.Height = 16
	// rebaseRate is the bytes a second that we count on running again and posting.
	// It is about half of what a rented machine managed.
	rebaseRate = 4 << 20
	// mostDoublings bounds a margin that grows with each rebase that gets nothing posted.
	mostDoublings = 8
)

// rebaseClocks returns the lowest clock from which the rebased batches can hope to land before a fallback, and the one that it prefers.
func (b *batcher) rebaseClocks(view *ordering.View, tip *protocol.Header) (unavoidable, wanted protocol.Height) {
	if view.InOrder {
		return 0, 0 // if that has stopped being true, its batches are stale, and another rebase follows
	}
	_, wanted = ordering.RebaseClocks(b.params, tip, b.margin(view))
	switch {
	case b.Level() == level.Released:
		unavoidable = wanted
	case !view.RerunFitsOneBatch():
		unavoidable = b.params.Overdue(tip.Height + 1 + b.margin(view))
	case b.misses > 1: // until it has lost a race, one batch may begin below an overdue entry
		unavoidable = b.params.Overdue(tip.Height + 1<<min(b.misses-1, mostDoublings+4))
	}
	return min(max(unavoidable, tip.Inbox.Clock), wanted), wanted
}

// margin returns the blocks to allow for running again and posting what was abandoned. The rebased
// batches share one clock, so they go stale together, and the last has to be in by
// then. It doubles whenever not even the first was.
func (b *batcher) margin(view *ordering.View) protocol.Height {
	work := time.Duration(view.RerunBytes) * time.Second / rebaseRate
	doublings := min(max(b.misses-1, 0), mostDoublings)
	return (firstMargin + protocol.Height(work/b.params.BlockTime)) << doublings
}

// advanceFirst takes a step through the entries that go ahead of the abandoned requests, and reports whether
// that was the last. A long backlog takes many blocks, so each step is for the newest tip and a later clock.
func (b *batcher) advanceFirst(ctx context.Context, view *ordering.View, tip *protocol.Header) (ready bool, err error) {
	unavoidable, wanted := b.rebaseClocks(view, tip)
	needed := max(wanted, view.RerunClock)
	arrived := func() bool { return view.Clock >= unavoidable && view.Known.Through >= needed }
	if !arrived() {
		_, fed := b.feed.changes.get()
		step, progresses := b.planStep(view, needed, unavoidable)
		readToTheEnd := !progresses && b.feed.endsBelow(wanted) && view.Known.Through >= view.RerunClock
		if !readToTheEnd {
			err = b.replicateOrAwait(ctx, view, tip, &step, progresses, fed)
			if err != nil || !arrived() {
				return false, err
			}
		}
	}
	if view.Clock >= wanted {
		return true, nil
	}
	b.mu.Lock()
	harmless, err := b.machine.HarmlessClock(min(wanted, view.Known.Through))
	b.mu.Unlock()
	if err != nil {
		return false, fmt.Errorf("looking for an entry that would overturn a verdict: %w", err)
	}
	return true, b.advanceThroughKnown(ctx, view, tip, harmless)
}

// advanceThroughKnown processes such entries up to a clock as the machine has.
func (b *batcher) advanceThroughKnown(ctx context.Context, view *ordering.View, tip *protocol.Header, clock protocol.Height) error {
	for view.Clock < min(clock, view.Known.Through) {
		step, _ := b.planStep(view, view.Known.Through, clock)
		err := b.replicate(ctx, view, tip, &step)
		if err != nil {
			return err
		}
	}
	return nil
}
