package audit

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Add checks the next block of the current fork, and executes the one that it
// puts out of every reorg's reach. After an error the audit cannot go on.
func (a *Auditor) Add(block *protocol.Block, seenUs int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	var next level
	if len(a.fork) > 0 {
		next = a.fork[len(a.fork)-1]
	} else {
		next = level{hash: a.history.Genesis.Chain, locked: a.history.Genesis.Locked()}
	}
	if int(block.Height) != len(a.fork) || block.Parent != next.hash {
		return a.halt("block %d does not follow the %d blocks before it", block.Height, len(a.fork))
	}
	next.seen = len(a.seen)
	next.hash = block.Hash()
	a.seen = append(a.seen, Block{Header: block.Header, SeenUs: seenUs, Canonical: true})
	a.fork = append(a.fork, next)
	for _, tx := range block.Txs {
		a.addTx(block, tx)
	}
	a.checkHeader(&block.Header)
	a.finalBurns = max(a.finalBurns, block.Settled.Burns)
	a.reorgs = a.reorgs || block.Fork > 0
	a.rebases = a.rebases || block.Inbox.BatchClock < a.params.Overdue(block.Height+1)

	if block.Height > 0 {
		a.unfixed = append(a.unfixed, block)
	}
	if len(a.unfixed) <= int(protocol.MaxReorgDepth) {
		return nil
	}
	fixed := a.unfixed[0]
	a.unfixed = slices.Delete(a.unfixed, 0, 1)
	return a.execute(fixed)
}

// Rewind abandons every block above a height. After an error the audit cannot go on.
func (a *Auditor) Rewind(to protocol.Height) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if to < a.engine.Height {
		return a.halt("a reorg removed block %d, which had been %d deep", to+1, protocol.MaxReorgDepth)
	}
	for n := len(a.unfixed); n > 0 && a.unfixed[n-1].Height > to; n-- {
		block := a.unfixed[n-1]
		for _, tx := range block.Txs {
			if row, found := a.findBaseRow(tx); found {
				a.history.Outcomes[row].Height = 0
			}
			if tx.Claim != nil {
				delete(a.paid, tx.Claim.Index)
			}
		}
		a.seen[a.fork[block.Height].seen].Canonical = false
		a.fork = a.fork[:block.Height]
		a.unfixed = slices.Delete(a.unfixed, n-1, n)
	}
	return nil
}

func (a *Auditor) halt(format string, args ...any) error {
	a.violations.add(Finality, format, args...)
	return fmt.Errorf(format, args...)
}

func (a *Auditor) addTx(block *protocol.Block, tx *protocol.Tx) {
	now := &a.fork[block.Height]
	processed := a.fork[now.clock].queue.Length
	switch {
	case tx.Kind.Queued():
		now.queue = now.queue.Extend(block.Height, tx.ID)
		if tx.Kind == protocol.KindDeposit {
			now.locked += tx.Request.Amount
		}
	case tx.Claim != nil:
		a.checkClaim(block, tx.Claim)
		now.claimed += tx.Claim.Burn.Amount
	case tx.IsFallback():
		a.advance(block.Height, tx.Clock)
		a.rebases = true
	case tx.Batch != nil:
		a.advance(block.Height, tx.Batch.Shape.ClosingClock)
		if due := a.params.Overdue(block.Height); a.fork[due].queue.Length > a.fork[now.clock].queue.Length {
			a.violations.add(Forced, "block %d took a sequencer batch that skips an overdue entry", block.Height)
		}
	}
	if tx.Batch == nil || tx.Batch.Shape.Requests > 0 || a.fork[now.clock].queue.Length > processed {
		now.busy = block.Height
	}
	row, found := a.findBaseRow(tx)
	if !found {
		return
	}
	outcome := &a.history.Outcomes[row]
	if tx.Kind == protocol.KindExit && outcome.Height > 0 {
		a.violations.add(Exits, "the exit in row %d is in block %d, and again in block %d", row, outcome.Height, block.Height)
	}
	outcome.Height = uint32(block.Height)
}

func (a *Auditor) advance(height, clock protocol.Height) {
	if clock > height.Minus(protocol.FinalityDepth) {
		a.violations.add(Deposits, "a batch in block %d processes the queue up to block %d, which is not %d deep", height, clock, protocol.FinalityDepth)
	}
	a.fork[height].clock = max(a.fork[height].clock, min(clock, height))
}

func (a *Auditor) checkClaim(block *protocol.Block, claim *protocol.PostedClaim) {
	final := min(a.commitments[block.Height.Minus(protocol.FinalityDepth)].Burns, protocol.BurnIndex(len(a.model.burns)))
	if claim.Index >= final || a.model.burns[claim.Index] != claim.Burn {
		a.violations.add(Exits, "block %d pays %d cents for burn %d, and no such burn is final", block.Height, claim.Burn.Amount, claim.Index)
	}
	if _, paid := a.paid[claim.Index]; paid {
		a.violations.add(Exits, "block %d pays burn %d a second time", block.Height, claim.Index)
	}
	a.paid[claim.Index] = struct{}{}
}

// checkHeader holds what a block says against the auditor's own books.
func (a *Auditor) checkHeader(h *protocol.Header) {
	now := &a.fork[h.Height]
	settled := &h.Settled
	if h.Locked != now.locked || h.Claimed != now.claimed {
		a.violations.add(Solvency, "block %d says %d locked and %d claimed; its deposits and claims come to %d and %d",
			h.Height, h.Locked, h.Claimed, now.locked, now.claimed)
	}
	credited := a.fork[min(settled.Clock, h.Height)].locked
	if held, ok := settled.Supply.Plus(settled.Burned); !ok || held != credited || h.Claimed > settled.Burned {
		a.violations.add(Solvency, "in block %d balances are %d, burns %d and claims %d, against %d locked and credited",
			h.Height, settled.Supply, settled.Burned, h.Claimed, credited)
	}
	processed := a.fork[now.clock].queue.Length
	if h.Queue != now.queue || h.Inbox.Processed != processed {
		a.violations.add(Forced, "the queue in the header of block %d is not the one that the transactions make", h.Height)
	}
	if due := h.Height.Minus(a.params.Deadline); a.fork[due].queue.Length > processed {
		a.violations.add(Forced, "queue entry %d is past its deadline, and unprocessed in block %d", processed, h.Height)
	}
	if want := a.commitments[h.Height.Minus(protocol.FinalityDepth)]; *settled != want {
		a.violations.add(Replay, "block %d settles %+v, and a replay gives %+v", h.Height, *settled, want)
	}
}
