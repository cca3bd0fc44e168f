package follower

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keptBlock is what it takes to execute a block again, after a reorg and when it is final. The original
// is too much to hold for so long: most of it is signatures that have been checked, and claims' proofs.
type keptBlock struct {
	batches *protocol.Block          // as batchesOf has it, but with no operations
	ops     [][]byte                 // of each of its transactions, as shrink has them
	entries []protocol.Entry         // both states wait on this one slice
	forged  map[protocol.Hash][]bool // for the batches that have a forgery
}

// batchesOf returns a block with no transactions but the batches and the appointment.
func batchesOf(block *protocol.Block) *protocol.Block {
	batches := &protocol.Block{Header: block.Header}
	for _, tx := range block.Txs {
		if tx.Batch != nil || tx.IsFallback() || tx.Appointment != nil {
			batches.Txs = append(batches.Txs, tx)
		}
	}
	return batches
}

// keep copies what batchesOf returned, so that the block's own buffer can be freed.
func (b *keptBlock) keep(batches *protocol.Block) {
	b.batches = &protocol.Block{Header: batches.Header}
	var scratch []byte
	for _, tx := range batches.Txs {
		bare := *tx
		bare.Encoded = nil
		var ops []byte
		if tx.Batch != nil {
			bare.Batch = new(*tx.Batch)
			bare.Batch.Ops = nil
			scratch = shrink(scratch[:0], tx.Batch.Ops)
			ops = append(ops, scratch...)
		}
		b.batches.Txs = append(b.batches.Txs, &bare)
		b.ops = append(b.ops, ops)
	}
}

// restore returns a block that changes a state as the original does, though its payments' receipts differ.
// Its operations are in room, which it may enlarge.
func (b *keptBlock) restore(room *[]byte) *protocol.Block {
	size := 0
	for i, tx := range b.batches.Txs {
		if tx.Batch != nil {
			size += len(b.ops[i]) + tx.Batch.Shape.Requests*signatureSize
		}
	}
	*room = slices.Grow((*room)[:0], size)
	block := &protocol.Block{Header: b.batches.Header}
	for i, tx := range b.batches.Txs {
		if tx.Batch != nil {
			start := len(*room)
			*room = expand(*room, b.ops[i])
			tx = new(*tx)
			tx.Batch = new(*tx.Batch)
			tx.Batch.Ops = (*room)[start:]
		}
		block.Txs = append(block.Txs, tx)
	}
	return block
}

// verdict is the settlement.SignatureVerifier for what restore returns.
func (b *keptBlock) verdict(_ *rollup.State, batch *protocol.Tx) []bool { return b.forged[batch.ID] }

const signatureSize = len(protocol.Signature{})

// shrink appends each operation after its size. It loses its attempt, and the signature
// that ends it. A burn that may take effect keeps that, since the burn log has its ID.
func shrink(shrunk []byte, ops protocol.Ops) []byte {
	for _, op := range ops.All() {
		op.Attempt = 0
		start := len(shrunk)
		shrunk = op.Append(append(shrunk, 0))
		if losesSignature(shrunk[start+1]) {
			shrunk = shrunk[:len(shrunk)-signatureSize]
		}
		shrunk[start] = byte(len(shrunk) - start - 1)
	}
	return shrunk
}

func losesSignature(firstByte byte) bool {
	return protocol.Kind(firstByte) != protocol.KindAdvance && protocol.Kind(firstByte) != protocol.KindBurn
}

// expand reverses shrink, with zeros for what that left out.
func expand(ops, shrunk []byte) []byte {
	var zeros protocol.Signature
	for len(shrunk) > 0 {
		op := shrunk[1:][:shrunk[0]]
		shrunk = shrunk[1+len(op):]
		ops = append(ops, op...)
		if losesSignature(op[0]) {
			ops = append(ops, zeros[:]...)
		}
	}
	return ops
}
