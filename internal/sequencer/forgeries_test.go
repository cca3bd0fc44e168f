package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// forge has a payment confirmed that its sender never signed.
func (w *world) forge(from, to int, amount protocol.Amount) protocol.Hash {
	forgery := w.request(pay, from, to, amount+1)
	forgery.Amount--
	return w.confirm(forgery)
}

func TestAForgeryIsDroppedThoughTheLeaderCrashesAfterAnyCommand(t *testing.T) {
	for commands, crashed := 1, true; crashed; commands++ {
		w := newWorld(t)
		w.run(100)
		fare := w.request(pay, carol, dave, 10)
		w.wantAdmit(fare, firstGate, "")
		forgery := w.forge(alice, bob, 10)
		spending := w.confirm(w.request(pay, bob, dave, startingBalance+10))
		w.submit(w.request(protocol.KindDeposit, carol, carol, 5))
		w.mine(1)
		crashed = w.crashAfter(commands)
		w.run(1)
		w.wantDropped(forgery, protocol.BadSignature, true)
		w.wantDropped(spending, protocol.InsufficientFunds, true)
		w.wantOnlyFirstGate(fare)
		w.run(1)
		w.must(w.offer(w.request(pay, alice, bob, startingBalance))) // taps wait for no reorg, since the batch never left
		w.run(2 * untilFinal)
		w.wantFinal(fare.ID(w.genesis.Chain))
		w.wantDropped(forgery, protocol.BadSignature, false)
	}
}

func TestHonestPaymentsBecomeFinalUnderForgeriesWheneverTapsAreTaken(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.afterCommand = func([]byte) error {
		if _, accepting := w.batcher.accepting(); accepting {
			w.forge(alice, bob, 1)
		}
		return nil
	}
	var honest []protocol.Hash
	for range 5 {
		honest = append(honest, w.confirm(w.request(pay, carol, dave, 1)))
		w.run(1)
	}
	w.run(untilFinal)
	for _, id := range honest {
		w.wantFinal(id)
	}
}

func TestAnAdoptedBatchWithAForgeryIsPostedAgainAfterAReorg(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.forge(alice, bob, 10)
	w.sealUnchecked()
	w.run(1)
	adopted := w.tip().Inbox.Batch
	w.loseDisks(nil)
	w.reorg(chain.Reorg{Depth: 5, Orphans: chain.Drop})
	w.restart(w.snapshot())
	w.run(2)
	if view := w.batcher.view(); !view.Holds(adopted) || w.tip().Inbox.Batch.Number < adopted.Number {
		t.Fatalf("batch %d was abandoned, or not posted again", adopted.Number)
	}
}
