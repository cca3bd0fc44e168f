package follower

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// verdicts remembers which signatures of each batch are forged, so that it is
// checked once however often it is run: at the tip, after a reorg or restart, and
// when it becomes final. It holds the batches of the blocks that are not final, and
// those that the latest reorg orphaned, which are likely to be posted again.
type verdicts struct {
	mu    sync.Mutex
	known map[protocol.BatchRef]verdict
}

type verdict struct {
	forged []bool          // nil for a batch without forgeries
	height protocol.Height // of the highest block that has held the batch, on any fork
}

func (v *verdicts) get(batch *protocol.Tx) (forged []bool, known bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	found, known := v.known[batch.BatchRef()]
	return found.forged, known
}

// renew reports whether a batch has a verdict, and if so keeps it until height is final.
func (v *verdicts) renew(batch *protocol.Tx, height protocol.Height) bool {
	forged, known := v.get(batch)
	if known {
		v.set(batch.BatchRef(), forged, height)
	}
	return known
}

func (v *verdicts) set(batch protocol.BatchRef, forged []bool, height protocol.Height) {
	if !slices.Contains(forged, true) {
		forged = nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.known == nil {
		v.known = map[protocol.BatchRef]verdict{}
	}
	v.known[batch] = verdict{forged: forged, height: max(height, v.known[batch].height)}
}

// forgetUpTo forgets the batches that no block above a height has held.
func (v *verdicts) forgetUpTo(final protocol.Height) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.known, func(_ protocol.BatchRef, found verdict) bool { return found.height <= final })
}

// keepOnly forgets the batches that are in none of the blocks.
func (v *verdicts) keepOnly(blocks []keptBlock) {
	v.mu.Lock()
	defer v.mu.Unlock()
	kept := map[protocol.BatchRef]verdict{}
	for _, block := range blocks {
		for _, tx := range block.batches.Txs {
			if tx.Batch == nil {
				continue
			}
			if found, known := v.known[tx.BatchRef()]; known {
				kept[tx.BatchRef()] = found
			}
		}
	}
	v.known = kept
}

// saved returns the verdicts as a checkpoint holds them.
func (v *verdicts) saved() map[protocol.BatchRef][]bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	saved := make(map[protocol.BatchRef][]bool, len(v.known))
	for batch, found := range v.known {
		saved[batch] = found.forged
	}
	return saved
}

// restore reverses saved, given the tip of the checkpoint.
func (v *verdicts) restore(saved map[protocol.BatchRef][]bool, tip protocol.Height) {
	for batch, forged := range saved {
		v.set(batch, forged, tip)
	}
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
	at := c.numbered.Load()
	depths := &c.genesis.Params.Depths
	if block.Height+depths.Reorg > at.height+depths.Finality {
		return
	}
	var batches []*protocol.Tx
	for _, tx := range block.Txs {
		if tx.Batch != nil && !c.verdicts.renew(tx, block.Height) {
			batches = append(batches, tx)
		}
	}
	for i, forged := range settlement.FindForgeries(c.checking, at.keys, batches) {
		c.verdicts.set(batches[i].BatchRef(), forged, block.Height)
	}
}

// judge is a settlement.Judge that goes by what Check found.
func (c *Core) judge(state *rollup.State, batch *protocol.Tx) []bool {
	forged, known := c.verdicts.get(batch)
	if !known {
		return settlement.CheckSignatures(c.run)(state, batch)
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
