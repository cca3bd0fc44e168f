// Package settlement turns posted batches into state roots. Base nodes,
// followers, the sequencer's own audit and replay all use it, so they cannot
// disagree (P6), and none of them takes a poster's word for anything.
package settlement

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Observer is told of each receipt, and of the batch that produced it. It may be nil.
type Observer func(batch *protocol.Tx, receipt rollup.Receipt)

// ExecuteBlock runs the next base block's batches on state.
func ExecuteBlock(state *rollup.State, block *protocol.Block, verify SignatureVerifier, observe Observer) {
	state.Enqueue(block.Entries())
	for _, tx := range block.Txs {
		var observeBatch rollup.Observer
		if observe != nil {
			observeBatch = func(receipt rollup.Receipt) { observe(tx, receipt) }
		}
		if tx.IsFallback() {
			state.Fallback(tx.Clock, observeBatch)
		} else if tx.Batch != nil {
			ExecuteOps(state, tx.Batch.Ops, verify(state, tx), observeBatch)
		}
	}
	state.CloseBlock(block)
}

// ExecuteOps runs a batch's operations on state, given a SignatureVerifier's verdict.
func ExecuteOps(state *rollup.State, ops protocol.Ops, forged []bool, observe rollup.Observer) {
	inChunks(ops, func(chunk []protocol.Op) { forged = executeChunk(state, chunk, forged, observe) })
}

// ExecuteDecoded is ExecuteOps for operations that another core has decoded.
func ExecuteDecoded(state *rollup.State, ops []protocol.Op, forged []bool) {
	for chunk := range slices.Chunk(ops, chunkSize) {
		forged = executeChunk(state, chunk, forged, nil)
	}
}

// executeChunk returns the verdicts on the requests that follow.
func executeChunk(state *rollup.State, chunk []protocol.Op, forged []bool, observe rollup.Observer) []bool {
	for i := range chunk {
		state.Prefetch(chunk, i, observe)
		op := &chunk[i]
		if op.Kind == protocol.KindAdvance {
			state.Advance(op.Clock, observe)
		} else {
			state.Apply(op, len(forged) > 0 && forged[0], observe)
			forged = forged[min(len(forged), 1):]
		}
	}
	return forged
}

// chunkSize operations are decoded together. Only the first few of them wait for memory.
const chunkSize = 256

func inChunks(ops protocol.Ops, visit func([]protocol.Op)) {
	chunk := make([]protocol.Op, 0, min(chunkSize, len(ops)/len(protocol.Signature{})))
	for _, op := range ops.All() {
		chunk = append(chunk, *op)
		if len(chunk) == chunkSize {
			visit(chunk)
			chunk = chunk[:0]
		}
	}
	visit(chunk)
}
