package settlement_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestEveryForgeryIsFoundWhereverGroupsAreCut(t *testing.T) {
	const full = settlement.GroupSize
	w := scenario.NewWorld(scenario.Genesis())
	payment := protocol.Request{Kind: protocol.KindPay, To: scenario.Bob.Key(), Amount: 1, Expiry: scenario.Never}
	sound := w.Op(scenario.Sign(w.Genesis.Chain, scenario.Alice, payment).Request)
	txs := []*protocol.Tx{protocol.NewFallback(w.Genesis.Chain, 1)}
	want := [][]bool{nil}
	for _, c := range []struct {
		requests int
		forged   []int
	}{
		{0, nil}, {1, []int{0}}, {full, nil}, {full + 1, []int{full}},
		{2 * full, []int{0, full - 1}}, {2 * full, []int{full}}, {2*full + 3, []int{2*full + 2}},
	} {
		ops := []protocol.Op{protocol.Advance(0)}
		forged := make([]bool, c.requests)
		for i := range forged {
			op := sound
			forged[i] = slices.Contains(c.forged, i)
			if forged[i] {
				op.Amount++
			}
			if ops = append(ops, op); i%(full/2) == full/2-1 {
				ops = append(ops, protocol.Advance(0))
			}
		}
		txs = append(txs, w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, ops...))
		want = append(want, forged)
	}
	// The last batch is left out, to show that an unforeseen one is verified all the same.
	state := rollup.New(w.Genesis)
	verify := settlement.CheckAhead(parallel.Workers(3), state.Keys(), txs[:len(txs)-1])
	for i := 1; i < len(txs); i++ {
		if !slices.Equal(verify(state, txs[i]), want[i]) {
			t.Errorf("batch %d has the wrong verdict", i)
		}
		if !slices.Equal(settlement.FindLikelyForgeries(parallel.Workers(3), state.Keys(), txs[i:i+1])[0], want[i]) {
			t.Errorf("checked one by one, batch %d has the wrong verdict", i)
		}
	}
}

// BenchmarkForgeries checks a group in which every signature is well formed and wrong.
func BenchmarkForgeries(b *testing.B) {
	w := scenario.NewWorld(scenario.Genesis())
	payment := protocol.Request{Kind: protocol.KindPay, To: scenario.Bob.Key(), Amount: 1, Expiry: scenario.Never}
	sound := w.Op(scenario.Sign(w.Genesis.Chain, scenario.Alice, payment).Request)
	forged := sound
	forged.Amount++
	keys := rollup.New(w.Genesis).Keys()
	for name, c := range map[string]struct {
		op   protocol.Op
		find func(parallel.Runner, rollup.Keys, []*protocol.Tx) [][]bool
	}{
		"none":       {sound, settlement.FindForgeries},
		"unexpected": {forged, settlement.FindForgeries},
		"expected":   {forged, settlement.FindLikelyForgeries},
	} {
		batch := w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, slices.Repeat([]protocol.Op{c.op}, settlement.GroupSize)...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c.find(parallel.Serial, keys, []*protocol.Tx{batch})
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*settlement.GroupSize), "µs/signature")
		})
	}
}
