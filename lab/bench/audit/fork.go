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
		next = level{hash: a.history.Genesis.Chain}
	}
	if int(block.Height) != len(a.fork) || block.Parent != next.hash {
		return a.halt("block %d does not follow the %d blocks before it", block.Height, len(a.fork))
	}
	next.seen = len(a.seen)
	next.hash = block.Hash()
	a.seen = append(a.seen, Block{Header: block.Header, SeenUs: seenUs, Canonical: true})
	a.fork = append(a.fork, next)
	a.chain.Add(block)
	for _, tx := range block.Txs {
		a.noteTx(block, tx)
	}
	if a.chain.Processed(block.Height) > a.chain.Processed(block.Height.Minus(1)) {
		a.fork[block.Height].busy = block.Height
	}
	if want := a.commitments[block.Height.Minus(protocol.FinalityDepth)]; block.Settled != want {
		a.violations.add(Replay, "block %d settles %+v, and a replay gives %+v", block.Height, block.Settled, want)
	}
	a.finalBurns = max(a.finalBurns, block.Settled.Burns)
	a.reorgs = a.reorgs || block.Fork > 0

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
		}
		a.seen[a.fork[block.Height].seen].Canonical = false
		a.fork = a.fork[:block.Height]
		a.unfixed = slices.Delete(a.unfixed, n-1, n)
	}
	a.chain.Rewind(to)
	return nil
}

func (a *Auditor) halt(format string, args ...any) error {
	a.violations.add(Finality, format, args...)
	return fmt.Errorf(format, args...)
}

// noteTx enters a base transaction in the history, if a row sent it.
func (a *Auditor) noteTx(block *protocol.Block, tx *protocol.Tx) {
	if tx.IsFallback() {
		a.overtaken = true
	}
	if tx.Batch == nil || tx.Batch.Shape.Requests > 0 {
		a.fork[block.Height].busy = block.Height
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

// burnsAfter returns the model's burns, as many as the replay had after a block.
func (a *Auditor) burnsAfter(height protocol.Height) []protocol.Burn {
	count := min(a.commitments[height].Burns, protocol.BurnIndex(len(a.model.burns)))
	return a.model.burns[:count]
}
