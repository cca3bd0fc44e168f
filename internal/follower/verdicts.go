package follower

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// verdicts remembers which signatures of each batch are forged, so that it is
// checked once however often it is run: at the tip, after each reorg or restart,
// and when it becomes final.
type verdicts struct {
	mu     sync.Mutex
	forged map[protocol.BatchRef][]bool // nil for a batch without forgeries
}

func (v *verdicts) get(batch *protocol.Tx) (forged []bool, known bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	forged, known = v.forged[batch.BatchRef()]
	return forged, known
}

func (v *verdicts) set(batch *protocol.Tx, forged []bool) {
	if !slices.Contains(forged, true) {
		forged = nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forged[batch.BatchRef()] = forged
}

func (v *verdicts) forgetUpTo(final protocol.BatchRef) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.forged, func(batch protocol.BatchRef, _ []bool) bool { return batch.Number <= final.Number })
}

func (v *verdicts) clone() map[protocol.BatchRef][]bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.forged)
}

// numbered is the keys that had an index at the tip.
type numbered struct {
	height protocol.Height
	keys   rollup.Keys
}

// Check checks a block's signatures, which are most of the work, so that Extend
// need not. It may run while earlier blocks are being executed, and even while a
// reorg is yet to come between: a batch can use only accounts whose deposits are
// Finality deep, and it declines a block for which those might still change.
func (c *Core) Check(block *protocol.Block) {
	at, depths := c.numbered.Load(), &c.genesis.Params.Depths
	if block.Height+depths.Reorg > at.height+depths.Finality {
		return
	}
	var batches []*protocol.Tx
	for _, tx := range block.Txs {
		if tx.Batch != nil {
			if _, known := c.verdicts.get(tx); !known {
				batches = append(batches, tx)
			}
		}
	}
	for i, forged := range settlement.FindForgeries(c.checking, at.keys, batches) {
		c.verdicts.set(batches[i], forged)
	}
}

// judge is a settlement.Judge that goes by what Check found.
func (c *Core) judge(state *rollup.State, batch *protocol.Tx) []bool {
	forged, known := c.verdicts.get(batch)
	if !known {
		forged = settlement.CheckSignatures(c.run)(state, batch)
		c.verdicts.set(batch, forged)
	}
	return forged
}

func writeVerdicts(w *codec.Writer, verdicts map[protocol.BatchRef][]bool) {
	w.Len(len(verdicts))
	for batch, verdict := range verdicts {
		w.BatchRef(batch)
		w.Len(len(verdict))
		for _, forged := range verdict {
			if forged {
				w.Uint(1)
			} else {
				w.Uint(0)
			}
		}
	}
}

func readVerdicts(r *codec.Reader) map[protocol.BatchRef][]bool {
	verdicts := map[protocol.BatchRef][]bool{}
	for range r.Each {
		batch := r.BatchRef()
		var verdict []bool
		for range r.Each {
			verdict = append(verdict, r.Uint() != 0)
		}
		verdicts[batch] = verdict
	}
	return verdicts
}
