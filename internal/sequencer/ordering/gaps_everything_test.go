package ordering_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1245.
func TestABurnOfEverythingWaitsForTheFaresThatItWouldClose(t *testing.T) {
	h := &history{t: t, genesis: scenario.Genesis(scenario.WithOwner, scenario.WithFees(0, 0, 1))}
	m := h.newMachine()
	m.Apply(ordering.RaiseLevel(level.Newest))
	rider := h.genesis.Keys[0]
	send := func(kind protocol.Kind, amount protocol.Amount, nonce protocol.Nonce) protocol.Code {
		request := protocol.Request{Kind: kind, From: rider, To: rider, Amount: amount, Nonce: nonce, Expiry: protocol.DefaultLifetime}
		return m.Apply(ordering.Order([]ordering.Tap{{Request: request}}, 1)).(ordering.Verdicts).Each[0].Failure
	}
	const gaps = protocol.FreeGaps + 4
	for fare := range protocol.Nonce(gaps) {
		if failure := send(protocol.KindPay, 1, 2*fare+1); failure != "" {
			t.Fatalf("fare %d is told %s", fare, failure)
		}
	}
	if failure := send(protocol.KindBurn, protocol.Everything, 2*gaps); failure != protocol.Busy {
		t.Errorf("the burn is told %q", failure)
	}
	for fare := range protocol.Nonce(gaps) {
		if failure := send(protocol.KindPay, 1, 2*fare); failure != "" {
			t.Fatalf("overtaken fare %d is told %s", fare, failure)
		}
	}
	if failure := send(protocol.KindBurn, protocol.Everything, 2*gaps); failure != "" {
		t.Errorf("after the fares, the burn is told %s", failure)
	}
}
