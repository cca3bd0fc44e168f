package lockout

import (
	"cmp"
	"context"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// unstoredLevels makes the tree take 4 bytes a burn, and a proof some 50 hashes.
	unstoredLevels = 4
	// claimsPerPage keeps these large transactions from taking all of a node's room for uploads.
	claimsPerPage = 192
	// burnsPerPage is the unit in which old burns are let go.
	burnsPerPage = 1 << 10
	// burnsPerRead is what a node gives in one answer.
	burnsPerRead = 3 << 10
	// replayBlocks covers the claims that a reorg drops, and those in the pool then.
	replayBlocks = int(protocol.MaxReorgDepth) + poolBlocks
)

// claimer follows the final burn log, and makes a claim for every burn that is not a victim's.
type claimer struct {
	w *world

	mu   sync.RWMutex
	tree merkle.Tree
	// pages holds the log. Those that no claim can need again are nil.
	pages [][]protocol.Burn
	size  int

	cursors sync.Mutex
	// Each is the first burn of its class that has had no claim yet.
	nextExit, nextOther int
	// holdExits keeps the claims of exits back, for the moment when they do most harm.
	holdExits bool
	fork      uint64
}

// floodClaims starts claiming, at up to perBlock for each block.
func (w *world) floodClaims(ctx context.Context, perBlock int, holdExits bool) *claimer {
	c := &claimer{w: w, tree: merkle.Tree{Unstored: unstoredLevels}, holdExits: holdExits}
	w.background.Go(func() { c.follow(ctx) })
	claims := &flood{name: Claims.String(), perBlock: perBlock, burst: poolBlocks * perBlock, persistent: true, page: c.page}
	claims.pageSize = claimsPerPage
	w.launch(ctx, claims, w.takeAddresses(3))
	return c
}

func (c *claimer) releaseExits() {
	c.cursors.Lock()
	defer c.cursors.Unlock()
	c.holdExits = false
}

func (c *claimer) follow(ctx context.Context) {
	w := c.w
	bases := w.clientsAt(observerAddresses(2))
	for {
		tip := w.headers.await(ctx, func(tip *protocol.Header) bool { return int(tip.Settled.Burns) > c.size })
		fresh, err := readBurns(ctx, bases, c.size, int(tip.Settled.Burns))
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			w.check("reading the burn log", err)
			return
		}
		if root := c.extend(fresh); root != tip.Settled.BurnRoot {
			w.fail("the burn log that a base node serves does not have the root in header %d", tip.Height)
		}
	}
}

// readBurns reads a stretch of the log from all its addresses at once. One at a time, under
// a flood, a block's burns take longer than a block to read, and their claims cannot fill the lane.
func readBurns(ctx context.Context, bases *clients, from, to int) ([]protocol.Burn, error) {
	burns := make([]protocol.Burn, max(0, to-from))
	errs := make([]error, (len(burns)+burnsPerRead-1)/burnsPerRead)
	parallel.Workers(len(bases.all)).Chunks(len(burns), burnsPerRead, func(next, end int) {
		err := &errs[next/burnsPerRead]
		for next < end && *err == nil {
			var page []protocol.Burn
			page, *err = bases.next().BurnLog(ctx, protocol.BurnIndex(from+next), end-next)
			next += copy(burns[next:end], page)
		}
	})
	return burns, cmp.Or(errs...)
}

func (c *claimer) burn(index int) *protocol.Burn {
	return &c.pages[index/burnsPerPage][index%burnsPerPage]
}

// extend appends burns, and returns the new root.
func (c *claimer) extend(burns []protocol.Burn) protocol.Hash {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, burn := range burns {
		if c.size%burnsPerPage == 0 {
			c.pages = append(c.pages, make([]protocol.Burn, burnsPerPage))
		}
		*c.burn(c.size) = burn
		c.size++
	}
	c.tree.Update(c.size, nil, func(index int) protocol.Hash { return c.burn(index).Hash() }, c.w.cores)

	c.cursors.Lock()
	defer c.cursors.Unlock()
	needed := max(0, min(c.nextExit, c.nextOther-c.replayLength()))
	clear(c.pages[:needed/burnsPerPage])
	return c.tree.Root(c.size)
}

// replayLength is how far back the claims start again after a reorg.
func (c *claimer) replayLength() int { return replayBlocks * int(c.w.params.Space.Claims) }

func (c *claimer) page(_, count int) [][]byte {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var txs [][]byte
	for _, index := range c.choose(count) {
		claim := protocol.Claim{Burn: *c.burn(index), Proof: c.tree.Prove(index, c.size)}
		txs = append(txs, claim.Encode(c.w.chain))
	}
	return txs
}

// choose returns the next burns to claim: those of exits first, as a block would.
func (c *claimer) choose(count int) (indexes []int) {
	c.cursors.Lock()
	defer c.cursors.Unlock()
	if fork := c.w.headers.tip().Fork; fork != c.fork {
		c.fork = fork
		c.nextOther = max(0, c.nextOther-c.replayLength())
	}
	for ; c.nextExit < c.size && len(indexes) < count; c.nextExit++ {
		burn := c.burn(c.nextExit)
		if _, victim := c.w.record.victims[burn.Recipient]; victim || !burn.Exit {
			continue
		}
		if c.holdExits {
			break
		}
		indexes = append(indexes, c.nextExit)
	}
	for ; c.nextOther < c.size && len(indexes) < count; c.nextOther++ {
		if !c.burn(c.nextOther).Exit {
			indexes = append(indexes, c.nextOther)
		}
	}
	return indexes
}
