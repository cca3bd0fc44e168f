package chain

import (
	"bytes"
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
	// that it conflicts with. Its signatures have been checked.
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
	shared := len(c.recent) - int(r.Depth)
	update := Update{Removed: c.recent[shared:]}
	c.recent, c.tip = slices.Clone(c.recent[:shared]), c.fixed.Clone()
	if err := replay(c.tip, c.recent); err != nil {
		return update, err
	}

	offers := r.offers(update.Removed)
	orphans := newPool(&c.params.Space)
	for i := range offers {
		for _, tx := range offers[i] {
			orphans.add(item{tx, old.Height + r.Growth + patience})
		}
		// What a block settles lies below every fork, so the old header still holds it.
		var commitment protocol.Commitment
		var err error
		if i < len(update.Removed) {
			commitment = update.Removed[i].Settled
		} else if commitment, err = settled(c.params.Eligible(c.tip.Head().Height + 1)); err != nil {
			return update, err
		}
		if err := c.extend(orphans, old.Fork+1, timeMs, commitment, &update); err != nil {
			return update, err
		}
	}
	orphans.add(c.pool.items...) // orphans that found no place are the oldest that wait
	c.pool = orphans
	return update, c.fix(&update)
}

// offers says which transactions each new block is first offered.
func (r *Reorg) offers(removed []*protocol.Block) [][]*protocol.Tx {
	forget := make(map[protocol.Hash]bool, len(r.Forget))
	for _, id := range r.Forget {
		forget[id] = true
	}
	type ranked struct {
		tx   *protocol.Tx
		rank [sha256.Size]byte
	}
	var shuffled []ranked
	offers := make([][]*protocol.Tx, r.Depth+r.Growth)
	offers[0] = slices.Clone(r.Inject)
	for i, block := range removed {
		for _, tx := range block.Txs {
			switch {
			case r.Orphans == Drop || forget[tx.ID] || tx.Kind == protocol.KindLastCall:
			case r.Orphans == Remine:
				offers[i] = append(offers[i], tx)
			default: // ranked by hash, which unlike a library's generator is the same in every version
				shuffled = append(shuffled, ranked{tx, sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, r.Seed), tx.ID[:]...))})
			}
		}
	}
	slices.SortFunc(shuffled, func(a, b ranked) int { return bytes.Compare(a.rank[:], b.rank[:]) })
	for _, s := range shuffled {
		i := int(binary.BigEndian.Uint16(s.rank[:])) * len(offers) >> 16
		offers[i] = append(offers[i], s.tx)
	}
	return offers
}
