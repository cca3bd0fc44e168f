package settlement

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// pagesPerJob makes a job long enough to be worth handing to another core.
	pagesPerJob = 128
	// The state tree leaves out its leaves, which are half of it: hashing a neighbour again takes no longer than fetching
	// its hash from memory. It leaves out more levels once the lowest has mostLowestNodes (journal/decisions/651).
	leastUnstored   = 1
	mostUnstored    = 3
	mostLowestNodes = 1 << 22
)

// Checkpoint is the rollup after the batches of one base block.
type Checkpoint struct {
	Height protocol.Height
	Batch  protocol.BatchRef // the latest sequencer batch
	State  *rollup.State
}

// Genesis returns the checkpoint of block 0.
func Genesis(genesis *account.Genesis) Checkpoint { return Checkpoint{State: rollup.New(genesis)} }

// Clone returns an independent copy. It is cheap, and counts as a change to c.State.
func (c Checkpoint) Clone() Checkpoint {
	c.State = c.State.Clone()
	return c
}

// WithoutQueue returns the checkpoint less its waiting entries, for writing. Whoever
// reads it has to Enqueue the entries above its clock.
func (c Checkpoint) WithoutQueue() Checkpoint {
	c.State = c.State.WithoutWaiting()
	return c
}

// Write writes the checkpoint.
func (c Checkpoint) Write(w *codec.Writer) {
	w.Uint(uint64(c.Height))
	w.BatchRef(c.Batch)
	c.State.Write(w)
}

// ReadCheckpoint reads what Write wrote.
func ReadCheckpoint(r *codec.Reader, genesis *account.Genesis) Checkpoint {
	return Checkpoint{Height: r.Height(), Batch: r.BatchRef(), State: rollup.Read(r, genesis)}
}

// ReadCheckpointOn is ReadCheckpoint on many cores.
func ReadCheckpointOn(r *codec.Reader, genesis *account.Genesis, run parallel.Runner) Checkpoint {
	return Checkpoint{Height: r.Height(), Batch: r.BatchRef(), State: rollup.ReadOn(r, genesis, run)}
}

// WritePacked is Write in half the room and less time, for a node's own files and its Raft group only.
func (c Checkpoint) WritePacked(w *codec.Writer) {
	w.Uint(uint64(c.Height))
	w.BatchRef(c.Batch)
	c.State.WritePacked(w)
}

// ReadPackedCheckpoint reads what WritePacked wrote.
func ReadPackedCheckpoint(r *codec.Reader, genesis *account.Genesis, run parallel.Runner) Checkpoint {
	return Checkpoint{Height: r.Height(), Batch: r.BatchRef(), State: rollup.ReadPacked(r, genesis, run)}
}

// CheckMandate compares what no header commits to, the heights from which orders and version 5
// run, with the mandate of the checkpoint's block or any later one. That deserves the same trust as the header.
func (c Checkpoint) CheckMandate(mandate protocol.Mandate) error {
	asOfThen := func(from protocol.Height) protocol.Height {
		if from > c.Height+1 {
			return protocol.Never
		}
		return from
	}
	switch {
	case c.State.OrdersFrom() != asOfThen(mandate.OrdersFrom):
		return protocol.BadProof.With("the checkpoint of block %d and the chain differ on when orders began", c.Height)
	case c.State.Version5From() != asOfThen(mandate.Version5From):
		return protocol.BadProof.With("the checkpoint of block %d and the chain differ on when version 5 began", c.Height)
	}
	return nil
}

// CheckBatchClock compares the batch clock, which is in no commitment, with the header of the checkpoint's own block.
// Before version 5 a checkpoint has none.
func (c Checkpoint) CheckBatchClock(own *protocol.Header) error {
	if c.State.Version5From() != protocol.Never && c.State.BatchClock() != own.Inbox.BatchClock {
		return protocol.BadProof.With("the checkpoint of block %d and its header differ on the batch clock", c.Height)
	}
	return nil
}

// Engine carries a checkpoint forward and keeps the state tree over it. It
// has no undo, so it is given only blocks that no reorg can reach. Any number
// of goroutines may ask for proofs while nobody settles, commits or clones.
type Engine struct {
	Checkpoint
	// Run lends cores for hashing. It may be replaced between calls.
	Run parallel.Runner
	// NewBurns is what the latest Settle added to the burn log, of which the state
	// keeps only the root. The caller may keep the slice.
	NewBurns []protocol.Burn
	// OnCommit, unless it is nil, is told which accounts each Commit finds changed, in ascending order.
	OnCommit func(changed []int)

	accounts merkle.Tree
	supplies []protocol.Amount // the money in each page of accounts
	kept     *burnLog          // nil unless KeepBurns was called
}

// NewEngine takes over a checkpoint. The first Commit hashes all of it.
func NewEngine(from Checkpoint, run parallel.Runner) *Engine {
	return &Engine{Checkpoint: from, Run: run, accounts: merkle.Tree{Unstored: leastUnstored}}
}

// Commitment hashes a checkpoint as a new engine would, and keeps next to nothing of the tree. It counts as a change to c.State.
func (c Checkpoint) Commitment(run parallel.Runner) protocol.Commitment {
	const unstored = 7
	return (&Engine{Checkpoint: c, Run: run, accounts: merkle.Tree{Unstored: unstored}}).Commit()
}

// Settle executes the next block and commits to the result.
func (e *Engine) Settle(block *protocol.Block, verify SignatureVerifier, observe Observer) (protocol.Commitment, error) {
	if err := e.Execute(block, verify, observe); err != nil {
		return protocol.Commitment{}, err
	}
	return e.Commit(), nil
}

// Execute is the part of Settle that changes the accounts. Commit must follow.
func (e *Engine) Execute(block *protocol.Block, verify SignatureVerifier, observe Observer) error {
	if block.Height != e.Height+1 {
		return fmt.Errorf("settlement is at height %d and was given block %d", e.Height, block.Height)
	}
	e.NewBurns = nil
	e.State.OnBurn(func(burn protocol.Burn) { e.NewBurns = append(e.NewBurns, burn) })
	ExecuteBlock(e.State, block, verify, observe)
	e.State.OnBurn(nil)
	e.State.Pack(e.Run)
	if e.kept != nil {
		e.kept.add(e.NewBurns, e.Run)
	}
	e.Height = block.Height
	e.Batch = block.Inbox.Batch
	return nil
}

// Commit brings the tree up to date with the state, and returns the roots.
func (e *Engine) Commit() protocol.Commitment {
	state := e.State
	changed := state.TakeChanged()
	if e.OnCommit != nil {
		e.OnCommit(changed)
	}
	supply := e.recount(changed)
	for e.accounts.Unstored < mostUnstored && state.Accounts()>>e.accounts.Unstored > mostLowestNodes {
		e.accounts.DropLevel()
	}
	e.accounts.UpdateInGroups(state.Accounts(), changed, state.HashLeaves, e.Run)
	return protocol.Commitment{
		Height:    e.Height,
		Batch:     e.Batch,
		Clock:     state.Clock(),
		Position:  state.Position(),
		Accounts:  uint64(state.Accounts()),
		StateRoot: e.accounts.Root(state.Accounts()),
		Burns:     state.BurnCount(),
		BurnRoot:  state.BurnRoot(),
		Supply:    supply,
		Burned:    state.Burned(),
	}
}

// recount adds up the real balances. A running total would be cheaper, but would
// share any mistake in the execution that the bridge's P1 check is there to catch.
func (e *Engine) recount(changed []int) protocol.Amount {
	accounts := e.State.Accounts()
	var stale []int
	for _, i := range changed {
		page := i / account.PageSize
		listed := len(stale) > 0 && stale[len(stale)-1] == page
		if page < len(e.supplies) && !listed {
			stale = append(stale, page)
		}
	}
	for len(e.supplies)*account.PageSize < accounts {
		stale = append(stale, len(e.supplies))
		e.supplies = append(e.supplies, 0)
	}
	e.Run.Chunks(len(stale), pagesPerJob, func(from, to int) {
		for _, page := range stale[from:to] {
			e.supplies[page] = e.State.SumOfPage(page)
		}
	})
	var supply protocol.Amount
	for _, sum := range e.supplies {
		supply += sum
	}
	return supply
}

// ProveAccount places an account in the state root of the latest Commit.
func (e *Engine) ProveAccount(key *protocol.Key) (protocol.AccountLeaf, protocol.Proof, error) {
	i, open := e.State.Find(key)
	if !open || int(i) >= e.accounts.Size() {
		return protocol.AccountLeaf{}, protocol.Proof{}, protocol.UnknownAccount.With("%v is not open at height %d", key, e.Height)
	}
	return e.State.Leaf(i), e.accounts.Prove(int(i), e.accounts.Size()), nil
}
