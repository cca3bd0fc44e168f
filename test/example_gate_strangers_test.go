package test

import (
	"bytes"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P11 in the README: a copied fare opens no gate. A forced payment is in a block for 64 blocks
// before it is executed.
func TestAPaymentCopiedFromTheQueueOpensNoGate(t *testing.T) {
	s := newStation(t)
	gate := s.startExampleGate(s.buildExampleGate(), s.net.File().Gateways...)
	force := func(payment signed) (copied []byte) {
		s.must(s.base.Post(s.ctx, payment.bytes)[0].Err)
		s.mine(s.tip().Height + 1)
		block, err := s.base.Block(s.ctx, s.tip().Height)
		s.must(err)
		return block.Entries()[0].Request.Encode(s.chain)
	}
	wantShut := func(what string, copied []byte) {
		gate.wantVerdict("a stranger with "+what, copied, gateNoProof)
		gate.wantVerdict("a stranger with a proof made up for "+what, withFalseProof(copied), "shut: wrong_kind")
	}

	failed := force(s.force(protocol.KindPay, s.bob, s.metro, startRollup+1))
	for range protocol.FinalityDepth + 2 {
		s.mine(s.tip().Height + 1)
	}
	witness := s.sign(protocol.KindPay, s.carol, s.metro, 1)
	s.until("the queue to be processed", func() bool { s.mine(s.tip().Height + 1); return s.tip().Inbox.Processed > 0 })
	s.tap(witness)
	s.tap(s.sign(protocol.KindPay, s.carol, s.bob, 1)) // Bob tops up
	wantShut("a payment that had failed in the queue, and that its payer could now afford", failed)

	s.wantConfirmed(s.bob, startRollup+1)

	waiting := s.force(protocol.KindPay, s.alice, s.metro, gateFare)
	wantShut("a payment that is waiting in the queue", force(waiting))
	s.wantConfirmed(s.alice, startRollup)
	gate.wantVerdict("its payer, with a ticket of that order", s.signTry(s.alice, gateFare, waiting.Nonce.Order(), 1).ticket(), gateOpens)
}

// The example is "a whole gate", and its input is whatever a phone hands over.
func TestTheExampleGateOutlivesALongLine(t *testing.T) {
	w := newWorld(t, devnet.Config{}, "base", "sequencer", "gateway")
	gate := w.startExampleGate(w.buildExampleGate(), w.net.File().Gateways...)
	gate.wantVerdict("50,000 bytes", bytes.Repeat([]byte{1}, 50_000), "shut: too_large")
	gate.wantVerdict("the next rider's fare", w.sign(protocol.KindPay, w.alice, w.metro, gateFare).ticket(), gateOpens)
}
