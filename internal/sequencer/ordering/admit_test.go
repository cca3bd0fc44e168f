package ordering_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A snapshot is written while the machine goes on, and a rebase may begin again before it has ended.
func TestEachOfManyPaymentsKeepsItsAttemptThroughRewindsAndLateSnapshots(t *testing.T) {
	const kept, abandoned = 1000, 2000 // several generations of each
	genesis := scenario.Genesis(scenario.Crowd(2))
	admits := make([]ordering.Tap, kept+abandoned)
	for i := range admits {
		admits[i] = ordering.Tap{
			Request: protocol.Request{
				Kind: protocol.KindPay, From: genesis.Keys[i%2], To: genesis.Keys[1-i%2],
				Amount: 1, Nonce: protocol.Nonce(i / 2), Expiry: protocol.DefaultLifetime,
			},
			Attempt: uint64(1 + i),
			Purpose: ordering.Admit,
		}
	}
	machine := steer(t, genesis)
	machine.Apply(ordering.Order(admits[:kept], 0))
	machine.must(&ordering.Step{Seal: true})
	machine.Apply(ordering.Order(admits[kept:], 0))
	beforeRebase := machine.Snapshot()

	// The queue now puts the last payment first, so the table is filled in another order.
	entries := []protocol.Entry{{Height: 1, Request: admits[len(admits)-1].Request}}
	machine.must(&ordering.Rewind{Keep: machine.Head()})
	machine.must(&ordering.Step{Entries: entries, Through: 1, Clock: 1})
	betweenRewinds := machine.Snapshot()
	machine.rebase(plan{clock: 1})

	restoredBefore := steer(t, genesis)
	restoredBetween := steer(t, genesis)
	var first, second bytes.Buffer
	err := errors.Join(beforeRebase(&first), restoredBefore.Restore(&first), betweenRewinds(&second), restoredBetween.Restore(&second))
	if err != nil {
		t.Fatal(err)
	}
	restoredBetween.rebase(plan{clock: 1})

	for name, m := range map[string]steered{"never restored": machine, "restored before": restoredBefore, "restored between": restoredBetween} {
		for i, admit := range admits {
			other := admit
			other.Attempt++
			verdicts := m.Apply(ordering.Order([]ordering.Tap{other, admit}, 0)).(ordering.Verdicts).Each
			if verdicts[0].Failure != protocol.AlreadyUsed || verdicts[1].Failure != "" {
				t.Fatalf("%s: for payment %d, another attempt and its own got %+v", name, i, verdicts)
			}
		}
	}
}
