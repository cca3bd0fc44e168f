package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// firstMargin is how many blocks a short rebased tail is given to get posted.
	firstMargin protocol.Height = 16
	// rebaseRate is the bytes a second that we count on running again and posting.
	// It is about half of what a rented machine managed.
	rebaseRate = 4 << 20
)

var errMoved = errors.New("the base chain moved while it was being read")

// rebase makes the tail postable again, or finishes doing so. The one path serves a batch that went
// stale, a fallback that got ahead, the return from an outage, and empty disks. Each of its commands
// is small, and whoever leads next can carry on after any of them.
func (w *steward) rebase(ctx context.Context, outlook *ordering.Outlook, why ordering.Standing, tip *protocol.Header) error {
	if why != ordering.Unfinished || tip.Settled.Clock > outlook.Clock && w.backlogIsLong(outlook, tip) {
		err := w.rewind(ctx, outlook, why, tip)
		if err != nil {
			return fmt.Errorf("going back to the posted order: %w", err)
		}
	}
	if !outlook.Rerunning {
		ready, err := w.advanceFirst(ctx, outlook, tip)
		if err != nil {
			return fmt.Errorf("processing the entries that come first: %w", err)
		}
		if !ready {
			return nil
		}
	}
	for outlook.Rebasing {
		err := w.replicate(ctx, outlook, tip, &ordering.Rerun{Limit: w.stepEntries()})
		if err != nil {
			return fmt.Errorf("running confirmed requests again: %w", err)
		}
	}
	return nil
}

// backlogIsLong reports whether a checkpoint is the way to catch up with the fallbacks. Nothing limits
// how many entries they process in an outage, and the anchor would hold them all until a batch is final.
func (w *steward) backlogIsLong(outlook *ordering.Outlook, tip *protocol.Header) bool {
	return outlook.FinalByFallbacks(tip) > cmp.Or(w.CheckpointAfter, defaultCheckpointAfter)
}

// rewind abandons the batches that are not posted, and adopts the posted ones that the machine lacks.
func (w *steward) rewind(ctx context.Context, outlook *ordering.Outlook, why ordering.Standing, tip *protocol.Header) error {
	rewind := ordering.Rewind{Keep: tip.Inbox.Batch, Queued: tip.Queue.Length}
	if why == ordering.Diverged {
		var err error
		rewind.Keep, err = w.lastShared(ctx, outlook, tip)
		if err != nil {
			return err
		}
		// If they parted before the final batch, there may be any amount of history to
		// catch up on. The base chain's checkpoint costs the same however much it is.
		rewind.ToCheckpoint = rewind.Keep.Number < tip.Settled.Batch.Number
	} else {
		rewind.ToCheckpoint = w.backlogIsLong(outlook, tip)
	}
	from := rewind.Keep
	var checkpoint []byte
	if rewind.ToCheckpoint {
		var err error
		checkpoint, from, err = w.fetchCheckpoint(ctx, rewind.Keep)
		if err != nil {
			return err
		}
	}
	adopt, err := w.postedAfter(ctx, from, tip)
	if err != nil {
		return err
	}
	w.env.Log.Warn("rebasing", "why", why.String(), "height", tip.Height, "keep", rewind.Keep.Number,
		"from_checkpoint", rewind.ToCheckpoint, "adopt", len(adopt))
	w.misses++
	w.metrics.rebases.WithLabelValues(why.String()).Inc()

	first := true
	for piece := range slices.Chunk(checkpoint, w.stepEntries()*protocol.EntrySize) {
		err := w.replicate(ctx, outlook, tip, &ordering.Stage{First: first, Piece: piece})
		if err != nil {
			return err
		}
		first = false
	}
	err = w.replicate(ctx, outlook, tip, &rewind)
	for i := 0; i < len(adopt) && err == nil; i++ {
		err = w.adopt(ctx, outlook, tip, adopt[i])
	}
	return err
}

// fetchCheckpoint returns a checkpoint that includes the batch to keep, and its latest batch.
func (w *steward) fetchCheckpoint(ctx context.Context, keep protocol.BatchRef) ([]byte, protocol.BatchRef, error) {
	encoded, err := w.base.CheckpointWithoutQueue(ctx)
	if err != nil {
		return nil, protocol.BatchRef{}, fmt.Errorf("fetching a checkpoint: %w", err)
	}
	var checkpoint settlement.Checkpoint
	err = codec.Decode(encoded, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, w.Genesis) })
	if err != nil {
		return nil, protocol.BatchRef{}, fmt.Errorf("decoding a checkpoint: %w", err)
	}
	if checkpoint.Batch.Number < keep.Number {
		return nil, protocol.BatchRef{}, errMoved
	}
	return encoded, checkpoint.Batch, nil
}

// postedAfter returns the batches that follow one in the inbox, oldest first.
func (w *steward) postedAfter(ctx context.Context, from protocol.BatchRef, tip *protocol.Header) ([]*protocol.Tx, error) {
	if from.Number > tip.Inbox.Batch.Number {
		return nil, errMoved
	}
	var posted []*protocol.Tx
	next := tip.Inbox.Batch
	for height := tip.Height; next != from; height-- {
		batches, err := w.batchesIn(ctx, height)
		if err != nil {
			return nil, err
		}
		for _, batch := range slices.Backward(batches) {
			if next == from {
				break
			}
			if batch.BatchRef() != next || next.Number <= from.Number {
				return nil, errMoved
			}
			posted = append(posted, batch)
			next = batch.Batch.Parent
		}
	}
	slices.Reverse(posted)
	return posted, nil
}

// adopt gives the machine a posted batch, after the entries that it needs. It checks
// the signatures inside, as settlement will.
func (w *steward) adopt(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header, batch *protocol.Tx) error {
	for closing := batch.Batch.Shape.ClosingClock; outlook.Known.Through < closing; {
		_, fed := w.feed.changes.get()
		step, progresses := w.planStep(outlook, closing, 0)
		err := w.replicateOrAwait(ctx, outlook, tip, &step, progresses, fed)
		if err != nil {
			return err
		}
	}
	w.mu.Lock()
	keys := w.machine.Keys()
	w.mu.Unlock()
	forged := settlement.FindForgeries(parallel.Workers(w.Workers), keys, []*protocol.Tx{batch})[0]
	return w.replicate(ctx, outlook, tip, &ordering.Adopt{Tx: batch, Forged: forged})
}

// advanceFirst takes a step through the entries that go ahead of the abandoned requests, and reports whether
// that was the last. A long backlog takes many blocks, so each step is for the newest tip and a later clock.
func (w *steward) advanceFirst(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header) (ready bool, err error) {
	_, wanted := ordering.RebaseClocks(w.params, tip, w.margin(outlook))
	needed := max(wanted, outlook.RerunClock)
	arrived := func() bool { return outlook.Clock >= wanted && outlook.Known.Through >= needed }
	if arrived() {
		return true, nil
	}
	_, fed := w.feed.changes.get()
	step, progresses := w.planStep(outlook, needed, wanted)
	if !progresses && w.feed.endsBelow(wanted) && outlook.Known.Through >= outlook.RerunClock {
		return true, nil // this is as far as the queue can be read
	}
	err = w.replicateOrAwait(ctx, outlook, tip, &step, progresses, fed)
	return arrived(), err
}

// replicateOrAwait commits a Step if it gets any further, and otherwise waits for more entries.
func (w *steward) replicateOrAwait(
	ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header, step *ordering.Step, progresses bool, fed <-chan struct{},
) error {
	if progresses {
		return w.replicate(ctx, outlook, tip, step)
	}
	w.await(ctx, fed)
	if w.outlook().Revision != outlook.Revision {
		return ordering.ErrOvertaken
	}
	return ctx.Err()
}

// margin returns the blocks to allow for running again and posting what was abandoned. The rebased
// batches share one clock, so they go stale together, and the last has to be in by
// then. It doubles whenever not even the first was.
func (w *steward) margin(outlook *ordering.Outlook) protocol.Height {
	work := time.Duration(outlook.RerunBytes) * time.Second / rebaseRate
	return (firstMargin + protocol.Height(work/w.params.BlockTime)) << min(max(w.misses-1, 0), 8)
}

// lastShared returns the newest batch of ours that is posted.
func (w *steward) lastShared(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header) (protocol.BatchRef, error) {
	if len(outlook.Tail) == 0 {
		return outlook.Final, nil
	}
	// Bisect for the block that holds the batch with our highest number, or the tip.
	highest := outlook.Final.Number + uint64(len(outlook.Tail))
	low := protocol.Height(0)
	high := tip.Height
	for low < high {
		middle, err := w.base.Header(ctx, (low+high)/2)
		if err != nil {
			return protocol.BatchRef{}, err
		}
		if middle.Inbox.Batch.Number >= highest {
			high = middle.Height
		} else {
			low = middle.Height + 1
		}
	}
	for height := high; ; height-- {
		batches, err := w.batchesIn(ctx, height)
		if err != nil {
			return protocol.BatchRef{}, err
		}
		for _, batch := range slices.Backward(batches) {
			if outlook.Holds(batch.BatchRef()) {
				return batch.BatchRef(), nil
			}
			if outlook.Holds(batch.Batch.Parent) {
				return batch.Batch.Parent, nil
			}
		}
	}
}

// batchesIn returns a block's sequencer batches, for a search that walks down the chain.
func (w *steward) batchesIn(ctx context.Context, height protocol.Height) ([]*protocol.Tx, error) {
	if height == 0 {
		return nil, errMoved // it passed what it was looking for
	}
	block, err := w.base.Block(ctx, height)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.Batch == nil }), nil
}
