package test

import (
	"cmp"
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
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

// docs/gates.md tells a gate that got no verdict to force the same bytes. If the tap had gone through,
// the queue's copy fails with nonce_used, and that is the only receipt that a base node can find by ID.
func TestAPaymentBothTappedAndForcedIsNotCalledFailed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	queuedAt := w.post(payment.bytes)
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

// A forced payment that fails stays valid. Once the operator has confirmed the same bytes, the old failure is not the answer.
func TestAFailedForcedPaymentThatIsPaidLaterIsNotCalledFailed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.sign(protocol.KindPay, w.alice, w.metro, startRollup+1)
	awaitFinalEntry(w, w.post(payment.bytes))
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 1))

	w.do("kill", "follower")
	w.tap(payment)
	w.wantConfirmed(w.alice, 0)
	wantNotFailed(w, "just after the operator confirmed it", payment)
}

// Anyone can copy a forced payment from its block and collect it at a gate, its payee too. The rider,
// who has only base nodes, must not then be told that it failed.
func TestAForcedPaymentThatItsPayeeCollectsIsNotCalledFailed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	rider := w.laptop()
	base := w.net.File().BaseAPIs()[0]
	go func() {
		_ = w.base.Subscribe(w.ctx, client.Subscription{}, func(event client.Event) error { // until the test ends
			if event.Block == nil {
				return nil
			}
			for _, tx := range event.Block.Txs {
				if tx.Kind == protocol.KindPay {
					_, err := w.gate.Tap(w.ctx, tx.Encoded)
					return cmp.Or(err, errors.New("the first is collected"))
				}
			}
			return nil
		})
	}()

	exit, last := rider.try("force pay alice metro 2.75 --wait=final --base %s", base)
	w.wantFinal(w.metro, startRollup+275)
	if exit == 1 {
		t.Errorf("the payee has the money, but `kestrel force pay` ends with 1, which means failed: %+v", last.Error)
	}
}

// A failure is the answer only with proof that no other run of the same bytes has succeeded.
func TestAFailureIsTheFateOfARequestOnlyWithProof(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	replaced := s.run("force pay carol metro 20000 --nonce 0") // the failure of a try is its own proof
	payment := w.sign(protocol.KindPay, w.alice, w.metro, startRollup+1)
	queuedAt := w.post(payment.bytes)
	w.until("the queue entries to be final", func() bool { return w.tip().Settled.Clock >= queuedAt })
	saysFailed := func(id string) {
		t.Helper()
		w.until("the failure of "+id, func() bool { return s.answered("status %s", id).Failure == string(protocol.InsufficientFunds) })
	}
	saysFailed(replaced.ID)

	// Its own wallet knows which request has used the nonce since, and no other does.
	s.run("pay carol metro 1 --order %s --wait=final", replaced.Order)
	saysFailed(replaced.ID)
	stranger := w.shell().answered("status %s", replaced.ID)
	s.check(stranger.Unjudged && stranger.Failure == "", stranger)

	// The operator may be all that knows of a success, so its silence proves nothing.
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 1))
	w.do("kill", "follower")
	w.tap(payment)
	w.do("kill", "operator")
	got := s.answered("status %v", payment.id)
	s.check(got.Unjudged && got.Failure == "", got)
}
