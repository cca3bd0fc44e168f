// Package chain is the base chain as a deterministic machine: a mempool of waiting
// transactions, the blocks that are cut from it, and reorgs. A base node
// replicates its three commands, Submit, Mine and Reorg, and adds only I/O.
//
// It keeps the bridge twice: at the tip, and at the newest block that no reorg
// can reach. The first is a fork of the second, and holds only the accounts that differ. A reorg
// starts a new fork, so everything that the bridge holds unwinds with its block by construction.
//
// The rules hold no request's ID. So that sending a transaction twice gives its first
// answer again, the chain remembers the blocks that are not yet final, and whoever
// runs it looks older ones up before calling Submit.
package chain

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Settled returns settlement's commitment for a fixed block, and waits if
// settlement is late. It is asked only for the block that the new tip makes
// final, so the heights that it is asked for never fall.
type Settled func(protocol.Height) (protocol.Commitment, error)

// Whole returns the block that a stub stands for. Given a block that is no stub, it returns that.
type Whole func(*protocol.Block) (*protocol.Block, error)

// Chain is the base chain on its current fork. Any number of goroutines may
// read a Chain that nobody is changing.
//
// Between commands, replaying recent onto fixed gives tip, and recent is no longer
// than the deepest reorg. The index covers recent and every other block that is not final.
type Chain struct {
	params  *protocol.Params
	fixed   *bridge.Bridge
	recent  []*protocol.Block // everything above fixed
	whole   Whole             // nil unless some of those may be stubs
	tip     *bridge.Bridge
	paid    *overlay // the tip's nullifiers
	index   recentIndex
	mempool *mempool
}

// Result is the final answer to a transaction on the current fork.
type Result struct {
	ID        protocol.Hash
	Inclusion Inclusion
	Err       error // why it was refused; nil if a block took it
}

// Update is what a command did to the chain.
type Update struct {
	Removed []*protocol.Block // orphaned by a reorg. If it drops their transactions, they may be stubs
	Added   []*protocol.Block
	Fixed   []*protocol.Block // now out of every reorg's reach: to archive and settle
	Results []Result          // for the transactions that left the mempool
}

// New returns a chain of block 0 alone, given settlement's commitment to the genesis.
// The nullifiers must be empty. Only fixed blocks add to them.
func New(genesis *account.Genesis, settled protocol.Commitment, paid bridge.Nullifiers) *Chain {
	c := &Chain{
		params:  &genesis.Params,
		fixed:   bridge.New(genesis, settled, paid),
		mempool: newMempool(&genesis.Params.Space),
	}
	c.rewindTip(paid)
	return c
}

// rewindTip puts the tip back at the fixed block, whose nullifiers are given.
func (c *Chain) rewindTip(fixed bridge.Nullifiers) {
	c.paid = newOverlay(fixed)
	c.tip = c.fixed.Fork(c.paid)
}

// Tip returns the state after the latest block, for reading only.
func (c *Chain) Tip() *bridge.Bridge { return c.tip }

// Fixed returns the header of the newest block that no reorg can reach.
func (c *Chain) Fixed() protocol.Header { return c.fixed.Head() }

// FixedMandate returns the mandate after that block.
func (c *Chain) FixedMandate() protocol.Mandate { return c.fixed.Mandate() }

// FixedOpened returns how many rollup accounts that block and those before it have opened or queued.
func (c *Chain) FixedOpened() int { return c.fixed.OpenedAccounts() }

// FixedUnused reports whether a base account could still use a nonce after that block.
func (c *Chain) FixedUnused(key *protocol.Key, nonce protocol.Nonce) bool {
	return c.fixed.Unused(key, nonce)
}

// FixedBalance returns what a base account held after that block.
func (c *Chain) FixedBalance(key *protocol.Key) protocol.Amount {
	balance, _ := c.fixed.Account(key)
	return balance
}

// Recent returns the blocks above Fixed, oldest first. Later commands do not
// change the slice.
func (c *Chain) Recent() []*protocol.Block { return slices.Clip(c.recent) }

// Abridge takes the Recent blocks back, with stubs in place of any whose transactions the caller keeps elsewhere.
// A stub has its block's header. No command's outcome changes, but Snapshot may no longer be used.
func (c *Chain) Abridge(recent []*protocol.Block, whole Whole) {
	c.recent = recent
	c.whole = whole
}

// unabridged returns some recent blocks with all their transactions.
func (c *Chain) unabridged(blocks []*protocol.Block) ([]*protocol.Block, error) {
	if c.whole == nil {
		return blocks, nil
	}
	var wholes []*protocol.Block
	for _, block := range blocks {
		whole, err := c.whole(block)
		if err != nil {
			return nil, fmt.Errorf("recalling block %d: %w", block.Height, err)
		}
		wholes = append(wholes, whole)
	}
	return wholes, nil
}

// Waiting returns how many transactions are in the mempool.
func (c *Chain) Waiting() int { return c.mempool.ids.Len() }

// NextBlockTxs returns about how many of them the next block would take.
func (c *Chain) NextBlockTxs() (count int) {
	for lane, share := range c.tip.NextShares() {
		count += min(c.mempool.lanes[lane].count, share)
	}
	return count
}

// Forgotten returns the highest block whose requests and payouts the chain no longer remembers.
func (c *Chain) Forgotten() protocol.Height { return c.params.Eligible(c.tip.Head().Height) }

// FindRequest says where a request is, if that is above Forgotten.
func (c *Chain) FindRequest(id protocol.Hash) (Inclusion, bool) {
	return c.index.request(id)
}

// Payout returns the payout of a burn, if it was claimed above Forgotten.
func (c *Chain) Payout(index protocol.BurnIndex) (Payout, bool) {
	return c.index.payout(index)
}

// IsPaid reports whether a burn has been claimed, however long ago.
func (c *Chain) IsPaid(index protocol.BurnIndex) (bool, error) {
	paid := c.paid.Has(index)
	return paid, c.paid.Err()
}

// Find says where a request or claim already is, if that is above Forgotten. It finds
// older appointments too.
func (c *Chain) Find(tx *protocol.Tx) (Inclusion, bool) {
	if tx.Appointment != nil {
		block, found := c.tip.FindAppointment(tx.ID)
		return Inclusion{Height: block}, found
	}
	if tx.Claim == nil {
		return c.FindRequest(tx.ID)
	}
	payout, paid := c.Payout(tx.Claim.Index)
	if !paid || payout.Tag != tx.Claim.Tag || c.tip.CheckProof(tx.Claim) != nil {
		return Inclusion{}, false
	}
	return Inclusion{Height: payout.Height}, true
}

// Warm is called before txs[now] is submitted or prechecked. Every so often it asks for the memory that the next few will need.
func (c *Chain) Warm(txs []*protocol.Tx, now int) {
	for _, tx := range warm.Due(txs, now, 1) {
		c.index.prefetch(tx)
		c.mempool.prefetch(tx)
		c.mempool.lanes[bridge.LaneOf(tx.Kind)].lines.Prefetch(ownerOf(tx))
	}
	c.tip.Warm(now, len(txs), func(i int) *protocol.Tx { return txs[i] })
}

// Precheck returns what Submit would, and whether that would add the transaction to the
// mempool. It changes nothing.
func (c *Chain) Precheck(tx *protocol.Tx) (result Result, waiting, admissible bool) {
	result, waiting, isNew := c.precheck(tx)
	if !isNew {
		return result, waiting, false
	}
	_, result.Err = c.mempool.place(tx, c.tip)
	return result, result.Err == nil, result.Err == nil
}

// precheck answers a transaction unless it is new and the next block could take it.
func (c *Chain) precheck(tx *protocol.Tx) (result Result, waiting, isNew bool) {
	if inclusion, found := c.Find(tx); found {
		return Result{ID: tx.ID, Inclusion: inclusion}, false, false
	}
	if c.mempool.has(tx.ID) { // a block may yet take it, so it must not be refused
		return Result{ID: tx.ID}, true, false
	}
	err := c.tip.Precheck(tx)
	return Result{ID: tx.ID, Err: err}, false, err == nil
}

// Submit offers a transaction whose signature, if it is a request, has been checked. If it is waiting
// now, its Result comes in a later Update, or from the Submit that evicts it. Otherwise
// it is refused, or is already on the chain, and the Result says which.
func (c *Chain) Submit(tx *protocol.Tx) (result Result, waiting bool, evicted []Result) {
	result, waiting, isNew := c.precheck(tx)
	if !isNew {
		return result, waiting, nil
	}
	var until protocol.Height
	if tx.Batch != nil { // it may have overtaken its parent on the way here
		until = c.tip.Head().Height + earlyBlocks
	}
	evicted, err := c.mempool.admit(tx, until, c.tip)
	return Result{ID: tx.ID, Err: err}, err == nil, evicted
}

// Mine makes the next block from the mempool, with at most batchBytes of batches, or with
// all that the rules allow if that is 0. After an error the node must halt.
func (c *Chain) Mine(timeMs uint64, batchBytes int, settled Settled) (Update, error) {
	return c.MineAndAnnounce(timeMs, Policy{BatchBytes: batchBytes}, settled, inTurn, func() {})
}

func inTurn(n int, job func(int)) {
	for i := range n {
		job(i)
	}
}

// Policy is how much less than the rules allow a producer puts in a block. Nothing holds back exits, fallbacks or claims.
type Policy struct {
	BatchBytes int  // the room for batches; 0 is no limit
	Requests   *int // the most transfers, deposits and forced requests, each; nil is no limit
}

// MineAndAnnounce is Mine, and calls announce as soon as the block is the tip. With full lanes
// nearly half the work comes after that, and nobody need wait for it (journal/decisions/073). During the
// call, Fixed is one block behind and Recent one longer, and only those and Tip may be read.
//
// On one core, a block with full lanes leaves too little of its time for the next one's transactions (journal/bugs/N381).
func (c *Chain) MineAndAnnounce(timeMs uint64, policy Policy, settled Settled, run parallel.Runner, announce func()) (Update, error) {
	var update Update
	head := c.tip.Head()
	sequencer := c.tip.Mandate().Sequencer
	commitment, err := c.nextSettlement(settled)
	if err != nil {
		return update, err
	}
	draft := c.tip.Open(head.Fork, timeMs, commitment)
	if policy.BatchBytes > 0 {
		draft.LimitBatches(policy.BatchBytes)
	}
	if policy.Requests != nil {
		draft.LimitRequests(*policy.Requests)
	}
	update.Results = c.mempool.drain(c, draft, run)
	if err := c.extend(draft, &update); err != nil {
		return update, err
	}
	announce()
	update.Results = append(update.Results, c.mempool.expireAll(c.tip.Head().Height)...)
	update.Results = append(update.Results, c.mempool.dismiss(sequencer, c.tip)...)
	// A lane reads only itself and the tip's accounts, and until it is packed the fixed bridge changes neither.
	run(2+len(c.mempool.lanes), func(job int) {
		switch job {
		case 0:
			err = c.fix(&update)
		case 1:
			c.index.remember(DigestOf(update.Added[0]))
			c.index.forgetThrough(c.Forgotten())
		default:
			c.mempool.lanes[job-2].tidy(c.tip)
		}
	})
	if err != nil {
		return update, err
	}
	return update, c.fixed.PackBelow(c.tip, run)
}

// nextSettlement returns the commitment that the block after the tip has to record.
func (c *Chain) nextSettlement(settled Settled) (protocol.Commitment, error) {
	height := c.params.Eligible(c.tip.Head().Height + 1)
	commitment, err := settled(height)
	if err != nil {
		return commitment, fmt.Errorf("waiting for the settlement of block %d: %w", height, err)
	}
	return commitment, nil
}

func (c *Chain) extend(draft *bridge.Draft, update *Update) error {
	block, err := draft.Close()
	c.recent = append(c.recent, block)
	update.Added = append(update.Added, block)
	return err
}

// fix moves the fixed bridge up behind the tip. It needs packing afterwards.
func (c *Chain) fix(update *Update) (err error) {
	deep := max(0, len(c.recent)-int(c.params.Depths.Reorg))
	update.Fixed, err = c.unabridged(c.recent[:deep:deep])
	if err != nil {
		return err
	}
	c.recent = slices.Clone(c.recent[deep:]) // a copy, or the old array would pin megabytes of blocks
	if err := replay(c.fixed, update.Fixed); err != nil {
		return err
	}
	for _, block := range update.Fixed {
		for _, tx := range block.Txs {
			if tx.Claim != nil {
				c.paid.drop(tx.Claim.Index)
			}
		}
	}
	return nil
}

func replay(onto *bridge.Bridge, blocks []*protocol.Block) error {
	for _, block := range blocks {
		if err := onto.Replay(block); err != nil {
			return fmt.Errorf("replaying block %d: %w", block.Height, err)
		}
	}
	return nil
}
