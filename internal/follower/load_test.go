package follower

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/scenario"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	loadRiders  = 4_000_000
	loadWorkers = 4
)

// load feeds a follower on a real disk with blocks whose signatures it takes as
// checked: those cost the same everywhere, and are measured in package protocol.
type load struct {
	*store
	genesis *account.Genesis
	shadow  *settlement.Engine // for the headers
	roots   []protocol.Commitment
	busy    time.Duration
}

func newLoad(b *testing.B) *load {
	genesis, run := scenario.Genesis(scenario.Crowd(loadRiders)), parallel.Workers(loadWorkers)
	l := &load{store: must(openStore(b.TempDir(), genesis, false, run, quiet)), genesis: genesis}
	b.Cleanup(func() { check(l.close()) })
	l.shadow = settlement.NewEngine(settlement.Genesis(genesis), run)
	l.roots = append(l.roots, l.shadow.Commit())
	return l
}

func (l *load) extend(txs ...*protocol.Tx) {
	block := after(l.core.Progress().Tip, 0, txs...)
	block.Settled = l.roots[l.genesis.Params.Eligible(block.Height)]
	for _, tx := range txs {
		if tx.Batch != nil {
			block.Inbox.Batch, l.core.verdicts[tx.BatchRef()] = tx.BatchRef(), nil
		}
	}
	l.roots = append(l.roots, must(l.shadow.Settle(block, func(*rollup.State, *protocol.Tx) []bool { return nil }, nil)))
	began := time.Now()
	check(l.core.Extend(block))
	l.busy += time.Since(began)
}

// report gives the live heap without the shadow, which is no part of a follower.
func (l *load) report(b *testing.B) {
	l.shadow = nil
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	b.ReportMetric(timed(func() { check(l.saveNow()) }), "checkpoint-ms")
}

func timed(work func()) (milliseconds float64) {
	began := time.Now()
	work()
	return float64(time.Since(began).Milliseconds())
}

// BenchmarkPeak is five minutes of 30,000 payments a second. Run it with -benchtime 1x.
func BenchmarkPeak(b *testing.B) {
	const blocks, payments = 150, 60_000
	l, random := newLoad(b), rand.New(rand.NewPCG(1, 1))
	nonces := make([]protocol.Nonce, loadRiders)
	var sample []protocol.Hash
	for height := range blocks {
		if height == int(protocol.FinalityDepth) {
			l.busy = 0 // from here on, each block also settles one
		}
		builder := protocol.NewBatchBuilder(0)
		for i := range payments {
			from := protocol.AccountIndex(random.IntN(loadRiders))
			op := protocol.Op{Kind: protocol.KindPay, From: from, To: protocol.AccountIndex(random.IntN(9000)), Amount: 275, Nonce: nonces[from], Expiry: 50_000}
			nonces[from]++
			if builder.Add(&op); i < 1000 {
				request := l.shadow.State.Request(&op)
				sample = append(sample, request.ID(l.genesis.Chain))
			}
		}
		l.extend(builder.Seal(l.genesis.Chain, scenario.Operator, l.core.tip.Inbox.Batch, protocol.QueueMark{}))
	}
	b.ReportMetric(float64(l.busy.Milliseconds())/float64(blocks-protocol.FinalityDepth), "ms/block")
	l.report(b)
	b.ReportMetric(float64(len(sample))*1000/timed(func() {
		for ids := range slices.Chunk(sample, maxNames) {
			must(l.core.Status(ids, ""))
		}
	}), "statuses/s")
	b.ReportMetric(timed(func() { check(l.core.Rewind(blocks - protocol.MaxReorgDepth)) }), "rewind-40-ms")
}

// BenchmarkMillionExits carries a million forced burns, and proves them all.
func BenchmarkMillionExits(b *testing.B) {
	const blocks, burns = 25, 40_000
	l := newLoad(b)
	var ids []protocol.Hash
	for range blocks {
		txs := make([]*protocol.Tx, burns)
		for i := range txs {
			burn := protocol.Request{Kind: protocol.KindBurn, From: l.genesis.Keys[len(ids)], To: l.genesis.Keys[len(ids)], Expiry: scenario.Never}
			txs[i] = must(protocol.DecodeTx(l.genesis.Chain, burn.Encode(l.genesis.Chain)))
			ids = append(ids, txs[i].ID)
		}
		l.extend(txs...)
	}
	for l.core.settled.Burns < blocks*burns {
		if fallback := l.core.Fallback(); fallback != nil {
			l.extend(fallback)
		} else {
			l.extend()
		}
	}
	b.ReportMetric(float64(l.busy.Milliseconds()), "follow-ms")
	l.report(b)
	b.ReportMetric(timed(func() {
		for page := range slices.Chunk(ids, maxNames) {
			if last := must(l.core.Claims(page)).Claims[len(page)-1]; last.Failure != nil {
				b.Fatal(last)
			}
		}
	}), "prove-ms")
}
