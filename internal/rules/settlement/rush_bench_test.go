package settlement_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/huge"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// BenchmarkARushOfDraws settles blocks as the load generator makes them, where most fares leave a gap.
// It reports the median block, on one core. Run it with -benchtime 15x (journal/decisions/285).
func BenchmarkARushOfDraws(b *testing.B) {
	const riders, faresPerBlock = 4_000_000, 200_000
	huge.Reserve(1 << 30).Back()
	random := rand.New(rand.NewPCG(1, 2))
	engine := settlement.NewEngine(settlement.Genesis(bondedCrowd(riders, 100_00)), parallel.Serial)
	engine.Commit()
	took := map[string][]float64{}
	timed := func(what string, work func()) {
		start := time.Now()
		work()
		took[what] = append(took[what], float64(time.Since(start))/faresPerBlock)
	}
	var ops protocol.Ops
	for number := uint32(0); b.Loop(); ops = ops[:0] {
		for range faresPerBlock {
			number += 2
			fare := protocol.Op{
				Kind: protocol.KindPay, From: protocol.AccountIndex(random.IntN(riders)), To: protocol.AccountIndex(random.IntN(9000)),
				Amount: 275, Nonce: protocol.NewOrder(1, number).Try(0), Expiry: protocol.DefaultLifetime, Attempt: 1,
			}
			ops = fare.Append(ops)
		}
		timed("decode", func() {
			if shape, err := ops.Shape(); err != nil || shape.Requests != faresPerBlock {
				b.Fatal(shape, err)
			}
		})
		timed("execute", func() {
			settlement.ExecuteOps(engine.State, ops, nil, func(receipt rollup.Receipt) {
				if receipt.Failure != "" {
					b.Fatal(receipt.Failure)
				}
			})
		})
		timed("hash", func() { engine.Commit() })
	}
	b.Log("the root is", engine.Commit().StateRoot)
	for what, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], what+"-ns/fare")
	}
}
