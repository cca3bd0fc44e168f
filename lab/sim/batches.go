package sim

import (
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// batches is the observer's book of what the sequencer has sealed. A sealed batch is posted
// unchanged, and the covered payments in it keep to the cap for each payer (P7).
type batches struct {
	sealedAt map[protocol.Hash]protocol.Height  // the tip that the machine had seen
	children map[protocol.BatchRef]protocol.Key // by its parent, the key of the newest batch that the machine has held
	mined    map[protocol.Hash]bool             // on any fork
	covered  map[payerInPeriod]protocol.Amount

	last        *machine.Progress          // after the last entry, or nil
	lostParents map[protocol.BatchRef]bool // those of the batches that were sealed before a loss of the disks
	disksLost   bool
	keyWentBack bool // a reorg has undone an appointment
}

type payerInPeriod struct {
	payer  protocol.AccountIndex
	period protocol.Height
}

func newBatches() batches {
	return batches{
		sealedAt: map[protocol.Hash]protocol.Height{}, children: map[protocol.BatchRef]protocol.Key{}, mined: map[protocol.Hash]bool{},
		covered: map[payerInPeriod]protocol.Amount{}, lostParents: map[protocol.BatchRef]bool{},
	}
}

// lose follows the loss of most of the sequencer's disks.
func (book *batches) lose() {
	for parent := range book.children {
		book.lostParents[parent] = true
	}
	clear(book.sealedAt) // empty disks may seal the same bytes again
	clear(book.covered)
	book.last = nil
	book.disksLost = true
}

// mayMineLostBatch reports whether a batch from before a loss of the disks could still follow the newest fixed one.
func (w *world) mayMineLostBatch() bool {
	return w.batches.lostParents[w.fork.frames[w.verdicts.fixedHeight].block.Inbox.Batch]
}

// noteView follows each entry of the sequencer's log.
func (w *world) noteView(view *machine.View) {
	book := &w.batches
	for _, batch := range view.Pending {
		if _, known := book.sealedAt[batch.ID]; known {
			continue
		}
		book.sealedAt[batch.ID] = view.Seen.Height
		if earlierKey, isReplaced := book.children[batch.Batch.Parent]; isReplaced {
			w.reach("batch sealed again")
			hasCause := earlierKey != view.Key || book.keyWentBack || book.disksLost || w.fork.robbed
			w.require(hasCause, "P7: batch %d is sealed again, with no new key and no foreign batch", batch.Ref().Number)
		}
		book.children[batch.Batch.Parent] = view.Key
		if book.last != nil && !book.last.Rejoining && !batch.Foreign {
			w.countCovered(batch.Sealed, book.last.Seen.Height/(w.params.Depths.Finality/2))
		}
	}
	book.last = &view.Progress
}

func (w *world) countCovered(batch *machine.Sealed, period protocol.Height) {
	tx, err := batch.Load()
	w.must(err)
	for _, op := range tx.Batch.Ops.All() {
		if op.Kind != protocol.KindPay || op.Mode != protocol.Covered {
			continue
		}
		whose := payerInPeriod{payer: op.From, period: period}
		w.batches.covered[whose] += op.Amount
		sum := w.batches.covered[whose]
		w.require(sum <= w.terms.PerPayer, "P7: account %d has %v guaranteed in period %d, and the cap is %v", op.From, sum, period, w.terms.PerPayer)
	}
}
