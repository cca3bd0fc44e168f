// Package scenario runs the pure packages together, for tests. A World is a base
// chain with settlement beside it, and audits every block that it makes against
// package oracle and against promises P1 to P5, P10 and P12. Three kinds of test drive it: the
// scripts that README.md describes, random walks, and an exhaustive search.
package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// World is one history of a chain. A World and its clones belong to one goroutine.
type World struct {
	Genesis *account.Genesis
	Chain   *chain.Chain
	Paid    *bridge.Bits // the nullifiers of its fixed blocks
	Fork    []*Frame     // by height

	executed []protocol.Entry         // the longest run of the queue that any fork processed
	verdicts map[protocol.Hash][]bool // by batch, across forks and clones, as a SignatureVerifier allows
}

// Frame is a block, and everything as it was after that block. It never changes.
type Frame struct {
	Block      *protocol.Block
	Engine     *settlement.Engine
	Commitment protocol.Commitment
	Receipts   []Receipt
	Model      *oracle.Ledger
}

// Receipt is a receipt, with the batch that produced it.
type Receipt struct {
	rollup.Receipt
	Batch *protocol.Tx
}

// NewWorld starts at block 0.
func NewWorld(genesis *account.Genesis) *World {
	engine := settlement.NewEngine(settlement.Genesis(genesis), parallel.Serial).KeepBurns()
	start := &Frame{
		Engine:     engine,
		Commitment: engine.Commit(),
		Model:      oracle.NewLedger(genesis.Genesis, genesis.Chain),
	}
	paid := &bridge.Bits{}
	base := chain.New(genesis, start.Commitment, paid)
	start.Block = &protocol.Block{Header: base.Tip().Head()}
	return &World{
		Genesis:  genesis,
		Chain:    base,
		Paid:     paid,
		Fork:     []*Frame{start},
		verdicts: map[protocol.Hash][]bool{},
	}
}

// Clone returns a world whose future is its own.
func (w *World) Clone() *World {
	clone := *w
	clone.Paid = w.Paid.Clone()
	clone.Chain = w.Chain.Clone(clone.Paid)
	clone.Fork = slices.Clip(w.Fork)
	return &clone
}

// Bridge returns a copy of the bridge at the tip, to try things on.
func (w *World) Bridge() *bridge.Bridge {
	paid := w.Paid.Clone()
	for _, block := range w.Chain.Recent() {
		for _, claim := range chain.DigestOf(block).Claims {
			paid.Add(claim.Burn)
		}
	}
	return w.Chain.Tip().Clone(paid)
}

// Tip returns the latest frame.
func (w *World) Tip() *Frame { return w.Fork[len(w.Fork)-1] }

// Height returns the height of the tip.
func (w *World) Height() protocol.Height { return w.Tip().Block.Height }

// Mine makes a block. An error means that a promise or a rule is broken.
func (w *World) Mine() (chain.Update, error) { return w.follow(w.Chain.Mine(0, 0, w.settled)) }

// Reorg replaces blocks. Any error but protocol.BadReorg is as bad as Mine's.
func (w *World) Reorg(r *chain.Reorg) (chain.Update, error) {
	return w.follow(w.Chain.Reorg(r, 0, w.settled))
}

func (w *World) settled(height protocol.Height) (protocol.Commitment, error) {
	if height > w.Chain.Fixed().Height {
		return protocol.Commitment{}, fmt.Errorf("P4: block %d is to be settled, but a reorg can still reach it", height)
	}
	return w.Fork[height].Commitment, nil
}

func (w *World) follow(update chain.Update, err error) (chain.Update, error) {
	if err != nil {
		return update, err
	}
	old := w.Fork
	w.Fork = slices.Clip(old[:len(old)-len(update.Removed)])
	for _, block := range update.Added {
		if err := w.extend(block); err != nil {
			return update, fmt.Errorf("block %d: %w", block.Height, err)
		}
	}
	return update, cmp.Or(w.auditTip(old), w.auditRefusals(&update))
}

func (w *World) extend(block *protocol.Block) (err error) {
	parent := w.Tip()
	frame := &Frame{
		Block:  block,
		Engine: settlement.NewEngine(parent.Engine.Clone(), parallel.Serial).KeepBurns(parent.Engine.Burns()...),
		Model:  parent.Model.Next(),
	}
	frame.Commitment, err = frame.Engine.Settle(block, w.verifySignatures, func(batch *protocol.Tx, receipt rollup.Receipt) {
		frame.Receipts = append(frame.Receipts, Receipt{receipt, batch})
	})
	if err != nil {
		return err
	}
	w.Fork = append(w.Fork, frame)
	if err := w.auditPromises(); err != nil {
		return err
	}
	return auditRules(parent, frame)
}

func (w *World) verifySignatures(state *rollup.State, batch *protocol.Tx) []bool {
	if _, known := w.verdicts[batch.ID]; !known {
		w.verdicts[batch.ID] = settlement.CheckSignatures(parallel.Serial)(state, batch)
	}
	return w.verdicts[batch.ID]
}

// Queue returns the entries on the current fork.
func (w *World) Queue() []protocol.Entry {
	var queue []protocol.Entry
	for _, frame := range w.Fork {
		queue = append(queue, frame.Block.Entries()...)
	}
	return queue
}

// Mark returns the mark of the queue up to clock.
func (w *World) Mark(clock protocol.Height) protocol.QueueMark {
	return w.Fork[min(clock, w.Height())].Block.Queue
}

// Op turns a request into an operation. A key gets the index that it has or
// that a queued deposit will give it, or else the first index that nobody has.
func (w *World) Op(r *protocol.Request) protocol.Op {
	keys := w.Genesis.RollupDirectory()
	for _, entry := range w.Queue() {
		if entry.Request.Kind == protocol.KindDeposit {
			keys.Add(&entry.Request.To)
		}
	}
	op := r.Op()
	op.From = keys.Add(&r.From)
	if r.Kind == protocol.KindPay {
		op.To = keys.Add(&r.To)
	}
	return op
}

// Batch returns a batch that the operator has signed.
func (w *World) Batch(parent protocol.BatchRef, queue protocol.QueueMark, ops ...protocol.Op) *protocol.Tx {
	return w.BatchBy(Operator, parent, queue, ops...)
}

// BatchBy is Batch for any signer.
func (w *World) BatchBy(signer protocol.Signer, parent protocol.BatchRef, queue protocol.QueueMark, ops ...protocol.Op) *protocol.Tx {
	builder := protocol.NewBatchBuilder(0)
	for i := range ops {
		builder.Add(&ops[i])
	}
	return builder.Seal(w.Genesis.Chain, signer, parent, queue)
}

// Claim returns the claim of a posted burn, against the log of the given size.
func (w *World) Claim(index, size protocol.BurnIndex, tag uint64) *protocol.Tx {
	claim := must(w.Tip().Engine.ProveBurn(index, size))
	claim.Tag = tag
	return must(protocol.DecodeTx(w.Genesis.Chain, claim.Encode(w.Genesis.Chain)))
}
