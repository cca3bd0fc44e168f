package audit

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Auditor follows the base chain from block 0. It is safe for concurrent use.
type Auditor struct {
	mu         sync.Mutex
	history    *History
	params     *protocol.Params
	violations violations

	seen      []Block           // every block, on any fork
	fork      []level           // the current fork, by height
	unfixed   []*protocol.Block // the blocks above the engine's height
	chain     *ChainChecker
	reorgs    bool // some block came after a reorg
	overtaken bool
	// finalBurns is the most that any header has settled. In the middle of a reorg the tip has fewer.
	finalBurns protocol.BurnIndex

	engine      *settlement.Engine
	commitments []protocol.Commitment // the engine's, by height
	model       *model
	queue       []protocol.Entry // in executed blocks, and not yet processed
	credits     []credit
	posted      Posted
}

// Block is a header, as the auditor came to see it.
type Block struct {
	protocol.Header
	SeenUs    int64 // Unix time
	Canonical bool
}

// level is one block of the current fork.
type level struct {
	seen int // the block's place in Auditor.seen
	hash protocol.Hash
	busy protocol.Height // the last block that moved money or asked to
}

// credit is where the deposits of one block begin in the order of execution.
type credit struct {
	position protocol.Position
	height   protocol.Height
}

// Posted totals the executed sequencer batches that carry requests.
type Posted struct{ Bytes, Requests int }

// New returns an auditor that awaits block 0.
func New(history *History, run parallel.Runner) *Auditor {
	engine := settlement.NewEngine(settlement.Genesis(history.Genesis), run).KeepBurns() // for the proofs that no follower gives
	a := &Auditor{
		history:     history,
		params:      &history.Genesis.Params,
		engine:      engine,
		commitments: []protocol.Commitment{engine.Commit()},
		model:       newModel(history.Genesis, history.Opened),
	}
	a.chain = NewChainChecker(history.Genesis.Genesis, a.burnsAfter, a.violations.add)
	return a
}

// Violate records a broken promise that the caller found.
func (a *Auditor) Violate(promise Promise, format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.violations.add(promise, format, args...)
}

// Violations returns what has been found so far. Each starts with its promise.
func (a *Auditor) Violations() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.violations.list()
}

// Status is how far the chain has got.
type Status struct {
	Tip  protocol.Header
	Busy protocol.Height // the last block that moved money or asked to
	// Overtaken says that a fallback landed on some fork, so
	// that the sequencer had cause to run its confirmed payments again.
	Overtaken bool
}

// AtRest reports whether everything on the chain has been processed and is final.
func (s *Status) AtRest() bool {
	return s.Tip.Inbox.Processed == s.Tip.Queue.Length && (s.Busy == 0 || s.Tip.Height >= s.Busy+protocol.FinalityDepth)
}

// Status describes the current fork.
func (a *Auditor) Status() Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.fork) == 0 {
		return Status{}
	}
	return Status{Tip: a.tip(), Busy: a.fork[len(a.fork)-1].busy, Overtaken: a.overtaken}
}

func (a *Auditor) tip() protocol.Header { return a.seen[a.fork[len(a.fork)-1].seen].Header }

// Inspect calls look while the history's outcomes stand still, with the tip that they go with.
func (a *Auditor) Inspect(look func(tip *protocol.Header)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var tip protocol.Header
	if len(a.fork) > 0 {
		tip = a.tip()
	}
	look(&tip)
}

// Blocks returns every block seen, in that order.
func (a *Auditor) Blocks() []Block {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.seen)
}

// Posted says how much data the sequencer posted for its payments.
func (a *Auditor) Posted() Posted {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.posted
}

// Prove makes the claims of burn rows, or of claim rows, from the auditor's own replay, against
// the newest burn root of any header. Their burns must be final.
func (a *Auditor) Prove(rows []int) []protocol.Claim {
	a.mu.Lock()
	defer a.mu.Unlock()
	claims := make([]protocol.Claim, len(rows))
	for i, row := range rows {
		burn := protocol.BurnIndex(a.history.Outcomes[a.history.Original(row)].Burn)
		claims[i], _ = a.engine.ProveBurn(burn, a.finalBurns) // only a false header gives a bad size, and that has been reported
	}
	return claims
}

// CheckRoot compares the state root that a node computed with the auditor's (P6).
func (a *Auditor) CheckRoot(node string, height protocol.Height, root string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if height > a.engine.Height {
		a.violations.add(Finality, "%s calls block %d final, which a reorg could still take", node, height)
	} else if want := a.commitments[height].StateRoot.String(); root != want {
		a.violations.add(Replay, "%s has state root %s at height %d, and a replay gives %s", node, root, height, want)
	}
}

// CheckInclusion reports whether a row is in the block that a base node named.
// That block must have been beyond every reorg before the node was asked.
func (a *Auditor) CheckInclusion(row int, height protocol.Height) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if protocol.Height(a.history.Outcomes[row].Height) == height {
		return true
	}
	promise := Faults
	kind := a.history.Rows[row].Kind
	if kind == workload.Claim {
		promise = Exits
	}
	a.violations.add(promise, "the base chain says that the %v in row %d is in block %d, which does not hold it", kind, row, height)
	return false
}

// findBaseRow returns the row that sent a base transaction, if one did.
func (a *Auditor) findBaseRow(tx *protocol.Tx) (row int, found bool) {
	h := a.history
	switch {
	case tx.Kind.Queued():
		return h.find(a.model.slot(&tx.Request.From), tx.Request)
	case tx.Claim != nil && tx.Claim.Tag-1 < uint64(len(h.Rows)):
		row = int(tx.Claim.Tag - 1)
		burn := &h.Outcomes[h.Original(row)]
		return row, h.Rows[row].Kind == workload.Claim && burn.Effect == Applied && protocol.BurnIndex(burn.Burn) == tx.Claim.Index
	}
	return 0, false
}
