package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// auditVersion5 checks the newest block against what that version promises, and does not ask the model.
func (w *World) auditVersion5() error {
	return cmp.Or(w.auditDeadTaps(), w.auditLateBlocks(), w.auditVoids())
}

// auditDeadTaps checks that no batch charges a tap which a header has shown to have expired. Below version 5 any clock shows that.
func (w *World) auditDeadTaps() error {
	from := w.Tip().Engine.State.Version5From()
	var now protocol.Height
	for _, frame := range w.Fork[:w.Height()] {
		now = max(now, frame.Block.Inbox.BatchClock)
		if frame.Block.Height < from {
			now = max(now, frame.Block.Inbox.Clock)
		}
	}
	for _, receipt := range w.Tip().Receipts {
		if !receipt.Queued && receipt.Failure == "" && receipt.Request.Expiry < now {
			return fmt.Errorf("P12: a tap that expired at %d is charged after clock %d", receipt.Request.Expiry, now)
		}
	}
	return nil
}

// auditLateBlocks checks that an operator cannot go on serving while it holds the batch clock back.
func (w *World) auditLateBlocks() error {
	params := &w.Genesis.Params
	var late protocol.Height
	for _, frame := range slices.Backward(w.Fork) {
		block := frame.Block
		if !slices.ContainsFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.Batch != nil }) {
			continue
		}
		if block.Inbox.BatchClock >= params.Overdue(block.Height) {
			break
		}
		late++
	}
	if late >= params.Depths.LateBlocks {
		return fmt.Errorf("P12: %d blocks have taken batches and left the batch clock overdue", late)
	}
	return nil
}

// auditVoids checks that no void has the bytes of an entry that has yet to run.
func (w *World) auditVoids() error {
	queue := w.Queue()
	processed := w.Fork[w.Height()-1].Block.Inbox.Processed
	for _, receipt := range w.Tip().Receipts {
		if receipt.Queued {
			processed++
		}
		isVoided := func(entry protocol.Entry) bool { return entry.Request == receipt.Request }
		if receipt.Voided && slices.ContainsFunc(queue[processed:], isVoided) {
			return errors.New("P3: the operator has voided a forced request")
		}
	}
	return nil
}

// auditRefusals checks that a block of version 5 refuses no batch for its age.
func (w *World) auditRefusals(update *chain.Update) error {
	if len(update.Added) == 0 || update.Added[0].Height < w.Chain.Tip().Mandate().Version5From {
		return nil
	}
	for _, result := range update.Results {
		if errors.Is(result.Err, protocol.SkipsOverdue) || errors.Is(result.Err, protocol.BehindFallback) {
			return fmt.Errorf("P7: a sealed batch has gone stale: %w", result.Err)
		}
	}
	return nil
}
