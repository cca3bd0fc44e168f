package ordering_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/testkit/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P6 and P7, over several full batches.
func TestALongRebaseKeepsEveryPaymentInItsPlaceOnAnyNumberOfCores(t *testing.T) {
	const riders = 100
	genesis := scenario.Genesis(scenario.Crowd(riders))
	taps := make([]ordering.Tap, 20_000)
	for i := range taps {
		taps[i].Request = protocol.Request{
			Kind: protocol.KindPay, From: genesis.Keys[i%riders], To: genesis.Keys[(i+1)%riders],
			Amount: 1, Nonce: protocol.Nonce(i / riders), Expiry: scenario.Never,
		}
	}
	var heads []protocol.BatchRef
	for _, run := range []parallel.Runner{parallel.Serial, parallel.Workers(5)} {
		machine := ordering.New(genesis, scenario.Operator, run, ordering.Audit{Later: func(job func()) { job() }, Run: parallel.Serial})
		machine.Apply(ordering.Order(taps, 0))
		if err := machine.Apply(new(ordering.Rebase).Encode()); err != nil {
			t.Fatal(err)
		}
		for i := range taps {
			got, err := machine.Confirmation(taps[i].Request.ID(genesis.Chain))
			if err != nil || got != (ordering.Confirmation{Position: protocol.Position(i)}) {
				t.Fatalf("payment %d is now %+v, %v", i, got, err)
			}
		}
		heads = append(heads, machine.Head())
	}
	if heads[0] != heads[1] || heads[0].Number < 2 {
		t.Fatalf("the last batches are %v", heads)
	}
}
