package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mustRejoin reports whether the inbox would refuse the machine's next batch, or a checkpoint is the way to catch up with it.
func (l *leader) mustRejoin(tip *protocol.Header, view *machine.View, key protocol.Key) bool {
	return !view.Holds(tip.Inbox.Batch) || l.mustSealAgain(tip, view, key) || l.wantsCheckpoint(tip, view)
}

// mustSealAgain takes a view that holds the inbox's latest batch. A foreign batch that a reorg has dropped is not posted again, since it may be a thief's.
func (l *leader) mustSealAgain(tip *protocol.Header, view *machine.View, key protocol.Key) bool {
	// A reorg that moves an appointment back leaves older batches unposted, though the machine has the right key.
	unposted := view.After(tip.Inbox.Batch)
	return key != view.Key || len(unposted) > 0 && (unposted[0].Foreign || !unposted[0].Batch.Verify(l.Genesis.Chain, key))
}

// wantsCheckpoint is true if the next entries are gone, or if fallbacks have processed very many in an outage. The machine would have to hold them all.
func (l *leader) wantsCheckpoint(tip *protocol.Header, view *machine.View) bool {
	missed := tip.Inbox.Processed - min(tip.Inbox.Processed, view.Known.Next)
	isLong := uint64(missed) > cmp.Or(l.CheckpointAfter, defaultCheckpointAfter) && tip.Settled.Clock > view.Known.Through
	return tip.Height >= l.checkpointAt && (isLong || l.feed.isPruned())
}

// rejoin begins one, and gives the machine the posted batches that it lacks. The steps that follow finish it.
func (l *leader) rejoin(ctx context.Context, chain *fork, view *machine.View, key protocol.Key) error {
	tip := chain.tip
	if view.Holds(tip.Inbox.Batch) {
		if !l.mustSealAgain(tip, view, key) {
			return l.skipToCheckpoint(ctx, chain, view, key)
		}
		l.env.Log.Info("sealing again what is not posted", "height", tip.Height, "key", key, "after_batch", tip.Inbox.Batch.Number)
		return l.replicate(ctx, view, &machine.Rewind{Keep: tip.Inbox.Batch, Key: key})
	}
	keep, err := l.lastShared(ctx, chain, view)
	if err != nil {
		return fmt.Errorf("finding our newest posted batch: %w", err)
	}
	rewind := machine.Rewind{Keep: keep, Key: key}
	// If they parted before the final batch, there may be any amount of history to catch up on, and a checkpoint costs the same however much it is.
	// But our own batches, which were only sealed again, are few, and to adopt them shows which requests they hold.
	if keep.Number < tip.Settled.Batch.Number && l.neverHeld(tip.Inbox.Batch) {
		checkpoint, err := l.stageCheckpoint(ctx, view, keep.Number)
		if err != nil {
			return err
		}
		if checkpoint != nil {
			rewind.ToCheckpoint = true
			keep = checkpoint.batch
		}
	}
	adopt, err := postedAfter(ctx, chain, keep)
	if err != nil {
		return fmt.Errorf("fetching the posted batches after %d: %w", keep.Number, err)
	}
	l.env.Log.Warn("the base chain has batches that this sequencer does not", "height", tip.Height,
		"keep", rewind.Keep.Number, "from_checkpoint", rewind.ToCheckpoint, "adopt", len(adopt))
	l.metrics.rebases.WithLabelValues(divergedLabel).Inc()
	if err := l.replicate(ctx, view, &rewind); err != nil {
		return fmt.Errorf("rewinding to batch %d: %w", rewind.Keep.Number, err)
	}
	for _, batch := range adopt {
		if err := l.adopt(ctx, view, batch); err != nil {
			return fmt.Errorf("adopting batch %d: %w", batch.BatchRef().Number, err)
		}
	}
	return nil
}

// skipToCheckpoint keeps every batch. A base node's checkpoint may be hours old, and stay so, and the leader then goes on without it.
func (l *leader) skipToCheckpoint(ctx context.Context, chain *fork, view *machine.View, key protocol.Key) error {
	checkpoint, err := l.stageCheckpoint(ctx, view, view.Final.Number)
	if err != nil {
		return err
	}
	l.checkpointAt = chain.tip.Height + l.params.Depths.Finality
	if checkpoint == nil || !view.Holds(checkpoint.batch) || checkpoint.height > chain.tip.Height {
		return nil
	}
	l.env.Log.Info("skipping to a checkpoint", "height", checkpoint.height)
	return l.replicate(ctx, view, &machine.Rewind{Keep: view.Head, ToCheckpoint: true, Key: key})
}

// lastShared returns the newest batch of the machine's that is posted.
func (l *leader) lastShared(ctx context.Context, chain *fork, view *machine.View) (shared protocol.BatchRef, err error) {
	shared = view.Final
	if len(view.Pending) == 0 {
		return shared, nil
	}
	err = chain.batchesDownFrom(ctx, min(view.Head.Number, chain.tip.Inbox.Batch.Number), func(tx *protocol.Tx) bool {
		for _, ref := range []protocol.BatchRef{tx.BatchRef(), tx.Batch.Parent} {
			if view.Holds(ref) {
				shared = ref
				return false
			}
		}
		return tx.Batch.Parent.Number > view.Final.Number
	})
	return shared, err
}

// postedAfter returns the batches that follow one in the inbox, oldest first.
func postedAfter(ctx context.Context, chain *fork, from protocol.BatchRef) (posted []*protocol.Tx, err error) {
	reached := chain.tip.Inbox.Batch
	if reached.Number > from.Number {
		err = chain.batchesDownFrom(ctx, reached.Number, func(tx *protocol.Tx) bool {
			posted = append(posted, tx)
			reached = tx.Batch.Parent
			return reached.Number > from.Number
		})
	}
	if err == nil && reached != from {
		err = errMoved
	}
	slices.Reverse(posted)
	return posted, err
}

// adopt gives the machine a posted batch, after the entries that number its accounts. It checks the signatures inside, as settlement will.
func (l *leader) adopt(ctx context.Context, view *machine.View, batch *protocol.Tx) error {
	closing := batch.Batch.Shape.ClosingClock
	for view.Known.Through < closing && ctx.Err() == nil {
		_, fed := l.feed.changes.get()
		step := l.planStep(view, closing, 0)
		if len(step.Entries) > 0 || step.Through > view.Known.Through {
			if err := l.replicate(ctx, view, &step); err != nil {
				return err
			}
		} else if l.feed.hasEnded() || l.view().Revision != view.Revision {
			return errors.New("the entries that it needs cannot be read")
		} else {
			l.await(ctx, fed)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	adopt := machine.Adopt{Tx: batch}
	if forged := settlement.FindForgeries(parallel.Workers(l.Workers), view.Keys, []*protocol.Tx{batch})[0]; slices.Contains(forged, true) {
		adopt.Forged = forged
	}
	return l.replicate(ctx, view, &adopt)
}
