package base

import (
	"encoding/binary"
	"flag"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-transit/kestrel/internal/base/basepb"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	rushAccounts = flag.Int("rush-accounts", 1_000_000, "how many accounts BenchmarkRush has")
	rushPayments = flag.Int("rush-payments", 200_000, "how many payments it puts in a block")
	rushOrders   = flag.Int("rush-orders", 0, "the percentage of them that are orders")
	rushBlocks   = flag.Int("rush-blocks", 150, "how many blocks it measures")
)

// BenchmarkRush measures what one real node writes and holds for each payment, once its log has its full length.
// Blocks are made as fast as they can be. The node is told that it has checked the signatures, so none is made.
//
//	go test ./internal/base -run none -bench Rush -benchtime 1x
func BenchmarkRush(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // as a node does
	r := startRush(b)
	for range 3 * protocol.MaxReorgDepth {
		r.mine(b)
	}
	self := must(procfs.Self())(b)
	before := must(self.IO())(b).WriteBytes
	began := time.Now()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var heap uint64
	for range *rushBlocks {
		r.mine(b)
		metrics.Read(live)
		heap = max(heap, live[0].Value.Uint64())
	}
	payments := float64(*rushBlocks * *rushPayments)
	b.ReportMetric(float64(must(self.IO())(b).WriteBytes-before)/payments, "B/payment")
	b.ReportMetric(payments/time.Since(began).Seconds(), "payments/s")
	b.ReportMetric(float64(heap>>20), "MiB-live")
	b.ReportMetric(float64(must(self.NewStatus())(b).VmHWM>>20), "MiB-resident")
}

type rush struct {
	*Insides
	chain  protocol.Hash
	nonces []uint8
}

func startRush(b *testing.B) *rush {
	g := testGenesis(b, time.Hour).Genesis
	g.Keys = make([]protocol.Key, *rushAccounts)
	for i := range g.Keys {
		g.Keys[i] = protocol.Key{0: 1, 20: 7}
		binary.BigEndian.PutUint64(g.Keys[i][1:], uint64(i))
	}
	g.Balances = slices.Repeat([]protocol.Amount{100_00}, len(g.Keys))
	g.BaseBalances = make([]protocol.Amount, len(g.Keys))
	g.Owner = coldKey.Key()
	started := make(chan *Insides, 1)
	cfg := Config{
		Genesis: index(b, g), Dir: b.TempDir(), ID: 1, Members: []raft.Member{{ID: 1, Address: "127.0.0.1:1"}},
		PeerListen: "127.0.0.1:0", freeBytes: endlessDisk, Inspect: func(parts *Insides) { started <- parts },
	}
	must(0, Create(cfg.Dir, cfg.Genesis.Chain, cfg.ID, cfg.Members))(b)
	note := versioned.Marshal(&basepb.VerifiedRange{Version: 1, From: 1, To: 1 << 40})
	must(0, os.WriteFile(filepath.Join(cfg.Dir, "verified"), binary.BigEndian.AppendUint32(note, crc32.ChecksumIEEE(note)), 0o600))(b)
	stopped := basefixture.InBackground(func() {
		if err := Run(b.Context(), node.NewEnv("127.0.0.1:0", slog.Default()), cfg); err != nil {
			b.Error(err)
		}
	})
	b.Cleanup(func() { <-stopped })
	r := &rush{Insides: <-started, chain: cfg.Genesis.Chain, nonces: make([]uint8, len(g.Keys))}
	for !r.Group.Status().Leading {
		time.Sleep(time.Millisecond)
	}
	return r
}

// mine makes a block in which a tenth of the riders make half of the payments.
func (r *rush) mine(b *testing.B) {
	const perBatch, gates = 6000, 9000
	tip := r.Machine.View().Tip
	must(0, r.Machine.AwaitExecuted(b.Context(), r.Machine.View().Fixed.Height.Minus(8)))(b) // or the producer would throttle
	parent := tip.Inbox.Batch
	for left := *rushPayments; left > 0; left -= perBatch {
		builder := protocol.NewBatchBuilder(perBatch * 90)
		for i := range min(left, perBatch) {
			from := rand.N(len(r.nonces))
			if i%2 == 0 {
				from -= from % 10
			}
			nonce := protocol.Nonce(r.nonces[from])
			if i%100 < *rushOrders {
				nonce = protocol.NewOrder(min(tip.Height, 128), rand.Uint32()).Try(0)
			}
			builder.Add(&protocol.Op{
				Kind: protocol.KindPay, From: protocol.AccountIndex(from), To: protocol.AccountIndex(rand.N(gates)),
				Amount: 1, Nonce: nonce, Expiry: 1 << 20, Attempt: 1 << 63,
			})
			r.nonces[from]++
		}
		batch := builder.Seal(r.chain, operator, parent, protocol.QueueMark{})
		parent = batch.BatchRef()
		must(r.Group.Commit(b.Context(), machine.SubmitCommand{{Txs: []*protocol.Tx{batch}}}.Encode()))(b)
	}
	for r.Machine.View().Tip == tip && r.Machine.Err() == nil {
		_, _ = r.Mine(b.Context(), &tip, time.Now()) // it gives up if settlement keeps it waiting
	}
	if r.Machine.View().Tip.Inbox.Batch != parent {
		b.Fatalf("block %d did not take every batch: %v", tip.Height+1, r.Machine.Err())
	}
}
