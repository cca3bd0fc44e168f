package base

import (
	"cmp"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
	"testing"
	"time"
)

// BenchmarkSubmitCommand sets protobuf beside the flat encoding that it replaces.
func BenchmarkSubmitCommand(b *testing.B) {
	identity := testGenesis(b, time.Second).Chain
	tx := sampleTx(b, identity)
	for _, shape := range []struct {
		name       string
		calls, txs int
	}{{name: "1000x1", calls: 1000, txs: 1}, {name: "20x128", calls: 20, txs: 128}} {
		c := make(submitCommand, shape.calls)
		for i := range c {
			c[i].series = 1 << 63
			c[i].checked = 100000
			for range shape.txs {
				c[i].txs = append(c[i].txs, tx)
			}
		}
		b.Run(shape.name+"/flat", func(b *testing.B) {
			for b.Loop() {
				_ = codec.Decode(codec.Encode(c.write), func(r *codec.Reader) { r.Uint(); readSubmit(r, identity, parallel.Serial) })
			}
			b.ReportMetric(float64(len(codec.Encode(c.write))), "bytes")
		})
		b.Run(shape.name+"/protobuf", func(b *testing.B) {
			for b.Loop() {
				must(decodeCommand(c.encode(), identity, parallel.Serial))(b)
			}
			b.ReportMetric(float64(len(c.encode())), "bytes")
		})
	}
}
func (c submitCommand) write(w *codec.Writer) {
	w.Uint(1)
	w.Len(len(c))
	for _, call := range c {
		w.Uint(call.series)
		w.Uint(call.number)
		writeTxs(w, call.txs)
		w.Uint(uint64(call.checked))
	}
}

func writeTxs(w *codec.Writer, txs []*protocol.Tx) {
	w.Len(len(txs))
	for _, tx := range txs {
		w.Bytes(tx.Encoded)
	}
}

// readSubmit decodes the transactions of all its parts together. One part is too
// small to share among the workers, and the next block waits until this is done.
func readSubmit(r *codec.Reader, identity protocol.Hash, run parallel.Runner) (parts submitCommand) {
	var encoded [][]byte
	bounds := []int{0}
	for range r.Each {
		part := submission{attempt: attempt{r.Uint(), r.Uint()}}
		encoded = readTxs(r, encoded)
		part.checked = r.Height()
		parts = append(parts, part)
		bounds = append(bounds, len(encoded))
	}
	txs := flatTxs(r, encoded, identity, run)
	for i := range parts {
		parts[i].txs = txs[bounds[i]:bounds[i+1]]
	}
	return parts
}

// readTxs appends transactions, each in memory of its own. Otherwise one that
// stays in the mempool or in a block would keep its whole command alive.
func readTxs(r *codec.Reader, encoded [][]byte) [][]byte {
	for range r.Each {
		encoded = append(encoded, r.Bytes())
	}
	return encoded
}

// flatTxs fails r if any is malformed.
func flatTxs(r *codec.Reader, encoded [][]byte, identity protocol.Hash, run parallel.Runner) []*protocol.Tx {
	txs := make([]*protocol.Tx, len(encoded))
	faults := make([]error, len(encoded))
	run.Chunks(len(encoded), protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			txs[i], faults[i] = protocol.DecodeTx(identity, encoded[i])
		}
	})
	r.Fail(cmp.Or(faults...))
	return txs
}
