// Package wallettest is a whole network in memory, for tests of wallets: the real rules, a small operator, a follower,
// and devices whose links and disks fail. Blocks come with the clock, so a test runs in a bubble.
package wallettest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// What each named account starts with, on each layer.
const Start protocol.Amount = 100_00

// Conduct is how the operator behaves.
type Conduct string

const (
	Honest Conduct = "honest"
	Dead   Conduct = "dead"   // it neither answers nor posts
	Denies Conduct = "denies" // it says that each tap is declined, and charges it
	Boasts Conduct = "boasts" // it confirms each tap, and forgets it
)

// Run is a request that has run on the rollup, or a transfer or deposit that a block holds.
type Run struct {
	rollup.Receipt
	ID     protocol.Hash
	Height protocol.Height
}

// World is the chain and its operator.
type World struct {
	Params   protocol.Params
	ID       protocol.Hash
	Operator Conduct

	t         testing.TB
	mu        sync.Mutex
	chain     *basetest.Chain
	sequencer protocol.Signer
	nextBlock time.Time
	fixedRuns []Run
	fixedTxs  map[protocol.Hash]chain.Inclusion
	everHeld  map[protocol.Hash]bool // by a block of any fork
	view      *view
	held      []tap // what the operator has taken, and no fixed block has
}

type tap struct {
	id       protocol.Hash
	op       protocol.Op
	position *protocol.Position // if it was confirmed
}

// view is the rollup at the tip.
type view struct {
	state *rollup.State
	runs  []Run
}

// New starts a chain on which an account keeps as few gaps as the rules allow.
func New(t testing.TB) *World {
	w := &World{t: t, Operator: Honest, sequencer: protocol.NewSigner([32]byte{1}), everHeld: map[protocol.Hash]bool{}, fixedTxs: map[protocol.Hash]chain.Inclusion{}}
	genesis := devkeys.Genesis(Start, Start)
	genesis.Owner = protocol.NewSigner([32]byte{2}).Key()
	params := &genesis.Params
	params.Sequencer = w.sequencer.Key()
	params.BlockTime = protocol.DefaultBlockTime
	params.Deadline = protocol.MinDeadline
	params.Space = protocol.DefaultSpace
	params.Depths = protocol.StandardDepths
	params.Fees.GapBond = 100 * Start
	genesis.StartOnVersion5(Start)
	genesis.Seal()
	indexed, err := account.IndexGenesis(genesis)
	w.must(err)
	w.Params = *params
	w.ID = indexed.Chain
	w.chain = basetest.NewChain(indexed, parallel.Workers(1))
	w.chain.Observe = func(_ *protocol.Tx, receipt rollup.Receipt) {
		w.fixedRuns = append(w.fixedRuns, w.runOf(receipt, protocol.Height(len(w.chain.Fixed))))
	}
	w.nextBlock = time.Now().Add(params.BlockTime)
	return w
}

func (w *World) must(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Fatal(err)
	}
}

func (w *World) runOf(receipt rollup.Receipt, height protocol.Height) Run {
	return Run{Receipt: receipt, ID: receipt.Request.ID(w.ID), Height: height}
}

// enter makes the blocks that are due, and holds the world until its result is called.
func (w *World) enter() (leave func()) {
	w.mu.Lock()
	for ; !w.nextBlock.After(time.Now()); w.nextBlock = w.nextBlock.Add(w.Params.BlockTime) {
		w.mine()
	}
	return w.mu.Unlock
}

// Wait lets some blocks pass.
func (w *World) Wait(blocks protocol.Height) {
	time.Sleep(time.Duration(blocks) * w.Params.BlockTime)
	w.enter()()
}

// Tip returns the latest header.
func (w *World) Tip() protocol.Header {
	defer w.enter()()
	return w.chain.Tip()
}

// Reorg replaces as many blocks as there are, up to its depth.
func (w *World) Reorg(order chain.Reorg) {
	defer w.enter()()
	order.Depth = min(order.Depth, protocol.Height(len(w.chain.Rules.Recent())))
	if order.Depth > 0 {
		w.take(w.chain.Reorg(order))
	}
}

// LoseDisks has the operator forget what it has not posted.
func (w *World) LoseDisks() {
	defer w.enter()()
	w.held = nil
}

func (w *World) mine() []chain.Result {
	if w.Operator != Dead {
		tip := w.chain.Tip()
		eligible := w.chain.Block(w.Params.Eligible(tip.Height + 1)).Header
		builder := protocol.NewBatchBuilder(0)
		builder.Add(new(protocol.Advance(eligible.Height)))
		for _, unposted := range w.unposted() {
			builder.Add(&unposted.op)
			w.everHeld[unposted.id] = true
		}
		batch, err := protocol.DecodeTx(w.ID, builder.Seal(w.ID, w.sequencer, tip.Inbox.Batch, eligible.Queue).Encoded)
		w.must(err)
		w.chain.Rules.Submit(batch)
	}
	return w.take(w.chain.Mine(0))
}

func (w *World) take(update chain.Update, err error) []chain.Result {
	w.must(err)
	w.view = nil
	for _, block := range update.Added {
		for _, tx := range block.Txs {
			w.everHeld[tx.ID] = true
		}
	}
	for _, block := range update.Fixed {
		for _, tx := range block.Txs {
			if at, found := w.chain.Rules.FindRequest(tx.ID); found {
				w.fixedTxs[tx.ID] = at
			}
		}
	}
	w.held = slices.DeleteFunc(w.held, func(held tap) bool { return hasRun(w.fixedRuns, held.id) })
	return update.Results
}

// HasHeld reports whether a block of any fork has had a request.
func (w *World) HasHeld(id protocol.Hash) bool {
	defer w.enter()()
	return w.everHeld[id]
}

func hasRun(runs []Run, id protocol.Hash) bool {
	return slices.ContainsFunc(runs, func(run Run) bool { return run.ID == id })
}

func (w *World) unposted() []tap {
	if len(w.held) == 0 {
		return nil
	}
	posted := w.atTip().runs
	return slices.DeleteFunc(slices.Clone(w.held), func(held tap) bool { return hasRun(posted, held.id) })
}

func (w *World) atTip() *view {
	if w.view == nil {
		v := &view{state: w.chain.Engine.State.Clone(), runs: slices.Clone(w.fixedRuns)}
		v.state.OnBurn(nil)
		noneForged := func(_ *rollup.State, tx *protocol.Tx) []bool { return nil }
		for _, block := range w.chain.Rules.Recent() {
			settlement.ExecuteBlock(v.state, block, noneForged, func(_ *protocol.Tx, receipt rollup.Receipt) {
				v.runs = append(v.runs, w.runOf(receipt, block.Height))
			})
		}
		w.view = v
	}
	return w.view
}

// Runs returns all that has run on this fork, and then its transfers and deposits.
func (w *World) Runs() []Run {
	defer w.enter()()
	runs := slices.DeleteFunc(slices.Clone(w.atTip().runs), func(run Run) bool { return !run.Request.Kind.OnRollup() })
	for _, block := range slices.Concat(w.chain.Fixed, w.chain.Rules.Recent()) {
		for _, tx := range block.Txs {
			if tx.Request != nil && !tx.Request.Kind.OnRollup() {
				runs = append(runs, w.runOf(rollup.Receipt{Request: *tx.Request}, block.Height))
			}
		}
	}
	return runs
}

// confirmed returns the rollup as the operator has it.
func (w *World) confirmed() *rollup.State {
	state := w.atTip().state.Clone()
	for _, unposted := range w.unposted() {
		state.Run(&unposted.op)
	}
	return state
}

// judge is the operator's verdict on a tap.
func (w *World) judge(encoded []byte) (protocol.Position, error) {
	request, err := protocol.DecodeRequest(w.ID, encoded)
	w.must(err)
	id := request.ID(w.ID)
	if w.Operator == Boasts {
		return 0, nil
	}
	if position, found := w.confirmation(id); found {
		return position, nil
	}
	state := w.confirmed()
	op, receipt := state.Preview(&request, 0)
	switch {
	case receipt.Failure == "" && w.Operator == Denies:
		w.held = append(w.held, tap{id: id, op: op})
		return 0, protocol.InsufficientFunds
	case receipt.Failure == "":
		if request.Kind == protocol.KindPay {
			op.Mode = protocol.Covered
		}
		w.held = append(w.held, tap{id: id, op: op, position: new(state.Position())})
		return state.Position(), nil
	case receipt.UsedTry:
		op.Void(receipt.Failure, request.To)
		w.held = append(w.held, tap{id: id, op: op})
	}
	return 0, receipt.Failure
}

func (w *World) confirmation(id protocol.Hash) (protocol.Position, bool) {
	for _, run := range w.atTip().runs {
		if run.ID == id && run.PayeePaid() {
			return run.Position, true
		}
	}
	for _, unposted := range w.unposted() {
		if unposted.id == id && unposted.position != nil {
			return *unposted.position, true
		}
	}
	return 0, false
}
