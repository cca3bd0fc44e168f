package audit

import (
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const requestsPerJob = 512

var funder = devkeys.Funder().Key()

// execution is the auditor at work on one fixed block.
type execution struct {
	*Auditor
	height protocol.Height
	// authors says who made each request of the current batch that has no receipt yet.
	authors []author
}

type author struct {
	slot   uint32
	known  bool // the model had a slot for the sender
	row    int
	found  bool // a row of the workload made it
	forged bool
	mode   protocol.Mode
	reason protocol.Code // that a void gives
}

func (a *Auditor) execute(block *protocol.Block) error {
	for _, tx := range block.Txs {
		if !a.model.post(tx, block.Height) {
			a.violations.add(Solvency, "block %d takes a %v of %d cents, and its sender does not have that and the fees", block.Height, tx.Kind, tx.Request.Amount)
		}
		if tx.Kind == protocol.KindExit {
			a.checkExit(&block.Header, tx.Request)
		}
		if tx.Claim != nil {
			if row, found := a.findBaseRow(tx); found {
				a.history.Outcomes[row].Effect = Applied
				a.history.Outcomes[row].Moved = tx.Claim.Burn.Amount
			}
		}
	}
	a.queue = append(a.queue, block.Entries()...)
	e := execution{Auditor: a, height: block.Height}
	commitment, err := a.engine.Settle(block, e.verifySignatures, e.observe)
	a.commitments = append(a.commitments, commitment)
	if m := a.model; commitment.Supply != m.supply || commitment.Burned != m.burned {
		a.violations.add(Solvency, "after block %d balances are %d and burns %d; the model has %d and %d",
			block.Height, commitment.Supply, commitment.Burned, m.supply, m.burned)
	}
	if waiting := a.chain.Queued(block.Height) - block.Inbox.Processed; len(a.queue) != int(waiting) {
		a.violations.add(Forced, "after block %d, %d queue entries have no receipt, and the header says %d", block.Height, len(a.queue), waiting)
	}
	return err
}

// checkExit holds an exit that a block took against the account's turn.
func (a *Auditor) checkExit(block *protocol.Header, exit *protocol.Request) {
	faults := a.model.queueExit(exit, block)
	if len(faults) > 0 {
		a.violations.add(Exits, "block %d takes an exit signed at height %d, in which the model finds the faults %q", block.Height, exit.SignedAt(), faults)
	}
}

// verifySignatures is a settlement.SignatureVerifier that verifies only the signatures of outsiders.
func (e *execution) verifySignatures(state *rollup.State, tx *protocol.Tx) []bool {
	requests := tx.Batch.Shape.Requests
	if requests > 0 {
		e.posted.Bytes = e.posted.Bytes + len(tx.Encoded)
		e.posted.Requests = e.posted.Requests + requests
	}
	ops := make([]protocol.Op, 0, requests)
	for _, op := range tx.Batch.Ops.All() {
		if op.Kind != protocol.KindAdvance {
			ops = append(ops, *op)
		}
	}
	e.authors = make([]author, requests)
	forged := make([]bool, requests)
	e.engine.Run.Chunks(requests, requestsPerJob, func(from, to int) {
		for i := from; i < to; i++ {
			if (i-from)%requestsPerFetch == 0 {
				e.fetchAuthors(ops[i:min(i+requestsPerFetch, to)])
			}
			request := state.Request(&ops[i])
			by := e.identify(&request)
			by.mode = ops[i].Mode
			by.forged = by.forged && by.mode != protocol.Draw
			if by.mode == protocol.Void {
				by.reason = ops[i].Reason()
			}
			e.authors[i] = by
			forged[i] = by.forged
		}
	})
	return forged
}

// identify changes nothing, so many may run at once.
func (e *execution) identify(r *protocol.Request) (by author) {
	if slot, known := e.model.slots.Find(&r.From); known {
		by.slot = uint32(slot)
		by.known = true
		by.row, by.found = e.history.find(by.slot, r)
	}
	if by.found {
		by.forged = e.history.Rows[by.row].Kind == workload.Forge
	} else if !e.history.ByDeposit || r.From != funder { // which is a load generator too
		by.forged = !r.Verify(e.history.Genesis.Chain)
	}
	return by
}

// observe is a settlement.Observer. It has the model repeat each step.
func (e *execution) observe(batch *protocol.Tx, receipt rollup.Receipt) {
	var by author
	now := e.engine.State.BatchClock()
	if receipt.Queued {
		by = e.identify(&receipt.Request)
		now = receipt.QueuedAt
		e.dequeue(&receipt, by.forged)
	} else {
		by = e.authors[0]
		e.authors = e.authors[1:]
		e.fetchForReceipt()
	}

	if !by.known {
		by.slot = e.model.slot(&receipt.Request.From)
	}

	var moved protocol.Amount
	if r := &receipt.Request; r.Kind == protocol.KindDeposit {
		e.model.credit(r, now)
		moved = r.Amount
	} else {
		moved = e.repeat(&receipt, spending{
			Request: r, from: by.slot, to: e.model.slot(&r.To), forged: by.forged, queued: receipt.Queued, now: now, mode: by.mode, reason: by.reason,
		})
	}
	if moved != receipt.Moved {
		e.violations.add(Solvency, "position %d moved %d cents, and %d in the model", receipt.Position, receipt.Moved, moved)
	}
	if by.found {
		e.record(by.row, batch, &receipt)
	}
}

// repeat has the model do what a receipt says of a payment, burn or exit, if it may, and returns what that moved.
func (e *execution) repeat(receipt *rollup.Receipt, s spending) protocol.Amount {
	switch {
	case !e.model.allows(s, receipt):
		e.violations.add(Replay, "the %v at position %d ended in %q; the model finds the faults %q", s.Kind, receipt.Position, receipt.Failure, e.model.faults(s))
	case receipt.Failure == "":
		return e.model.spend(s, e.history.Genesis.Chain)
	case receipt.Covered:
		return e.model.cover(s)
	default:
		e.model.fail(s, receipt.Failure, receipt.Voided)
	}
	return 0
}

// dequeue checks that a receipt is for the entry whose turn it is.
func (e *execution) dequeue(receipt *rollup.Receipt, forged bool) {
	if len(e.queue) == 0 || e.queue[0] != (protocol.Entry{Height: receipt.QueuedAt, Request: receipt.Request}) {
		e.violations.add(Forced, "queue entry %d was processed out of turn", receipt.QueueIndex)
		return
	}
	if forged {
		e.violations.add(Forced, "queue entry %d is not validly signed", receipt.QueueIndex)
	}
	e.queue = e.queue[1:]
	if n := len(e.credits); receipt.Request.Kind == protocol.KindDeposit && (n == 0 || e.credits[n-1].height != receipt.QueuedAt) {
		e.credits = append(e.credits, credit{receipt.Position, receipt.QueuedAt})
	}
}

// record notes a row's outcome. The same bytes may be included more than once:
// the time that took effect counts, or else the first.
func (e *execution) record(row int, batch *protocol.Tx, receipt *rollup.Receipt) {
	outcome := &e.history.Outcomes[row]
	effect := Applied
	if receipt.Failure != "" {
		effect = Failed
	}
	if outcome.Effect == Applied && effect == Applied {
		e.violations.add(Solvency, "row %d took effect twice, at positions %d and %d", row, outcome.Position, receipt.Position)
	}
	if outcome.Effect == Applied || outcome.Effect == effect && !receipt.Covered {
		return
	}
	*outcome = Outcome{
		Position:    receipt.Position,
		Moved:       receipt.Moved,
		Height:      outcome.Height,
		BatchHeight: uint32(e.height),
		QueueIndex:  uint32(receipt.QueueIndex),
		Burn:        uint32(receipt.Burn),
		Effect:      effect,
		Reason:      e.history.reason(receipt.Failure),
		Poster:      batch.Kind,
		Covered:     receipt.Covered,
	}
}
