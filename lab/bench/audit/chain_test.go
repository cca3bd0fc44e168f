package audit

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// forgedChain makes blocks that no node would, with headers that agree with them.
type forgedChain struct {
	checker *ChainChecker
	blocks  []*protocol.Block
	broken  []Promise
}

var forgedBurn = protocol.Burn{Amount: 5}

// newForgedChain has a deposit in block 1, which is final 3 blocks later, overdue in block 7 and due in block 9.
func newForgedChain() *forgedChain {
	genesis := &protocol.Genesis{
		Params:   protocol.Params{Deadline: 8, Depths: protocol.Depths{Finality: 3, FallbackLead: 2}},
		Balances: []protocol.Amount{100},
	}
	origin := protocol.Header{Locked: 100, Settled: protocol.Commitment{Supply: 90, Burned: 10}}
	c := &forgedChain{blocks: []*protocol.Block{{Header: origin}}}
	burnsAfter := func(height protocol.Height) []protocol.Burn {
		if height == 0 {
			return nil
		}
		return []protocol.Burn{forgedBurn}
	}
	c.checker = NewChainChecker(genesis, burnsAfter, func(promise Promise, _ string, _ ...any) { c.broken = append(c.broken, promise) })
	deposit := &protocol.Tx{Kind: protocol.KindDeposit, Request: &protocol.Request{Amount: 7}}
	c.mine(1, deposit, func(h *protocol.Header) {
		h.Locked += 7
		h.Queue = h.Queue.Extend(1, deposit.ID)
	})
	return c
}

// mine adds empty blocks, and then one at a height with a transaction.
func (c *forgedChain) mine(height protocol.Height, tx *protocol.Tx, change func(*protocol.Header)) {
	for len(c.blocks) <= int(height) {
		block := &protocol.Block{Header: c.blocks[len(c.blocks)-1].Header}
		block.Height++
		if block.Height == height {
			change(&block.Header)
			if tx != nil {
				block.Txs = []*protocol.Tx{tx}
			}
		}
		c.blocks = append(c.blocks, block)
		c.checker.Add(block)
	}
}

func (c *forgedChain) fallback(height protocol.Height) {
	c.mine(height, protocol.NewFallback(protocol.Hash{}, 1), func(h *protocol.Header) { h.Inbox.Processed = 1 })
}

func (c *forgedChain) emptyBatch(height protocol.Height) {
	c.mine(height, &protocol.Tx{Kind: protocol.KindBatch, Batch: &protocol.Batch{}}, func(*protocol.Header) {})
}

func (c *forgedChain) claim(height protocol.Height, burn protocol.Burn) {
	tx := &protocol.Tx{Kind: protocol.KindClaim, Claim: &protocol.PostedClaim{Burn: burn}}
	c.mine(height, tx, func(h *protocol.Header) { h.Claimed += burn.Amount })
}

func TestChainCheckerAtEachBoundary(t *testing.T) {
	header := func(height protocol.Height, change func(*protocol.Header)) func(*forgedChain) {
		return func(c *forgedChain) { c.mine(height, nil, change) }
	}
	for name, test := range map[string]struct {
		play func(*forgedChain)
		want []Promise
	}{
		"a credit when final":       {play: func(c *forgedChain) { c.fallback(4) }},
		"a credit a block early":    {play: func(c *forgedChain) { c.fallback(3) }, want: []Promise{Deposits}},
		"a credit at the deadline":  {play: func(c *forgedChain) { c.fallback(9) }},
		"no credit at the deadline": {play: header(9, func(*protocol.Header) {}), want: []Promise{Forced}},
		"a batch that may skip":     {play: func(c *forgedChain) { c.emptyBatch(6) }},
		"a batch that may not":      {play: func(c *forgedChain) { c.emptyBatch(7) }, want: []Promise{Forced}},
		"a claim when final":        {play: func(c *forgedChain) { c.claim(4, forgedBurn) }},
		"a claim a block early":     {play: func(c *forgedChain) { c.claim(3, forgedBurn) }, want: []Promise{Exits}},
		"an inflated claim":         {play: func(c *forgedChain) { c.claim(4, protocol.Burn{Amount: 6}) }, want: []Promise{Exits}},
		"a cent too many locked":    {play: header(2, func(h *protocol.Header) { h.Locked++ }), want: []Promise{Solvency}},
		"a minted cent":             {play: header(2, func(h *protocol.Header) { h.Settled.Supply++ }), want: []Promise{Solvency}},
		"an entry that nobody sent": {play: header(2, func(h *protocol.Header) { h.Queue.Length++ }), want: []Promise{Forced}},
		"a second claim": {want: []Promise{Exits}, play: func(c *forgedChain) {
			c.claim(4, forgedBurn)
			c.claim(5, forgedBurn)
		}},
		"a claim mined again after a reorg": {play: func(c *forgedChain) {
			c.claim(4, forgedBurn)
			c.blocks = c.blocks[:4]
			c.checker.Rewind(3)
			c.claim(5, forgedBurn)
		}},
	} {
		c := newForgedChain()
		test.play(c)
		if !slices.Equal(c.broken, test.want) {
			t.Errorf("%s breaks %v, and should break %v", name, c.broken, test.want)
		}
	}
}
