package audit

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
)

// The real rules give each receipt, and the model must allow it and arrive at the same balances.
func TestTheModelAgreesWithTheVectorsOfVersion5(t *testing.T) {
	for _, vector := range basetest.Version5Vectors(t, "../../../docs/protocol-vectors.json") {
		a := New(NewHistory(&workload.Workload{}, vector.Genesis, 0), parallel.Serial)
		for _, block := range vector.Blocks {
			if err := a.Add(block, 0); err != nil {
				t.Fatal(err)
			}
		}
		for _, violation := range a.Violations() {
			t.Error(violation)
		}
		state := a.engine.State
		if int(state.Position()) != len(vector.Receipts) {
			t.Fatalf("it has executed %d of %d", state.Position(), len(vector.Receipts))
		}
		for _, slot := range a.model.opened {
			if w := a.model.wallets[slot]; w.rollup != state.Balance(w.index) {
				t.Errorf("account %d has %d, and %d in the model", w.index, state.Balance(w.index), w.rollup)
			}
		}
	}
}
