package chain

import (
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Clone returns a chain that is independent of c from now on, given a copy of its
// nullifiers. It counts as a change to c.
func (c *Chain) Clone(paid bridge.Nullifiers) *Chain {
	tipPaid := &overlay{fixed: paid, recent: maps.Clone(c.paid.recent)}
	fixed := c.fixed.Clone(paid)
	clone := &Chain{
		params:  c.params,
		fixed:   fixed,
		recent:  c.Recent(),
		whole:   c.whole,
		tip:     c.tip.CloneFork(fixed, tipPaid),
		paid:    tipPaid,
		index:   c.index.clone(),
		mempool: newMempool(&c.params.Space),
	}
	for _, it := range sortByArrival(c.mempool.items()) {
		clone.mempool.add(clone.mempool.lineOf(it.tx, clone.tip), it)
	}
	return clone
}

// Snapshot captures the chain, all but its nullifiers, and counts as a change to it.
// The function that it returns may be called once, later, from any goroutine. It lets go
// of each block as it writes it, so that a slow disk does not hold 40 more of them in memory.
func (c *Chain) Snapshot() func(*codec.Writer) {
	return c.snapshot((*bridge.Bridge).Write, slices.Clone(c.recent))
}

// SnapshotPacked is Snapshot for a node, which keeps the Recent blocks elsewhere, and gives them back to ReadPacked.
func (c *Chain) SnapshotPacked() func(*codec.Writer) {
	return c.snapshot((*bridge.Bridge).WritePacked, nil)
}

// SnapshotRows is SnapshotPacked in the form of [bridge.Bridge.WriteRows].
func (c *Chain) SnapshotRows() func(*codec.Writer) {
	return c.snapshot((*bridge.Bridge).WriteRows, nil)
}

func (c *Chain) snapshot(writeBridge func(*bridge.Bridge, *codec.Writer), recent []*protocol.Block) func(*codec.Writer) {
	fixed := c.fixed.Clone(nil)
	digests := c.index.digestsThrough(c.Fixed().Height)
	waiting := c.mempool.items()
	return func(w *codec.Writer) {
		writeBridge(fixed, w)
		w.Len(len(digests))
		for i := range digests {
			digests[i].write(w)
			digests[i] = Digest{}
		}
		w.Len(len(recent))
		var encoded []byte // one buffer for all, or a mass exit would make a gigabyte of garbage
		for i, block := range recent {
			recent[i] = nil
			encoded = protocol.AppendTxs(block.Header.Append(encoded[:0]), block.Txs)
			w.Bytes(encoded)
		}
		w.Len(len(waiting))
		for _, it := range sortByArrival(waiting) {
			w.Bytes(it.tx.Encoded)
			w.Uint(uint64(it.expiry))
			w.Uint(uint64(it.until))
		}
	}
}

// Read reads what a Snapshot wrote, given the nullifiers as they were then. The tip is not stored: it is replayed.
func Read(r *codec.Reader, genesis *account.Genesis, paid bridge.Nullifiers) *Chain {
	return readRest(r, genesis, paid, bridge.Read(r, genesis, paid), nil)
}

// ReadPacked reads what SnapshotPacked wrote, given the blocks that it left out.
func ReadPacked(r *codec.Reader, genesis *account.Genesis, paid bridge.Nullifiers, recent []*protocol.Block, run parallel.Runner) *Chain {
	return readRest(r, genesis, paid, bridge.ReadPacked(r, genesis, paid, run), recent)
}

// ReadRows reads what SnapshotRows wrote, given the blocks that it left out, and the rollup's keys after the fixed block.
func ReadRows(r *codec.Reader, genesis *account.Genesis, paid bridge.Nullifiers, recent []*protocol.Block, opened account.Directory) *Chain {
	return readRest(r, genesis, paid, bridge.ReadRows(r, genesis, paid, opened), recent)
}

func readRest(r *codec.Reader, genesis *account.Genesis, paid bridge.Nullifiers, fixed *bridge.Bridge, recent []*protocol.Block) *Chain {
	c := &Chain{recent: slices.Clip(recent), params: &genesis.Params, fixed: fixed, mempool: newMempool(&genesis.Params.Space)}
	for range r.Each {
		c.index.remember(readDigest(r))
	}
	for range r.Each {
		block, err := protocol.DecodeBlock(genesis.Chain, r.Bytes())
		r.Fail(err)
		if r.OK() {
			c.recent = append(c.recent, block)
		}
	}
	if !r.OK() {
		return c
	}
	for _, block := range c.recent {
		c.index.remember(DigestOf(block))
	}
	c.rewindTip(paid)
	r.Fail(replay(c.tip, c.recent))
	for range r.Each {
		it := item{tx: r.Tx(genesis.Chain), expiry: r.Height(), until: r.Height()}
		if r.OK() && c.mempool.has(it.tx.ID) {
			r.Fail(errors.New("a transaction is in the pool twice"))
		}
		if r.OK() {
			c.mempool.add(c.mempool.lineOf(it.tx, c.tip), it)
		}
	}
	return c
}
