package settlement_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func bondedCrowd(riders int, balance protocol.Amount) *account.Genesis {
	return scenario.Genesis(scenario.Crowd(riders), scenario.WithOwner, scenario.WithFees(0, 0, 1_00), func(g *protocol.Genesis) {
		g.Balances = slices.Repeat([]protocol.Amount{balance}, riders)
	})
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkBlocksOfFares settles blocks of 60,000 fares among four million riders, on one core. Each rider has
// drawn an order every 21,600 blocks for three days. Run it with -benchtime 24x (journal/decisions/102).
func BenchmarkBlocksOfFares(b *testing.B) {
	const riders, faresPerBlock, faresPerDraw = 4_000_000, 60_000, 325
	genesis := bondedCrowd(riders, 100_00)
	for _, nonces := range []string{"plain", "orders"} {
		b.Run(nonces, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			next := make([]protocol.Order, riders)
			empty := liveHeap()
			engine := settlement.NewEngine(settlement.Genesis(genesis), parallel.Serial)
			state := engine.State
			fare := func(from int, draws bool) *protocol.Op {
				if draws && nonces == "orders" {
					next[from] = protocol.NewOrder(state.Clock(), random.Uint32())
				}
				order := next[from]
				next[from] = order.Next()
				return &protocol.Op{
					Kind: protocol.KindPay, From: protocol.AccountIndex(from), To: protocol.AccountIndex(random.IntN(9000)),
					Amount: 275, Nonce: order.Try(0), Expiry: state.Clock() + protocol.DefaultLifetime, Attempt: 1,
				}
			}
			for range 6 { // the fares between the draws change no gap
				state.Advance(state.Clock()+21_600, nil)
				for from := range riders {
					state.Apply(fare(from, true), false, nil)
				}
			}
			held := liveHeap() - empty
			start := time.Now()
			runtime.GC()
			collecting := time.Since(start)
			engine.Commit()

			var executing, hashing time.Duration
			var posted int
			for block := 0; b.Loop(); block++ {
				var ops protocol.Ops
				for range faresPerBlock {
					ops = fare(random.IntN(riders), random.IntN(faresPerDraw) == 0).Append(ops)
				}
				posted += len(ops)
				start := time.Now()
				if block%8 == 0 { // as a base node does
					state.Clone()
				}
				settlement.ExecuteOps(state, ops, nil, nil)
				executed := time.Now()
				engine.Commit()
				executing += executed.Sub(start)
				hashing += time.Since(executed)
			}
			for from, order := range next {
				if i := protocol.AccountIndex(from); state.Unused(i, order.Try(0)-1) || !state.Unused(i, order.Try(0)) {
					b.Fatalf("the last fare of rider %d was not paid", from)
				}
			}
			fares := float64(b.N * faresPerBlock)
			b.ReportMetric(held/riders, "B/account")
			b.ReportMetric(collecting.Seconds()*1e3, "ms/collection")
			b.ReportMetric(float64(posted)/fares, "posted-B/fare")
			b.ReportMetric(float64(executing)/fares, "execute-ns/fare")
			b.ReportMetric(hashing.Seconds()*1e3/float64(b.N), "hash-ms/block")
		})
	}
}

// BenchmarkTheDearestOrders is what an operator would post to slow the chain (P9): a block holds
// 850,000 payments, and each splits a gap of an account whose neighbours have as many gaps as it.
func BenchmarkTheDearestOrders(b *testing.B) {
	for name, gaps := range map[string]protocol.Amount{"widest that is packed": 15, "narrowest that is not": 16, "widest": protocol.MaxGaps} {
		b.Run(name, func(b *testing.B) {
			const riders = account.PageSize
			state := rollup.New(bondedCrowd(riders, (gaps-protocol.FreeGaps)*1_00+50))
			state.Advance(protocol.OrderLife, nil)
			pay := func(from protocol.AccountIndex, nonce protocol.Nonce) {
				state.Apply(&protocol.Op{Kind: protocol.KindPay, From: from, To: from, Amount: 1, Nonce: nonce, Expiry: scenario.Never}, false, nil)
			}
			var nonce protocol.Nonce
			for n := range protocol.Height(gaps) {
				nonce = protocol.NewOrder(1+n*(protocol.OrderLife/protocol.Height(gaps)), 0).Try(0)
				for from := range protocol.AccountIndex(riders) {
					pay(from, nonce)
				}
			}
			nonce -= 1 << 38
			for step := 0; b.Loop(); step++ {
				nonce += protocol.Nonce(2+step%3*200) * protocol.Tries // so that the record's length keeps changing
				pay(0, nonce)
			}
			if state.Unused(0, nonce) || len(state.Nonces(0).Gaps) != int(gaps)+1 {
				b.Fatalf("the window has %d gaps", len(state.Nonces(0).Gaps)-1)
			}
		})
	}
}
