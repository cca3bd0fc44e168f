package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/settlement"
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

// rebase plans and commits a Rebase. The one path serves a batch that went stale,
// a fallback that got ahead, the return from an outage, and empty disks. It
// returns false if the queue cannot be read as far as the inbox demands.
func (w *steward) rebase(ctx context.Context, outlook *ordering.Outlook, why ordering.Standing, tip *protocol.Header) (bool, error) {
	plan := ordering.Rebase{
		Plan: ordering.Plan{Revision: outlook.Revision, Tip: ordering.TipOf(tip), Through: outlook.Known},
		Keep: tip.Inbox.Batch,
	}
	if why == ordering.Diverged {
		if err := w.planAdoption(ctx, outlook, tip, &plan); err != nil {
			return false, err
		}
	}
	least, wanted := ordering.RebaseClocks(w.params, tip, w.margin(outlook, plan.Keep))
	for needed := max(wanted, outlook.Clock); plan.Through < needed; {
		entries, through, err := w.base.Queue(ctx, plan.Through+1, needed, 0)
		if err != nil {
			return false, err
		}
		if through == plan.Through {
			break
		}
		plan.Entries, plan.Through = append(plan.Entries, entries...), through
	}
	if plan.Clock = min(wanted, plan.Through); plan.Clock < least {
		return false, nil
	}
	w.judgeAdopted(&plan)
	w.env.Log.Warn("rebasing", "why", why.String(), "height", tip.Height, "keep", plan.Keep.Number,
		"from_checkpoint", plan.Checkpoint != nil, "adopt", len(plan.Adopt), "entries", len(plan.Entries), "clock", plan.Clock)
	w.misses++
	w.metrics.rebases.WithLabelValues(why.String()).Inc()
	return true, w.commit(ctx, plan.Encode())
}

// margin returns the blocks to allow for posting all that follows keep. The rebased
// batches share one clock, so they go stale together, and the last has to be in by
// then. It doubles whenever not even the first was.
func (w *steward) margin(outlook *ordering.Outlook, keep protocol.BatchRef) protocol.Height {
	var work time.Duration
	for _, batch := range outlook.After(keep) {
		work += time.Duration(len(batch.Encoded)) * time.Second / rebaseRate
	}
	return (firstMargin + protocol.Height(work/w.params.BlockTime)) << min(w.misses, 8)
}

// planAdoption finds where the posted order left ours, and what came after.
func (w *steward) planAdoption(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header, plan *ordering.Rebase) (err error) {
	if plan.Keep, err = w.lastShared(ctx, outlook, tip); err != nil {
		return err
	}
	from := plan.Keep
	// If they parted before the final batch, there may be any amount of history to
	// catch up on. The base chain's checkpoint costs the same however much it is.
	if from.Number < tip.Settled.Batch.Number {
		encoded, err := w.base.Checkpoint(ctx)
		if err != nil {
			return err
		}
		plan.Checkpoint = new(settlement.Checkpoint)
		if err := codec.Decode(encoded, func(r *codec.Reader) { *plan.Checkpoint = settlement.ReadCheckpoint(r, w.Genesis) }); err != nil {
			return err
		}
		if plan.Checkpoint.Height > tip.Height || plan.Checkpoint.Batch.Number < from.Number {
			return errMoved
		}
		from, plan.Through = plan.Checkpoint.Batch, plan.Checkpoint.Height
	}
	next := tip.Inbox.Batch
	for height := tip.Height; next != from; height-- {
		batches, err := w.batchesIn(ctx, height)
		if err != nil {
			return err
		}
		for _, batch := range slices.Backward(batches) {
			if next == from {
				break
			}
			if batch.BatchRef() != next {
				return errMoved
			}
			plan.Adopt, next = append(plan.Adopt, ordering.Adopted{Tx: batch}), batch.Batch.Parent
		}
	}
	slices.Reverse(plan.Adopt)
	return nil
}

// lastShared returns the newest batch of ours that is posted.
func (w *steward) lastShared(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header) (protocol.BatchRef, error) {
	if len(outlook.Tail) == 0 {
		return outlook.Final, nil
	}
	// Bisect for the block that holds the batch with our highest number, or the tip.
	highest := outlook.Final.Number + uint64(len(outlook.Tail))
	low, high := protocol.Height(0), tip.Height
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

// judgeAdopted checks the signatures in the batches to adopt, as settlement will.
func (w *steward) judgeAdopted(plan *ordering.Rebase) {
	if len(plan.Adopt) == 0 {
		return
	}
	var keys *rollup.State
	if plan.Checkpoint != nil {
		keys = plan.Checkpoint.State.Clone()
	} else {
		w.mu.Lock()
		keys = w.machine.CloneState()
		w.mu.Unlock()
	}
	keys.Enqueue(plan.Entries)
	judge := settlement.CheckSignatures(parallel.Workers(w.Workers))
	for i := range plan.Adopt {
		plan.Adopt[i].Forged = judge(keys, plan.Adopt[i].Tx)
	}
}
