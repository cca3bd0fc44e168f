// Package chain is the base chain as a deterministic machine: a pool of waiting
// transactions, the blocks that are cut from it, and reorgs. The ledger
// replicates its three commands, Submit, Mine and Reorg, and adds only I/O.
//
// It keeps the bridge twice: at the tip, and at the newest block that no reorg
// can reach. A reorg clones the second and builds forward, so everything that
// the bridge holds unwinds with its block by construction.
package chain

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Settled returns settlement's commitment for a fixed block, and waits if
// settlement is late. It is asked only for the block that the new tip makes
// final, so the heights that it is asked for never fall.
type Settled func(protocol.Height) (protocol.Commitment, error)

// Chain is the base chain on its current fork. Any number of goroutines may
// read a Chain that nobody is changing.
type Chain struct {
	params *protocol.Params
	fixed  *bridge.Bridge
	recent []*protocol.Block // everything above fixed
	tip    *bridge.Bridge
	pool   *pool
}

// Result is the final answer to a transaction on the current fork.
type Result struct {
	ID        protocol.Hash
	Inclusion bridge.Inclusion
	Err       error // why it was refused; nil if a block took it
}

// Update is what a command did to the chain.
type Update struct {
	Removed []*protocol.Block // orphaned by a reorg
	Added   []*protocol.Block
	Fixed   []*protocol.Block // now out of every reorg's reach: to archive and settle
	Results []Result          // for the transactions that left the pool
}

// New returns a chain of block 0 alone, given settlement's commitment to the genesis.
func New(genesis *account.Genesis, settled protocol.Commitment) *Chain {
	fixed := bridge.New(genesis, settled)
	return &Chain{params: &genesis.Params, fixed: fixed, tip: fixed.Clone(), pool: newPool(&genesis.Params.Space)}
}

// Tip returns the state after the latest block, for reading only.
func (c *Chain) Tip() *bridge.Bridge { return c.tip }

// Fixed returns the header of the newest block that no reorg can reach.
func (c *Chain) Fixed() protocol.Header { return c.fixed.Head() }

// Recent returns the blocks above Fixed, oldest first. Later commands do not
// change the slice.
func (c *Chain) Recent() []*protocol.Block { return slices.Clip(c.recent) }

// Waiting returns how many transactions are in the pool.
func (c *Chain) Waiting() int { return len(c.pool.items) }

// Submit offers a transaction whose signature has been checked. If it is waiting
// now, its Result comes in a later Update. Otherwise it is refused, or is
// already on the chain, and the Result says which.
func (c *Chain) Submit(tx *protocol.Tx) (result Result, waiting bool) {
	if inclusion, found := c.tip.Find(tx); found {
		return Result{ID: tx.ID, Inclusion: inclusion}, false
	}
	if c.pool.ids[tx.ID] { // a block may yet take it, so it must not be refused
		return Result{ID: tx.ID}, true
	}
	err := c.tip.Screen(tx)
	if err == nil {
		err = c.pool.admit(tx, c.tip.Head().Height)
	}
	return Result{ID: tx.ID, Err: err}, err == nil
}

// Mine makes the next block from the pool. After an error the node must halt.
func (c *Chain) Mine(timeMs uint64, settled Settled) (Update, error) {
	var update Update
	head := c.tip.Head()
	commitment, err := settled(c.params.Eligible(head.Height + 1))
	if err != nil {
		return update, err
	}
	draft := c.tip.Open(head.Fork, timeMs, commitment)
	update.Results = c.pool.drain(c.tip, draft)
	if err := c.extend(draft, &update); err != nil {
		return update, err
	}
	return update, c.fix(&update)
}

func (c *Chain) extend(draft *bridge.Draft, update *Update) error {
	block, err := draft.Close()
	c.recent = append(c.recent, block)
	update.Added = append(update.Added, block)
	return err
}

// fix moves the fixed bridge up behind the tip.
func (c *Chain) fix(update *Update) error {
	deep := max(0, len(c.recent)-int(c.params.Depths.Reorg))
	update.Fixed = c.recent[:deep:deep]
	c.recent = slices.Clone(c.recent[deep:]) // a copy, or the old array would pin megabytes of blocks
	return replay(c.fixed, update.Fixed)
}

func replay(onto *bridge.Bridge, blocks []*protocol.Block) error {
	for _, block := range blocks {
		if err := onto.Replay(block); err != nil {
			return err
		}
	}
	return nil
}
