package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1360.
func TestOnlyOneAttemptOfADoubtedOrderCountsAsANewFare(t *testing.T) {
	w := newWorldWithOrders(t)
	w.confirm(w.order(pay, bob, alice, 1))
	w.run(2)
	fare := w.order(pay, alice, bob, 1)
	other := w.order(pay, alice, bob, 1)
	nextTry := *fare
	nextTry.Nonce++
	w.loseDisks(nil)
	leader := new(doubtedOrders)
	want := func(what string, payment *protocol.Request, attempt uint64, shownBefore bool) {
		verdict := w.deliver(ordering.Tap{Request: *payment, Attempt: attempt, Purpose: ordering.Admit}).Each[0]
		if verdict.Failure != protocol.OutcomeUnknown || leader.wasShownBefore(verdict.Doubt) != shownBefore {
			t.Errorf("%s gets %+v, and should count as shown before: %t", what, verdict, shownBefore)
		}
	}
	want("the first gate", fare, firstGate, false)
	want("a second", fare, secondGate, true)
	want("its next try", w.signed(&nextTry), secondGate, true)
	want("the first again", fare, firstGate, false)
	want("her next ride", other, secondGate, false)
	w.deliver(ordering.Tap{Request: *fare, Attempt: 9, Height: w.tip().Height})
	leader = new(doubtedOrders)
	want("a second gate, once it is collected and the leader has changed", fare, secondGate, true)
}
