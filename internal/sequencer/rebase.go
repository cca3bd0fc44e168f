package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

var errMoved = errors.New("the base chain moved while it was being read")

// rebase makes the unfinalized batches postable again, or finishes doing so. The one path serves a batch that went
// stale, a fallback that got ahead, the return from an outage, and empty disks. Each of its commands
// is small, and whoever leads next can carry on after any of them.
func (b *batcher) rebase(ctx context.Context, view *ordering.View, why ordering.SyncStatus, tip *protocol.Header) error {
	// An unfinished rebase begins again only if a checkpoint has become the quicker way.
	mayBeQuicker := func() bool {
		return tip.Height >= b.checkpointAt && tip.Settled.Clock > view.Clock && b.backlogIsLong(view, tip)
	}
	if why != ordering.Unfinished || mayBeQuicker() {
		err := b.rewind(ctx, view, why, tip)
		if err != nil {
			return fmt.Errorf("going back to the posted order: %w", err)
		}
	}
	if !view.Rerunning {
		ready, err := b.advanceFirst(ctx, view, tip)
		if err != nil {
			return fmt.Errorf("processing the entries that come first: %w", err)
		}
		if !ready {
			return nil
		}
	}
	_, wanted := b.rebaseClocks(view, tip)
	for view.Rebasing {
		err := b.replicate(ctx, view, tip, &ordering.Rerun{Limit: b.stepEntries()})
		if err != nil {
			return fmt.Errorf("running confirmed requests again: %w", err)
		}
	}
	return b.advanceThroughKnown(ctx, view, tip, wanted) // or the batch could close below an overdue entry
}

// backlogIsLong reports whether a checkpoint is the way to catch up with the fallbacks. Nothing limits
// how many entries they process in an outage, and the finalized state would hold them all until a batch is final.
// It is the only way if the entries are gone.
func (b *batcher) backlogIsLong(view *ordering.View, tip *protocol.Header) bool {
	return b.feed.isPruned() || view.FinalByFallbacks(tip) > cmp.Or(b.CheckpointAfter, defaultCheckpointAfter)
}

// rewind abandons the batches that are not posted, and adopts the posted ones that the machine lacks.
func (b *batcher) rewind(ctx context.Context, view *ordering.View, why ordering.SyncStatus, tip *protocol.Header) error {
	rewind := ordering.Rewind{Keep: tip.Inbox.Batch, Queued: tip.Queue.Length, Settled: tip.Settled.Batch, Key: b.newKey(view, tip)}
	if why == ordering.Diverged {
		err := b.recordLoss(ctx, view, tip)
		if err != nil {
			return fmt.Errorf("recording that batch %d is unknown: %w", tip.Inbox.Batch.Number, err)
		}
		rewind.Keep, err = b.lastShared(ctx, view, tip)
		if err != nil {
			return fmt.Errorf("finding our newest posted batch: %w", err)
		}
		// If they parted before the final batch, there may be any amount of history to
		// catch up on. The base chain's checkpoint costs the same however much it is.
		// But batches that were only signed again are few, and adopting them keeps every position.
		least, _ := ordering.RebaseClocks(b.params, tip, 0)
		rewind.InOrder = b.Level() > level.Released && tip.Inbox.BatchClock >= least
		signedAgain := rewind.InOrder && !b.neverHeld(tip.Inbox.Batch)
		rewind.ToCheckpoint = rewind.Keep.Number < tip.Settled.Batch.Number && !signedAgain
	} else {
		rewind.ToCheckpoint = b.backlogIsLong(view, tip)
	}
	from := rewind.Keep
	var checkpoint []byte
	if rewind.ToCheckpoint {
		encoded, fetched, err := b.fetchCheckpoint(ctx)
		if err != nil {
			return err
		}
		// A base node's checkpoint may be hours old, and stay so. The rebase then goes on without it.
		b.checkpointAt = tip.Height + b.params.Depths.Finality
		rewind.ToCheckpoint = fetched.Batch.Number >= rewind.Keep.Number
		if why == ordering.Unfinished && (!rewind.ToCheckpoint || fetched.State.Clock() <= view.Clock) {
			return nil
		}
		if rewind.ToCheckpoint {
			checkpoint = encoded
			from = fetched.Batch
		}
		if fetched.State.OrdersFrom() != protocol.Never {
			if err := b.raiseForAppointment(ctx); err != nil {
				return err
			}
		}
	}
	adopt, err := b.postedAfter(ctx, from, tip)
	if err != nil {
		return fmt.Errorf("fetching the posted batches after %d: %w", from.Number, err)
	}
	if rewind.InOrder && !rewind.ToCheckpoint && !b.neverHeld(tip.Inbox.Batch) {
		rewind.OnlyToSign, err = beginsWith(view.After(rewind.Keep), adopt, view.ClockAfter(rewind.Keep))
		if err != nil {
			return err
		}
	}
	b.env.Log.Warn("rebasing", "why", why.String(), "height", tip.Height, "keep", rewind.Keep.Number,
		"from_checkpoint", rewind.ToCheckpoint, "adopt", len(adopt))
	b.misses++
	b.metrics.rebases.WithLabelValues(why.String()).Inc()

	first := true
	for piece := range slices.Chunk(checkpoint, b.stepEntries()*protocol.EntrySize) {
		err := b.replicate(ctx, view, tip, &ordering.Stage{First: first, Piece: piece})
		if err != nil {
			return fmt.Errorf("staging a checkpoint: %w", err)
		}
		first = false
	}
	err = b.replicate(ctx, view, tip, &rewind)
	if err != nil {
		return fmt.Errorf("rewinding to batch %d: %w", rewind.Keep.Number, err)
	}
	for _, batch := range adopt {
		err := b.adopt(ctx, view, tip, batch)
		if err != nil {
			return fmt.Errorf("adopting batch %d: %w", batch.BatchRef().Number, err)
		}
	}
	return nil
}

func (b *batcher) neverHeld(posted protocol.BatchRef) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.machine.NeverHeld(posted)
}

// recordLoss gives the machine a tip whose batch it never held. That comes before any reading, since a reorg may take the proof away.
func (b *batcher) recordLoss(ctx context.Context, view *ordering.View, tip *protocol.Header) error {
	if !b.neverHeld(tip.Inbox.Batch) {
		return nil
	}
	return b.replicate(ctx, view, tip, &ordering.Step{Header: *tip})
}

// lostOnEndedFork looks for a batch that the machine never held, and that a reorg has dropped since it last saw the chain.
// A fork's last batch stands for all of its batches. Any command for this tip takes the machine past those forks, so this comes first.
func (b *batcher) lostOnEndedFork(view *ordering.View, tip *protocol.Header) (lost protocol.BatchRef, found bool) {
	forks := b.endedForks.Load()
	if forks == nil || view.Seen.Fork >= tip.Fork {
		return protocol.BatchRef{}, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, ended := range *forks {
		if view.Seen.Fork <= ended.Fork && ended.Fork < tip.Fork && b.machine.NeverHeld(ended.LastBatch) {
			return ended.LastBatch, true
		}
	}
	return protocol.BatchRef{}, false
}

// fetchCheckpoint returns a base node's checkpoint, encoded and decoded, once one has the agreed roots.
func (b *batcher) fetchCheckpoint(ctx context.Context) (encoded []byte, checkpoint settlement.Checkpoint, err error) {
	err = b.base.CheckpointWithoutQueue(ctx, func(offered client.AgreedCheckpoint) error {
		checked, err := b.checkCheckpoint(ctx, offered)
		if err != nil {
			b.env.Log.Error("refusing a base node's checkpoint, and asking another", "base_node", offered.Node, "error", err)
			return err
		}
		encoded = offered.Encoded
		checkpoint = checked
		return nil
	})
	if err != nil {
		return nil, checkpoint, fmt.Errorf("fetching a checkpoint: %w", err)
	}
	return encoded, checkpoint, nil
}

// checkCheckpoint hashes every account. A base node hashes only those that change, so it may not
// know that its memory is damaged, and a false state would halt every replica at its next audit.
func (b *batcher) checkCheckpoint(ctx context.Context, offered client.AgreedCheckpoint) (checkpoint settlement.Checkpoint, err error) {
	if offered.CommitmentHash == (protocol.Hash{}) {
		return checkpoint, errors.New("it comes with no commitment, so the node needs an upgrade")
	}
	err = codec.Decode(offered.Encoded, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, b.Genesis) })
	if err != nil {
		return checkpoint, fmt.Errorf("decoding it: %w", err)
	}
	found := settlement.NewEngine(checkpoint, parallel.Workers(b.Workers)).Commit()
	if found.Hash() != offered.CommitmentHash {
		return checkpoint, fmt.Errorf("its state after block %d is not the one that most base nodes have", checkpoint.Height)
	}
	state, err := b.base.State(ctx)
	if err == nil {
		err = checkpoint.CheckMandate(state.Mandate)
	}
	if err != nil {
		return checkpoint, fmt.Errorf("checking when its orders began, which no root shows: %w", err)
	}
	return checkpoint, nil
}

// postedAfter returns the batches that follow one in the inbox, oldest first.
func (b *batcher) postedAfter(ctx context.Context, from protocol.BatchRef, tip *protocol.Header) ([]*protocol.Tx, error) {
	if from.Number > tip.Inbox.Batch.Number {
		return nil, errMoved
	}
	var posted []*protocol.Tx
	next := tip.Inbox.Batch
	for height := tip.Height; next != from; height-- {
		batches, at, err := b.newestBatches(ctx, height)
		if err != nil {
			return nil, err
		}
		height = at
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
func (b *batcher) adopt(ctx context.Context, view *ordering.View, tip *protocol.Header, batch *protocol.Tx) error {
	for closing := batch.Batch.Shape.ClosingClock; view.Known.Through < closing; {
		_, fed := b.feed.changes.get()
		step, progresses := b.planStep(view, closing, 0)
		err := b.replicateOrAwait(ctx, view, tip, &step, progresses, fed)
		if err != nil {
			return err
		}
	}
	b.mu.Lock()
	keys := b.machine.Keys()
	b.mu.Unlock()
	forged := settlement.FindForgeries(parallel.Workers(b.Workers), keys, []*protocol.Tx{batch})[0]
	adopt := ordering.Adopt{Tx: batch, Forged: forged}
	key, found := b.signerOf(batch)
	adopt.Unreadable = !found
	if key != view.Key {
		adopt.Key = key
	}
	return b.replicate(ctx, view, tip, &adopt)
}

// replicateOrAwait commits a Step if it gets any further, and otherwise waits for more entries.
func (b *batcher) replicateOrAwait(
	ctx context.Context, view *ordering.View, tip *protocol.Header, step *ordering.Step, progresses bool, fed <-chan struct{},
) error {
	if progresses {
		return b.replicate(ctx, view, tip, step)
	}
	b.await(ctx, fed)
	if b.view().Revision != view.Revision {
		return ordering.ErrOvertaken
	}
	return ctx.Err()
}

// lastShared returns the newest batch of ours that is posted.
func (b *batcher) lastShared(ctx context.Context, view *ordering.View, tip *protocol.Header) (protocol.BatchRef, error) {
	if len(view.Unfinalized) == 0 {
		return view.Final, nil
	}
	highest := view.Final.Number + uint64(len(view.Unfinalized))
	height, err := b.blockOfBatch(ctx, min(highest, tip.Inbox.Batch.Number), tip.Height)
	if err != nil {
		return protocol.BatchRef{}, err
	}
	for ; ; height-- {
		var batches []*protocol.Tx
		batches, height, err = b.newestBatches(ctx, height)
		if err != nil {
			return protocol.BatchRef{}, err
		}
		for _, batch := range slices.Backward(batches) {
			if view.Holds(batch.BatchRef()) {
				return batch.BatchRef(), nil
			}
			if view.Holds(batch.Batch.Parent) {
				return batch.Batch.Parent, nil
			}
		}
	}
}

// blockOfBatch returns the height of the block that holds the batch of a number, which is no higher than top.
// It strides down from there before it bisects, since a base node may lack its oldest blocks.
func (b *batcher) blockOfBatch(ctx context.Context, number uint64, top protocol.Height) (protocol.Height, error) {
	low := protocol.Height(0)
	high := top
	for stride := protocol.Height(1); low < high; stride = min(2*stride, top) {
		height := max((low+high)/2, high.Minus(stride))
		header, err := b.base.Header(ctx, height)
		if err != nil {
			return 0, fmt.Errorf("fetching header %d: %w", height, err)
		}
		if header.Inbox.Batch.Number >= number {
			high = height
		} else {
			low = height + 1
		}
	}
	return high, nil
}

// newestBatches returns the sequencer batches of the newest block up to a height that has any, and that block's
// height. It is for a search that walks down the chain, and so does not read an outage's blocks, however many there are.
func (b *batcher) newestBatches(ctx context.Context, top protocol.Height) ([]*protocol.Tx, protocol.Height, error) {
	for height := top; height > 0; {
		block, err := b.base.Block(ctx, height)
		if err != nil {
			return nil, 0, fmt.Errorf("fetching block %d: %w", height, err)
		}
		batches := slices.DeleteFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.Batch == nil })
		if len(batches) > 0 {
			return batches, height, nil
		}
		height, err = b.blockOfBatch(ctx, block.Inbox.Batch.Number, height-1)
		if err != nil {
			return nil, 0, err
		}
	}
	return nil, 0, errMoved // it passed what it was looking for
}
