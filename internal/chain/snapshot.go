package chain

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Clone returns a chain that is independent of c from now on. It counts as a
// change to c.
func (c *Chain) Clone() *Chain {
	clone := &Chain{c.params, c.fixed.Clone(), c.Recent(), c.tip.Clone(), newPool(&c.params.Space)}
	clone.pool.add(c.pool.items...)
	return clone
}

// Snapshot captures the chain, and counts as a change to it. The function that
// it returns may be called later, from any goroutine.
func (c *Chain) Snapshot() func(*codec.Writer) {
	fixed, recent, waiting := c.fixed.Clone(), c.Recent(), slices.Clone(c.pool.items)
	return func(w *codec.Writer) {
		fixed.Write(w)
		w.Len(len(recent))
		var encoded []byte // one buffer for all, or a mass exit would make a gigabyte of garbage
		for _, block := range recent {
			encoded = protocol.AppendTxs(block.Header.Append(encoded[:0]), block.Txs)
			w.Bytes(encoded)
		}
		w.Len(len(waiting))
		for _, it := range waiting {
			w.Bytes(it.tx.Encoded)
			w.Uint(uint64(it.until))
		}
	}
}

// Read reads what a Snapshot wrote. The tip is not stored: it is replayed.
func Read(r *codec.Reader, genesis *account.Genesis) *Chain {
	c := &Chain{params: &genesis.Params, fixed: bridge.Read(r, genesis), pool: newPool(&genesis.Params.Space)}
	for range r.Each {
		block, err := protocol.DecodeBlock(genesis.Chain, r.Bytes())
		r.Fail(err)
		c.recent = append(c.recent, block)
	}
	for range r.Each {
		if it := (item{r.Tx(genesis.Chain), r.Height()}); r.OK() {
			c.pool.add(it)
		}
	}
	if r.OK() {
		c.tip = c.fixed.Clone()
		r.Fail(replay(c.tip, c.recent))
	}
	return c
}
