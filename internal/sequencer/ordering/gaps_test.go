package ordering_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wasteEveryOtherCode takes a rider with the narrowest window through many gates, with the odd nonces.
// It returns a function that shows one more of her fares.
func wasteEveryOtherCode(t *testing.T) (show func(protocol.Nonce) protocol.Code) {
	h := &history{t: t, genesis: scenario.Genesis(scenario.WithOwner, scenario.WithFees(0, 0, 1<<32))}
	m := h.newMachine()
	m.Apply(ordering.RaiseLevel(level.Newest))
	rider := h.genesis.Keys[0]
	var now protocol.Height
	show = func(nonce protocol.Nonce) protocol.Code {
		now += 5 // ten seconds
		fare := protocol.Request{Kind: protocol.KindPay, From: rider, To: rider, Amount: 1, Nonce: nonce, Expiry: protocol.DefaultLifetime}
		said := m.Apply(ordering.Order([]ordering.Tap{{Request: fare, Attempt: 1, Purpose: ordering.Admit}}, now))
		return said.(ordering.Verdicts).Each[0].Failure
	}
	for ride := range protocol.Nonce(5 * protocol.FreeGaps) {
		if failure := show(2*ride + 1); failure != "" {
			t.Fatalf("ride %d is told %s", ride, failure)
		}
	}
	return show
}

func TestARiderWithTheNarrowestWindowNeverWaitsForAWastedCode(t *testing.T) { wasteEveryOtherCode(t) }

func TestLaterRidesDoNotCloseAFareThatAnOfflineGateHolds(t *testing.T) {
	knownbug.Open(t, "J4")
	show := wasteEveryOtherCode(t)
	if failure := show(0); failure != "" {
		t.Fatalf("the gate is back, and her first fare is told %s", failure)
	}
}

// N1290. An offline gate collects two of her three oldest codes, and she rides again an hour later.
func TestALateFareMakesNoLaterRideWait(t *testing.T) {
	h := &history{t: t, genesis: scenario.Genesis(scenario.WithOwner, scenario.WithFees(0, 0, 1<<32))}
	m := h.newMachine()
	m.Apply(ordering.RaiseLevel(level.Newest))
	rider := h.genesis.Keys[0]
	var now protocol.Height
	want := func(after protocol.Height, nonce protocol.Nonce, failure protocol.Code) {
		t.Helper()
		now += after
		fare := protocol.Request{Kind: protocol.KindPay, From: rider, To: rider, Amount: 1, Nonce: nonce, Expiry: protocol.DefaultLifetime}
		said := m.Apply(ordering.Order([]ordering.Tap{{Request: fare, Attempt: 1}}, now)).(ordering.Verdicts).Each[0].Failure
		if said != failure {
			t.Fatalf("nonce %d is told %q, not %q", nonce, said, failure)
		}
	}
	for ride := range protocol.Nonce(protocol.FreeGaps) {
		want(100, 2*ride+3, "")
	}
	want(100, 0, "")
	want(1, 2, "")
	const next = 2*protocol.FreeGaps + 3
	want(1, next, protocol.Busy) // the third may be on its way
	want(1800, next, "")
}
