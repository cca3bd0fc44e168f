package audit

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// ChainChecker checks the promises that blocks alone can show: that the bridge's sums
// balance (P1), that no entry is processed too early (P2) or too late (P3), and that a claim
// pays a final burn once (P5). It needs no workload and executes nothing, so the benchmark, the
// hostile drill and the simulation all use it (journal/decisions/094).
//
// It does its own arithmetic on heights, so that a mistake in the rules' is not repeated here.
type ChainChecker struct {
	params     *protocol.Params
	burnsAfter func(protocol.Height) []protocol.Burn
	violate    func(promise Promise, format string, args ...any)

	fork []totals                        // by height
	paid map[protocol.BurnIndex]struct{} // the union of the fork's claims
}

// totals is the checker's own account of a fork, up to one block.
type totals struct {
	locked, claimed protocol.Amount
	queue           protocol.QueueMark
	clock           protocol.Height      // the entries of the blocks up to this one are processed
	claims          []protocol.BurnIndex // of this block alone
}

// NewChainChecker returns a checker that has seen only the genesis. It calls violate for each
// broken promise. burnsAfter gives the burn log after a final block, by the caller's own execution.
func NewChainChecker(
	genesis *protocol.Genesis,
	burnsAfter func(protocol.Height) []protocol.Burn,
	violate func(promise Promise, format string, args ...any),
) *ChainChecker {
	return &ChainChecker{
		params:     &genesis.Params,
		burnsAfter: burnsAfter,
		violate:    violate,
		fork:       []totals{{locked: genesis.Locked()}},
		paid:       map[protocol.BurnIndex]struct{}{},
	}
}

// Add checks the block that follows those added so far. Block 0 may be left out.
func (c *ChainChecker) Add(block *protocol.Block) {
	if block.Height > 0 {
		next := c.fork[block.Height-1]
		next.claims = nil
		c.fork = append(c.fork, next)
	}
	for _, tx := range block.Txs {
		c.addTx(block.Height, tx)
	}
	c.checkHeader(&block.Header)
}

// Rewind forgets the blocks above a height, so that their burns may be paid again.
func (c *ChainChecker) Rewind(to protocol.Height) {
	for len(c.fork) > int(to)+1 {
		last := len(c.fork) - 1
		for _, burn := range c.fork[last].claims {
			delete(c.paid, burn)
		}
		c.fork = c.fork[:last]
	}
}

// Queued returns how many entries had joined the queue by the end of a block.
func (c *ChainChecker) Queued(height protocol.Height) protocol.QueueIndex {
	return c.fork[height].queue.Length
}

// Processed returns how many entries the batches had reached by the end of a block.
func (c *ChainChecker) Processed(height protocol.Height) protocol.QueueIndex {
	return c.Queued(c.fork[height].clock)
}

// Paid reports whether the current fork has paid a burn.
func (c *ChainChecker) Paid(burn protocol.BurnIndex) bool {
	_, paid := c.paid[burn]
	return paid
}

func (c *ChainChecker) addTx(height protocol.Height, tx *protocol.Tx) {
	now := &c.fork[height]
	switch {
	case tx.Kind.Queued():
		now.queue = now.queue.Extend(height, tx.ID)
		if tx.Kind == protocol.KindDeposit {
			now.locked += tx.Request.Amount
		}
	case tx.Claim != nil:
		c.checkClaim(height, tx.Claim)
		c.paid[tx.Claim.Index] = struct{}{}
		now.claims = append(now.claims, tx.Claim.Index)
		now.claimed += tx.Claim.Burn.Amount
	case tx.IsFallback():
		c.advance(height, tx.Clock)
	case tx.Batch != nil:
		c.advance(height, tx.Batch.Shape.ClosingClock)
		overdue := height.Minus(c.params.Deadline - c.params.Depths.FallbackLead)
		if c.Queued(overdue) > c.Processed(height) {
			c.violate(Forced, "block %d took a sequencer batch that skips an overdue entry", height)
		}
	}
}

func (c *ChainChecker) advance(height, clock protocol.Height) {
	depth := c.params.Depths.Finality
	if clock > height.Minus(depth) {
		c.violate(Deposits, "a batch in block %d processes the queue up to block %d, which is not %d deep", height, clock, depth)
	}
	c.fork[height].clock = max(c.fork[height].clock, min(clock, height))
}

func (c *ChainChecker) checkClaim(height protocol.Height, claim *protocol.PostedClaim) {
	final := c.burnsAfter(height.Minus(c.params.Depths.Finality))
	if claim.Index >= protocol.BurnIndex(len(final)) || final[claim.Index] != claim.Burn {
		c.violate(Exits, "block %d pays %d cents for burn %d, and no such burn is final", height, claim.Burn.Amount, claim.Index)
	}
	if c.Paid(claim.Index) {
		c.violate(Exits, "block %d pays burn %d a second time", height, claim.Index)
	}
}

// checkHeader holds what a block says against the checker's own totals.
func (c *ChainChecker) checkHeader(h *protocol.Header) {
	now := &c.fork[h.Height]
	if h.Locked != now.locked || h.Claimed != now.claimed {
		c.violate(Solvency, "block %d says %d locked and %d claimed; its deposits and claims come to %d and %d",
			h.Height, h.Locked, h.Claimed, now.locked, now.claimed)
	}

	settled := &h.Settled
	credited := c.fork[min(settled.Clock, h.Height)].locked
	held, fits := settled.Supply.Plus(settled.Burned)
	if !fits || held != credited || h.Claimed > settled.Burned {
		c.violate(Solvency, "in block %d balances are %d, burns %d and claims %d, against %d locked and credited",
			h.Height, settled.Supply, settled.Burned, h.Claimed, credited)
	}

	processed := c.Processed(h.Height)
	if h.Queue != now.queue || h.Inbox.Processed != processed {
		c.violate(Forced, "the queue in the header of block %d is not the one that the transactions make", h.Height)
	}
	if c.Queued(h.Height.Minus(c.params.Deadline)) > processed {
		c.violate(Forced, "queue entry %d is past its deadline, and unprocessed in block %d", processed, h.Height)
	}
}
