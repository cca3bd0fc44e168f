package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Orphans is what a reorg does with the transactions of the blocks it removes.
type Orphans uint8

const (
	// Remine offers each to the new block at its old height, in the old order.
	Remine Orphans = iota
	// Shuffle offers them in another order, each to a block chosen by the seed.
	Shuffle
	// Drop forgets them all.
	Drop
)

// Reorg is an order to replace the newest blocks.
type Reorg struct {
	Depth   protocol.Height // blocks to remove
	Growth  protocol.Height // blocks to make beyond the old height
	Orphans Orphans
	Seed    uint64
	Forget  []protocol.Hash // orphans to drop whatever happens to the rest
	// Inject goes first in the first new block, so that it beats any orphan
	// that it conflicts with. Its requests' signatures have been checked.
	Inject []*protocol.Tx
}

// CheckReorg refuses an order that would break the chain's one promise: that a
// block which was ever deep enough stays.
func (c *Chain) CheckReorg(r *Reorg) error {
	depths := c.params.Depths
	switch {
	case r.Depth < 1 || r.Depth > depths.Reorg:
		return protocol.BadReorg.With("the depth must be from 1 to %d, not %d", depths.Reorg, r.Depth)
	case int(r.Depth) > len(c.recent):
		return protocol.BadReorg.With("the chain has only %d blocks after its genesis", len(c.recent))
	case r.Growth > depths.Growth:
		return protocol.BadReorg.With("the new fork may be up to %d blocks longer, not %d", depths.Growth, r.Growth)
	case r.Orphans > Drop:
		return protocol.BadReorg.With("%d is not a way to treat orphans", r.Orphans)
	}
	return nil
}

// Reorg replaces blocks, building the new ones under all the usual rules. If
// CheckReorg refuses the order, nothing changes. After any other error the node
// must halt.
func (c *Chain) Reorg(r *Reorg, timeMs uint64, settled Settled) (Update, error) {
	if err := c.CheckReorg(r); err != nil {
		return Update{}, err
	}
	old := c.tip.Head()
	sequencer := c.tip.Mandate().Sequencer
	shared := len(c.recent) - int(r.Depth)
	update := Update{Removed: c.recent[shared:]}
	c.index.orphanAbove(old.Height - r.Depth)
	c.recent = slices.Clone(c.recent[:shared])
	c.rewindTip(c.paid.fixed)
	for one := range slices.Chunk(c.recent, 1) { // so that they are never all in memory
		whole, err := c.unabridged(one)
		if err := cmp.Or(err, replay(c.tip, whole)); err != nil {
			return update, err
		}
	}
	if r.Orphans != Drop {
		removed, err := c.unabridged(update.Removed)
		if err != nil {
			return update, err
		}
		update.Removed = removed
	}

	offers := r.offers(update.Removed)
	update.Results = make([]Result, 0, count(offers))
	answer := func(_ *item, result Result) { update.Results = append(update.Results, result) }
	// A plain list and not a mempool, whose limits do not apply to orphans: counting a
	// million of them in and out again would take longer than mining them.
	var orphans []*item
	for i := range offers {
		orphans = slices.Grow(orphans, len(offers[i]))
		for _, tx := range offers[i] {
			orphans = append(orphans, &item{tx: tx, orphan: true, until: old.Height + r.Growth + earlyBlocks})
		}
		// What a block settles lies below every fork, so the old header still holds it.
		var commitment protocol.Commitment
		var err error
		if i < len(update.Removed) {
			commitment = update.Removed[i].Settled
		} else {
			commitment, err = c.nextSettlement(settled)
			if err != nil {
				return update, err
			}
		}
		draft := c.tip.Open(old.Fork+1, timeMs, commitment)
		orphans = c.offer(orphans, draft, answer)
		if err := c.extend(draft, &update); err != nil {
			return update, err
		}
		c.index.remember(DigestOf(update.Added[i]))
	}
	update.Results = append(update.Results, c.mempool.dismiss(sequencer, c.tip)...)
	update.Results = append(update.Results, c.mempool.relocate(c)...)
	update.Results = append(update.Results, c.readmit(orphans)...)
	// What is injected may be in the mempool too. A block may yet take that copy, so it must not be refused.
	update.Results = slices.DeleteFunc(update.Results, func(result Result) bool {
		return result.Err != nil && c.mempool.has(result.ID)
	})
	if err := c.fix(&update); err != nil {
		return update, err
	}
	c.index.forgetThrough(c.Forgotten())
	return update, c.fixed.PackBelow(c.tip, inTurn)
}

// readmit puts in the mempool the orphans that found no place in the new blocks, and
// returns the results of whatever the mempool refuses. They are prechecked like any others:
// one that is early would hold a place, and could keep a rider's exit or claim out (P9).
func (c *Chain) readmit(orphans []*item) (results []Result) {
	for _, orphan := range orphans {
		if c.mempool.has(orphan.tx.ID) {
			continue
		}
		if err := c.tip.Precheck(orphan.tx); err != nil {
			results = append(results, Result{ID: orphan.tx.ID, Err: err})
			continue
		}
		evicted, err := c.mempool.admit(orphan.tx, orphan.until, c.tip)
		results = append(results, evicted...)
		if err != nil {
			results = append(results, Result{ID: orphan.tx.ID, Err: err})
		}
	}
	return results
}

func count(offers [][]*protocol.Tx) (total int) {
	for _, txs := range offers {
		total += len(txs)
	}
	return total
}

// offers says which transactions each new block is first offered. None is offered twice.
func (r *Reorg) offers(removed []*protocol.Block) [][]*protocol.Tx {
	offers := make([][]*protocol.Tx, r.Depth+r.Growth)
	skip := make(map[protocol.Hash]bool, len(r.Inject)+len(r.Forget))
	for _, tx := range r.Inject {
		if !skip[tx.ID] {
			offers[0] = append(offers[0], tx)
			skip[tx.ID] = true
		}
	}
	if r.Orphans == Drop {
		return offers
	}
	for _, id := range r.Forget {
		skip[id] = true
	}
	shuffled := make([][]ranked, len(offers))
	for i, block := range removed {
		for _, tx := range block.Txs {
			switch {
			case tx.Kind == protocol.KindLastCall || skip[tx.ID]:
			case r.Orphans == Remine:
				offers[i] = append(offers[i], tx)
			default:
				rank := r.rank(tx)
				to := int(rank>>48) * len(offers) >> 16 // the top 16 bits, as a fraction of the new blocks
				shuffled[to] = append(shuffled[to], ranked{rank: rank, tx: tx})
			}
		}
	}
	for i, block := range shuffled {
		slices.SortFunc(block, ranked.compare)
		for _, s := range block {
			offers[i] = append(offers[i], s.tx)
		}
	}
	return offers
}

// rank is a hash, which unlike a library's generator is the same in every version.
func (r *Reorg) rank(tx *protocol.Tx) uint64 {
	var input [8 + len(tx.ID)]byte
	binary.BigEndian.PutUint64(input[:], r.Seed)
	copy(input[8:], tx.ID[:])
	hash := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(hash[:])
}

type ranked struct {
	rank uint64
	tx   *protocol.Tx
}

func (a ranked) compare(b ranked) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return bytes.Compare(a.tx.ID[:], b.tx.ID[:])
}
