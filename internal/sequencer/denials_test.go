package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The fare is executed and posted, and the operator goes down for three minutes before the answer has left.
// The gate still has the attempt, and no gate has opened.
func TestTheAttemptThatPaidOpensAfterAnOutageOfThreeMinutes(t *testing.T) {
	w := newWorldWithDeadline(t, protocol.DefaultDeadline)
	w.run(100)
	fare := w.request(pay, alice, bob, 275)
	w.wantAdmit(fare, firstGate, "")
	w.run(1)
	w.mine(90)
	w.restart(w.snapshot())
	w.run(1)
	w.wantFinal(fare.ID(w.genesis.Chain))
	w.wantAdmit(fare, secondGate, protocol.Spent)
	w.wantAdmit(fare, firstGate, "")
}

// One tap from whoever has a gateway's key must not stop every gate until an administrator empties the disks.
func TestAForgeryFromAGatewayHaltsNoReplica(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	forgery := w.request(pay, alice, bob, 10)
	forgery.Amount++
	w.tap(forgery)
	honest := w.confirm(w.request(pay, carol, dave, 10))
	for range 2 * untilFinal {
		w.round()
		w.mine(1)
		if w.auditErr != nil {
			t.Fatalf("in block %d every replica halts: %.60v", w.tip().Height, w.auditErr)
		}
	}
	w.wantFinal(honest)
	w.must(w.offer(w.request(pay, alice, bob, startingBalance)))
}

// docs/gates.md: not_found means "never confirmed, or final by now". This one is neither.
func TestAConfirmationLostWithTheDisksIsNotDenied(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	id := w.confirm(w.request(pay, alice, bob, 275))
	w.restart(nil)
	w.run(untilFinal)
	_, final := w.outcomes[id]
	if _, err := w.batcher.machine.Confirmation(id); !final && protocol.CodeOf(err) == protocol.NotFound {
		t.Fatalf("a confirmed payment is on no fork, and the sequencer says: %v", err)
	}
}

// P7: "its status then says dropped". The default backlog is six million payments, and the book of drops holds one.
func TestEveryDropOfALargeRebaseIsReported(t *testing.T) {
	w := newWorld(t)
	w.limits.StepEntries = 0
	w.restart(nil)
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.submit(w.request(burn, carol, carol, protocol.Everything))
	w.mine(1)
	fare := w.request(pay, alice, bob, 275)
	w.wantAdmit(fare, firstGate, "")
	// None of these is ever posted, so they can do without signatures of their own.
	taps := make([]ordering.Tap, 1<<12)
	toHerself := *w.request(pay, carol, carol, 1)
	for range 1 << 8 {
		for i := range taps {
			toHerself.Nonce++
			taps[i] = ordering.Tap{Request: toHerself}
		}
		w.batcher.Apply(ordering.Order(taps, w.tip().Height))
	}
	w.mine(int(protocol.MinDeadline) + 1)
	w.run(2)
	w.wantDropped(fare.ID(w.genesis.Chain), protocol.InsufficientFunds, true)
}
