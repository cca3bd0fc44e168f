package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARequestIsCalledExpiredOnlyIfNothingCanPayIt(t *testing.T) {
	for _, nonce := range []string{"try", "plain"} {
		for _, story := range []string{"forced", "mined by a reorg", "never sent"} {
			t.Run(nonce+" "+story, func(t *testing.T) { playExpiry(t, nonce == "plain", story) })
		}
	}
}

// playExpiry asks after every block with the same two attempts, as senders do that have had no verdict.
func playExpiry(t *testing.T, plain bool, story string) {
	w := newWorldWithOrders(t)
	w.run(50)
	fare := w.order(pay, alice, bob, 1)
	if plain {
		fare = w.request(pay, alice, bob, 1)
	}
	fare.Expiry = w.tip().Height + 2
	fare = w.signed(fare)
	if story == "forced" {
		w.submit(fare)
	}
	w.run(4)
	var collect, admit protocol.Code
	for block := range 3 * protocol.FinalityDepth {
		collect = w.deliver(ordering.Tap{Request: *fare, Attempt: 1}).Each[0].Failure
		admit = w.deliver(ordering.Tap{Request: *fare, Attempt: 2, Purpose: ordering.Admit}).Each[0].Failure
		if admit == "" || story != "never sent" && (collect == protocol.Expired || admit == protocol.Expired) {
			t.Fatalf("after %d blocks a collect hears %q, and an admit %q", block, collect, admit)
		}
		if block == 0 && story == "mined by a reorg" {
			tx, err := protocol.DecodeTx(w.genesis.Chain, fare.Encode(w.genesis.Chain))
			w.must(err)
			w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Inject: []*protocol.Tx{tx}})
		}
		w.run(1)
	}
	want := [2]protocol.Code{protocol.Expired, protocol.Expired}
	if story != "never sent" {
		w.wantFinal(fare.ID(w.genesis.Chain))
		want = [2]protocol.Code{protocol.NonceUsed, protocol.Spent} // which a gateway takes to a follower
	}
	if got := [2]protocol.Code{collect, admit}; got != want {
		t.Fatalf("in the end they hear %q, not %q", got, want)
	}
}

// N520. At level 1 no hold follows a rebase while the queue is empty.
func TestAFareThatARebaseDroppedIsNotCalledExpiredWhileItsBatchCanBeMined(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	fare := w.request(pay, alice, bob, 1)
	fare.Expiry = w.tip().Height + 2
	fare = w.signed(fare)
	id := w.confirm(fare)
	w.mine(84)
	w.run(2)
	w.wantDropped(id, protocol.Expired, true)
	w.wantCollect(fare, protocol.OutcomeUnknown)
	w.run(untilFinal)
	w.wantCollect(fare, protocol.Expired)
}

// N314. Its first reason would tell her that she has not paid.
func TestARefusalLosesItsReasonOnceTheQueuesPaymentIsFinal(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.confirm(w.request(pay, carol, alice, 2))
	w.submit(fare)
	w.run(3 * untilFinal)
	w.wantFinal(fare.ID(w.genesis.Chain))
	w.wantAdmit(fare, firstGate, protocol.Spent)
}

// failInTheQueue forces a fare that only a later payment to Alice covers, and then has a fallback run it ahead of that.
func (w *world) failInTheQueue(fare *protocol.Request) {
	w.submit(fare)
	w.run(55)
	w.confirm(w.order(pay, carol, alice, 2))
	w.run(15)
	w.reorg(chain.Reorg{Depth: 30, Orphans: chain.Drop})
	w.mine(int(protocol.MinDeadline) + untilFinal)
	w.run(2 * untilFinal)
	w.wantUncharged(fare)
}

// N1525.
func TestATryThatFailedInTheQueueIsNotCalledUsed(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, startingBalance+1)
	w.failInTheQueue(fare)
	w.wantAdmit(fare, firstGate, protocol.Declined)
}
