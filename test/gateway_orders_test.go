package test

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) signTry(from *rider, amount protocol.Amount, order protocol.Order, try int) signed {
	return w.sign(protocol.KindPay, from, w.metro, amount, func(r *protocol.Request) { r.Nonce = order.Try(try) })
}

// The sequencer answers at first, and once all is final the gateway has to ask a follower.
func TestAGatewayGivesEachTryOfAnOrderItsOwnAnswer(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	terms, err := w.gate.SigningTerms(w.ctx)
	if err != nil || !terms.Orders {
		t.Fatalf("the terms of a new chain are %+v (%v)", terms, err)
	}
	collect := func(what string, request signed, want protocol.Code) protocol.Position {
		t.Helper()
		position, err := w.gate.Tap(w.briefly(), request.bytes)
		w.wantCode(what, err, want)
		return position
	}
	program := filepath.Join(w.releases(), "gate")
	releasedGate := w.startExampleGate(program, w.net.File().Gateways...)
	order := protocol.NewOrder(terms.Height, 7)
	first := w.signTry(w.alice, gateFare, order, 0)
	second := w.signTry(w.alice, gateFare, order, 1)

	w.tap(w.sign(protocol.KindPay, w.alice, w.bob, startRollup))
	collect("a try with no money", first, protocol.InsufficientFunds)
	topUp := w.tapped(w.sign(protocol.KindPay, w.bob, w.alice, 2*gateFare))
	collect("that try after a top-up", first, protocol.Declined)
	w.final(topUp)
	collect("that try once its decline is final", first, protocol.Declined)
	releasedGate.wantVerdict("the declined try", first.ticket(), "shut: declined")
	releasedGate.wantVerdict("the next try", second.ticket(), gateOpens)
	position := collect("the try that paid", second, "")

	w.final(second)
	collect("an order far ahead of the clock", w.signTry(w.bob, 1, protocol.NewOrder(terms.Height+10_000, 7), 0), protocol.TooEarly)
	if again := collect("the try that paid, once it is final", second, ""); again != position {
		t.Errorf("it had position %d, and now %d", position, again)
	}
	collect("the declined try of an order that is paid", first, protocol.NonceUsed)
	collect("a later try of it", w.signTry(w.alice, gateFare, order, 2), protocol.NonceUsed)
	w.wantFinal(w.alice, gateFare)
}
