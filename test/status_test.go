package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wantNotFailed checks that the command line does not say, of a payment that has moved
// its money, that it is final and had no effect. Saying that it cannot tell would do.
func wantNotFailed(w *world, when string, payment signed) {
	w.Helper()
	exit, status := w.shell().try("status %v", payment.id)
	if status.State == "final" && status.Failure != "" {
		w.Errorf("%s: the payment was made, but `kestrel status` ends with %d and says %s, failed: %s, on the word of %s",
			when, exit, status.State, status.Failure, status.Source)
	}
}

func awaitFinalEntry(w *world, queuedAt protocol.Height) {
	w.Helper()
	w.until("the queue entry to be final", func() bool { return w.tip().Settled.Clock >= queuedAt })
}

// A rider who got no verdict may force the same order. If the tap had gone through, the forced request
// fails with nonce_used, and that is the only receipt of the order that a base node can find by ID.
func TestAnOrderBothTappedAndForcedIsNotCalledFailed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	queuedAt := w.post(w.force(protocol.KindPay, w.alice, w.metro, 275, func(r *protocol.Request) { r.Nonce = payment.Nonce }).bytes)
	w.tap(payment)
	awaitFinalEntry(w, queuedAt)
	w.wantFinal(w.metro, startRollup+275)
	wantNotFailed(w, "with every node up", payment)

	w.do("kill", "follower")
	wantNotFailed(w, "with the followers down", payment)
	if exit, last := w.shell().try("status %v --wait=final --timeout 10s", payment.id); exit == 1 {
		w.Errorf("`kestrel status --wait=final` ends with 1, which means failed: %+v", last.Error)
	}
}

// Anyone can copy a forced payment from its block, its payee too. Its failure is its fate only because no door takes it again.
func TestAForcedPaymentThatHasFailedIsCalledSoAndIsNeverCharged(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.force(protocol.KindPay, w.alice, w.metro, startRollup+1)
	queuedAt := w.post(payment.bytes)
	awaitFinalEntry(w, queuedAt)
	topUp := w.tapped(w.sign(protocol.KindPay, w.bob, w.alice, 1))
	_, err := w.gate.Tap(w.ctx, payment.bytes)
	w.wantCode("a collect of it", err, protocol.WrongKind)
	if again := w.base.Submit(w.ctx, payment.bytes)[0]; again.Err == nil && again.Height != queuedAt {
		t.Errorf("it is in block %d, and again in block %d", queuedAt, again.Height)
	}
	w.final(topUp)
	w.wantFinal(w.alice, startRollup+1)

	w.do("kill", "operator")
	w.do("kill", "follower")
	s := w.laptop()
	s.fails(1, protocol.InsufficientFunds, "status %v --wait=final %s", payment.id, w.baseNodesFlag())
	got := s.answered("status %v %s", payment.id, w.baseNodesFlag())
	s.check(got.Failure == string(protocol.InsufficientFunds) && !got.Provisional && !got.Unjudged, got)
}
