package bridge

import "github.com/kestrel-transit/kestrel/protocol"

// CheckClocks applies the inbox's rules of time to a sequencer batch in a block below version 5.
func CheckClocks(params *protocol.Params, inbox *protocol.Inbox, shape protocol.Shape, block protocol.Height) error {
	leading := max(inbox.BatchClock, shape.LeadingClock)
	closing := max(inbox.BatchClock, shape.ClosingClock)
	switch {
	case closing > params.Eligible(block): // P2
		return errNotEligible(params, closing, block)
	case closing < params.Overdue(block): // P3
		return protocol.SkipsOverdue.With("block %d needs a clock of at least %d, not %d", block, params.Overdue(block), closing)
	case leading < inbox.Clock:
		return protocol.BehindFallback.With("a fallback has reached clock %d, and the batch starts at %d", inbox.Clock, leading)
	}
	return nil
}

func errNotEligible(params *protocol.Params, closing, block protocol.Height) error {
	return protocol.NotEligible.With("block %d takes clocks up to %d, not %d", block, params.Eligible(block), closing)
}

// checkTime applies the rules of time in the block being made. From version 5 a batch is never
// too old: at worst a fallback must go first (journal/decisions/501).
func (b *Bridge) checkTime(shape protocol.Shape) error {
	block := b.head.Height
	if !b.onVersion5(block) {
		return CheckClocks(b.params, &b.head.Inbox, shape, block)
	}
	closing := max(b.head.Inbox.BatchClock, shape.ClosingClock)
	if closing > b.params.Eligible(block) { // P2
		return errNotEligible(b.params, closing, block)
	}
	if newest, waits := b.newestOverdue(); waits && closing < newest { // P3
		return protocol.SkipsOverdue.With("the entries up to height %d are overdue, and the batch ends at clock %d", newest, closing)
	}
	return nil
}

// newestOverdue returns the height of the last entry that is overdue in the head's block, if it is unprocessed.
func (b *Bridge) newestOverdue() (height protocol.Height, waits bool) {
	newest := &b.marks[b.markAt(b.params.Overdue(b.head.Height))]
	return newest.height, newest.queue.Length > b.head.Inbox.Processed
}

// FallbackForLateBatch returns the fallback after which this block refuses no batch
// with protocol.SkipsOverdue, or nil if no fallback would help.
func (d *Draft) FallbackForLateBatch() *protocol.Tx {
	b := d.bridge
	newest, waits := b.newestOverdue()
	if !waits || !b.onVersion5(b.head.Height) {
		return nil
	}
	return protocol.NewFallback(b.chain, newest)
}

// postBatch checks only what is cheap. Whether the operations succeed is for
// settlement to find.
func (d *Draft) postBatch(tx *protocol.Tx) error {
	b := d.bridge
	batch := tx.Batch
	inbox := &b.head.Inbox
	if err := b.checkParent(batch); err != nil {
		return err
	}
	if err := b.checkSigner(batch, d.sequencer); err != nil {
		return err
	}
	if err := b.checkVersion(batch.Shape); err != nil {
		return err
	}
	if err := b.checkTime(batch.Shape); err != nil {
		return err
	}
	clock := max(inbox.BatchClock, batch.Shape.ClosingClock)
	// A late batch processes no entry, and the mark at its clock may be long gone (P10).
	if readsQueue := clock > inbox.Clock || !b.onVersion5(b.head.Height); readsQueue {
		if queue := b.marks[b.markAt(clock)].queue; batch.Queue != queue {
			return protocol.WrongQueueHash.With("at height %d the queue has %d entries and hash %v", clock, queue.Length, queue.Hash)
		}
	}
	if d.batchBytes+len(tx.Encoded) > d.batchLimit {
		return protocol.Busy
	}
	d.batchBytes += len(tx.Encoded)
	inbox.Batch = tx.BatchRef()
	b.advanceBatchClock(clock)
	return nil
}

var errNeedsVersion5 = protocol.WrongKind.With("the batch has an operation of version 5 before its clock has reached that version")

// checkVersion keeps a void from a request that was queued under the old rules, when it may have had a tap's very bytes.
// It also means that no reorg can undo the upgrade that an operation needed.
func (b *Bridge) checkVersion(shape protocol.Shape) error {
	from := b.mandate().Version5From
	if shape.NeedsVersion5 && (from == protocol.Never || max(b.head.Inbox.BatchClock, shape.Version5Clock) < from) {
		return errNeedsVersion5
	}
	return nil
}

// closeInbox ends a block by moving the batch clock, where the rules do that. It processes no entry.
func (d *Draft) closeInbox() {
	b := d.bridge
	inbox := &b.head.Inbox
	overdue := b.params.Overdue(b.head.Height)
	switch {
	case b.mandate().Version5From == b.head.Height+1:
		// Until now taps have expired by the queue's clock, and none may come back to life.
		b.advanceBatchClock(inbox.Clock)
	case d.batchBytes == 0:
	case inbox.BatchClock >= overdue:
		b.lateBlocks = 0
	case b.lateBlocks+1 < b.params.Depths.LateBlocks:
		b.lateBlocks++
	default: // an operator that goes on serving cannot keep tickets alive
		b.lateBlocks = 0
		b.advanceBatchClock(overdue)
	}
}

func (b *Bridge) checkParent(batch *protocol.Batch) error {
	switch latest := b.head.Inbox.Batch; {
	case batch.Parent.Number > latest.Number:
		return protocol.UnknownParent.With("the inbox is at batch %d, not %d", latest.Number, batch.Parent.Number)
	case batch.Parent != latest:
		return protocol.WrongParent.With("the inbox is at batch %d, %v", latest.Number, latest.ID)
	}
	return nil
}

func (b *Bridge) postFallback(clock protocol.Height) error {
	if err := b.checkFallback(clock, b.head.Height); err != nil {
		return err
	}
	b.advance(clock)
	return nil
}

func (b *Bridge) checkFallback(clock, block protocol.Height) error {
	if clock <= b.head.Inbox.Clock || b.marks[b.markAt(clock)].height != clock {
		return protocol.NothingToProcess.With("no entry of height %d is waiting", clock)
	}
	if clock > b.params.Overdue(block) {
		return protocol.NotOverdue.With("entries of height %d are overdue from block %d", clock, b.params.OverdueAt(clock))
	}
	return nil
}

func (b *Bridge) advanceBatchClock(clock protocol.Height) {
	b.head.Inbox.BatchClock = clock
	b.advance(max(clock, b.head.Inbox.Clock))
}

func (b *Bridge) advance(clock protocol.Height) {
	b.head.Inbox.Clock = clock
	b.head.Inbox.Processed = b.marks[b.markAt(clock)].queue.Length
}
