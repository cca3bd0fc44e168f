// Package settlement turns posted batches into state roots. Base nodes,
// followers, the sequencer's own audit and replay all use it, so they cannot
// disagree (P6), and none of them takes a poster's word for anything.
package settlement

import (
	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Judge says which payments and burns of a sequencer batch are forged, with one
// element for each, or nil for none. The keys behind a batch's indexes were
// fixed before it could be posted, so its verdict holds on every fork and may
// be remembered by the batch's ID.
type Judge func(state *rollup.State, batch *protocol.Tx) (forged []bool)

// CheckSignatures returns the Judge that verifies every signature.
func CheckSignatures(run parallel.Runner) Judge {
	return func(state *rollup.State, tx *protocol.Tx) []bool {
		ops := tx.Batch.Ops
		bounds := groupBounds(ops)
		forged := make([]bool, tx.Batch.Shape.Requests)
		run(len(bounds)-1, func(group int) {
			var verifier protocol.Verifier
			for _, op := range ops[bounds[group]:bounds[group+1]].All() {
				if op.Kind != protocol.KindAdvance {
					request := state.Request(op)
					verifier.AddRequest(state.Chain(), &request)
				}
			}
			for i, valid := range verifier.Verify() {
				forged[group*protocol.VerifyGroupSize+i] = !valid
			}
		})
		return forged
	}
}

// groupBounds returns offsets that cut ops into groups to be verified together.
func groupBounds(ops protocol.Ops) []int {
	var bounds []int
	requests := 0
	for offset, op := range ops.All() {
		if op.Kind != protocol.KindAdvance {
			if requests%protocol.VerifyGroupSize == 0 {
				bounds = append(bounds, offset)
			}
			requests++
		}
	}
	return append(bounds, len(ops))
}

// Observer is told of each receipt, and of the batch that produced it. It may be nil.
type Observer func(batch *protocol.Tx, receipt rollup.Receipt)

// ExecuteBlock runs the next base block's batches on state.
func ExecuteBlock(state *rollup.State, block *protocol.Block, judge Judge, observe Observer) {
	state.Enqueue(block.Entries())
	for _, tx := range block.Txs {
		var observeBatch rollup.Observer
		if observe != nil {
			observeBatch = func(receipt rollup.Receipt) { observe(tx, receipt) }
		}
		if tx.IsFallback() {
			state.Advance(tx.Clock, observeBatch)
		} else if tx.Batch != nil {
			ExecuteOps(state, tx.Batch.Ops, judge(state, tx), observeBatch)
		}
	}
}

// ExecuteOps runs a batch's operations on state, given a Judge's verdict.
func ExecuteOps(state *rollup.State, ops protocol.Ops, forged []bool, observe rollup.Observer) {
	requests := 0
	for _, op := range ops.All() {
		if op.Kind == protocol.KindAdvance {
			state.Advance(op.Clock, observe)
			continue
		}
		state.Apply(op, requests < len(forged) && forged[requests], observe)
		requests++
	}
}
