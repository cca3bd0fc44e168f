package follower

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keptBlock is what it takes to execute a block again, after a reorg and when it is final. The original
// is too much to hold for so long: most of it is signatures that have been checked, and claims' proofs.
type keptBlock struct {
	batches *protocol.Block          // as batchesOf has it, but with no operations
	ops     [][]byte                 // of each of its transactions, as shrink has them
	entries []protocol.Entry         // both states wait on this one slice
	forged  map[protocol.Hash][]bool // for the batches that have a forgery
	summary *kestrelv1.BlockSummary  // for the explorer; may be nil

	saved blob.Blob // once a durable checkpoint names it. Only whoever saves those uses this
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
		var ops []byte
		if tx.Batch == nil {
			bare.Encoded = slices.Clone(tx.Encoded)
		} else {
			bare.Encoded = nil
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

// redo executes some blocks again. Other cores restore the next while one executes.
func redo(state *rollup.State, blocks []*keptBlock, run parallel.Runner) {
	var rooms [2][]byte
	var ready, next *protocol.Block
	var ops []protocol.Op
	for n := 0; n <= len(blocks); n++ {
		run(2, func(job int) {
			if job == 0 && n > 0 {
				state.Enqueue(blocks[n-1].entries)
				settlement.ExecuteBlock(state, ready, blocks[n-1].verdict, nil)
			} else if job == 1 && n < len(blocks) {
				next = blocks[n].restore(&rooms[n%2])
				ops = appendOps(ops[:0], next)
			}
		})
		if n < len(blocks) {
			state.Unpack([][]protocol.Op{ops}, run)
		}
		ready = next
	}
}

func appendOps(ops []protocol.Op, block *protocol.Block) []protocol.Op {
	for _, tx := range block.Txs {
		if tx.Batch != nil {
			for _, op := range tx.Batch.Ops.All() {
				ops = append(ops, *op)
			}
		}
	}
	return ops
}

// write leaves out what executing a batch does not need.
func (b *keptBlock) write(w *codec.Writer) {
	w.Header(&b.batches.Header)
	w.Bytes(versioned.Marshal(b.summary))
	w.Entries(b.entries)
	w.Len(len(b.ops))
	for i, tx := range b.batches.Txs {
		w.Bytes(tx.Encoded)
		if tx.Batch == nil {
			continue
		}
		w.Fixed(tx.ID[:])
		w.BatchRef(tx.Batch.Parent)
		w.Len(tx.Batch.Shape.Requests)
		w.Bytes(b.ops[i])
		w.Len(len(b.forged[tx.ID]))
		for _, forged := range b.forged[tx.ID] {
			if forged {
				w.Uint(1)
			} else {
				w.Uint(0)
			}
		}
	}
}

func (b *keptBlock) read(r *codec.Reader, chain protocol.Hash) {
	b.batches = &protocol.Block{Header: r.Header()}
	b.summary = new(kestrelv1.BlockSummary)
	r.Fail(proto.Unmarshal(r.Bytes(), b.summary))
	b.entries = r.Entries()
	b.forged = map[protocol.Hash][]bool{}
	for range r.Each {
		if encoded := r.Bytes(); len(encoded) > 0 {
			tx, err := protocol.DecodeTx(chain, encoded)
			r.Fail(err)
			b.batches.Txs = append(b.batches.Txs, tx)
			b.ops = append(b.ops, nil)
			continue
		}
		tx := &protocol.Tx{Kind: protocol.KindBatch, ID: r.Hash(), Batch: &protocol.Batch{Parent: r.BatchRef()}}
		tx.Batch.Shape.Requests = int(r.Uint())
		b.batches.Txs = append(b.batches.Txs, tx)
		b.ops = append(b.ops, r.Bytes())
		for range r.Each {
			b.forged[tx.ID] = append(b.forged[tx.ID], r.Uint() != 0)
		}
	}
}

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
