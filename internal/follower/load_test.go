package follower

import (
	"errors"
	"iter"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/internal/testkit/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	loadRiders  = 4_000_000
	loadWorkers = 4
)

// load is a follower on a real disk, after some work.
type load struct {
	*store
	took []time.Duration // by each block
}

// follow plays blocks to a follower, which takes their signatures as checked:
// those cost the same everywhere. contents is played twice, first to learn the
// roots for the headers, so that the follower has the process to itself.
func follow(b *testing.B, genesis *account.Genesis, contents iter.Seq[[]*protocol.Tx]) *load {
	run := parallel.Workers(loadWorkers)
	engine := settlement.NewEngine(settlement.Genesis(genesis), run)
	roots := []protocol.Commitment{engine.Commit()}
	next := func(parent protocol.Header, txs []*protocol.Tx) *protocol.Block {
		block := after(parent, 0, txs...)
		if block.Settled = roots[genesis.Params.Eligible(block.Height)]; len(txs) > 0 && txs[0].Batch != nil {
			block.Inbox.Batch = txs[0].BatchRef()
		}
		return block
	}
	var tip protocol.Header
	for txs := range contents {
		block := next(tip, txs)
		tip, roots = block.Header, append(roots, must(engine.Settle(block, func(*rollup.State, *protocol.Tx) []bool { return nil }, nil)))
	}
	engine = nil
	debug.FreeOSMemory()

	l := &load{store: must(openStore(b.TempDir(), genesis, false, run, quiet))}
	b.Cleanup(func() { check(l.close()) })
	for txs := range contents {
		block := next(l.core.tip, txs)
		l.core.verdicts[block.Inbox.Batch] = nil
		began := time.Now()
		check(errors.Join(l.core.Extend(block), l.saveIfDue(began)))
		l.took = append(l.took, time.Since(began))
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	b.ReportMetric(float64(slices.Max(l.took).Milliseconds()), "slowest-block-ms")
	b.ReportMetric(timed(func() { check(l.saveNow()) }), "checkpoint-ms")
	return l
}

func timed(work func()) (milliseconds float64) {
	began := time.Now()
	work()
	return float64(time.Since(began).Milliseconds())
}

// BenchmarkPeak is five minutes of 30,000 payments a second. Run it with -benchtime 1x.
func BenchmarkPeak(b *testing.B) {
	const blocks, payments, vendors, sampled = 150, 60_000, 9000, 1000
	genesis := scenario.Genesis(scenario.Crowd(loadRiders))
	ids := make([]protocol.Hash, blocks*sampled)
	l := follow(b, genesis, func(yield func([]*protocol.Tx) bool) {
		random, nonces := rand.New(rand.NewPCG(1, 1)), make([]uint8, loadRiders)
		var parent protocol.BatchRef
		for block := range blocks {
			builder := protocol.NewBatchBuilder(0)
			for i := range payments {
				from, to := random.IntN(loadRiders), random.IntN(vendors)
				r := protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[to], Amount: 275, Nonce: protocol.Nonce(nonces[from])}
				builder.Add(&protocol.Op{Kind: r.Kind, From: protocol.AccountIndex(from), To: protocol.AccountIndex(to), Amount: r.Amount, Nonce: r.Nonce})
				if nonces[from]++; i < sampled {
					ids[block*sampled+i] = r.ID(genesis.Chain)
				}
			}
			batch := builder.Seal(genesis.Chain, scenario.Operator, parent, protocol.QueueMark{})
			if parent = batch.BatchRef(); !yield([]*protocol.Tx{batch}) {
				return
			}
		}
	})
	settling := slices.Sorted(slices.Values(l.took[protocol.FinalityDepth:]))
	b.ReportMetric(float64(settling[len(settling)/2].Milliseconds()), "median-block-ms")
	b.ReportMetric(float64(len(ids))*1000/timed(func() {
		for page := range slices.Chunk(ids, maxNames) {
			if first := must(l.core.Status(page, "")).Receipts[0]; first.Position == nil || first.Failure != "" {
				b.Fatal(first)
			}
		}
	}), "statuses/s")
	b.ReportMetric(timed(func() { check(l.core.Rewind(blocks - protocol.MaxReorgDepth)) }), "rewind-40-ms")
}

// BenchmarkMillionExits carries a million forced burns, and proves them all.
func BenchmarkMillionExits(b *testing.B) {
	const blocks, burns = 25, 40_000
	genesis := scenario.Genesis(scenario.Crowd(loadRiders))
	ids := make([]protocol.Hash, blocks*burns)
	l := follow(b, genesis, func(yield func([]*protocol.Tx) bool) {
		for height := protocol.Height(1); height <= genesis.Params.OverdueAt(blocks)+protocol.FinalityDepth; height++ {
			var txs []*protocol.Tx
			for i := int(height-1) * burns; i < min(int(height)*burns, len(ids)); i++ {
				burn := protocol.Request{Kind: protocol.KindBurn, From: genesis.Keys[i], To: genesis.Keys[i], Expiry: scenario.Never}
				tx := must(protocol.DecodeTx(genesis.Chain, burn.Encode(genesis.Chain)))
				txs, ids[i] = append(txs, tx), tx.ID
			}
			if overdue := genesis.Params.Overdue(height); overdue >= 1 && overdue <= blocks {
				txs = append(txs, protocol.NewFallback(genesis.Chain, overdue))
			}
			if !yield(txs) {
				return
			}
		}
	})
	b.ReportMetric(timed(func() {
		for page := range slices.Chunk(ids, maxNames) {
			if last := must(l.core.Claims(page)).Claims[len(page)-1]; last.Failure != nil {
				b.Fatal(last)
			}
		}
	}), "prove-ms")
}
