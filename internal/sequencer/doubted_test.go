package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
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

// doubtedByAnotherLeader returns a fare whose admit at the first gate the replica has only found in its log.
func doubtedByAnotherLeader(t *testing.T) (*world, *protocol.Request) {
	w := newWorldWithOrders(t)
	w.confirm(w.order(pay, bob, alice, 1))
	w.run(2)
	fare := w.order(pay, alice, bob, 1)
	w.loseDisks(nil)
	w.deliver(ordering.Tap{Request: *fare, Attempt: firstGate, Purpose: ordering.Admit})
	return w, fare
}

// mayOpen reports whether what a gateway is told lets a gate open, if only at risk.
func (w *world) mayOpen(fare *protocol.Request, attempt uint64) bool {
	verdicts := w.deliver(ordering.Tap{Request: *fare, Attempt: attempt, Purpose: ordering.Admit})
	told := (&service{sequencer: w.batcher.sequencer}).describeVerdicts(1, verdicts, nil)
	return told.Failures[0] == "" || told.Failures[0] == string(protocol.OutcomeUnknown) && len(told.ShownBefore) == 0
}

// N1521.
func TestANewLeaderKnowsWhichOrdersItsPredecessorDoubted(t *testing.T) {
	w, fare := doubtedByAnotherLeader(t)
	if w.mayOpen(fare, secondGate) {
		t.Error("the ticket opens a second gate")
	}
	if !w.mayOpen(fare, firstGate) {
		t.Error("the first gate, which asks again, stays shut")
	}
}

func TestADoubtedOrderOutlastsASnapshot(t *testing.T) {
	knownbug.Open(t, "N1522")
	w, fare := doubtedByAnotherLeader(t)
	w.restart(w.snapshot())
	if w.mayOpen(fare, secondGate) {
		t.Error("the ticket opens a second gate")
	}
}

func TestALaterTryOfADoubtedOrderOpensNoSecondGate(t *testing.T) {
	knownbug.Open(t, "N1522")
	w, fare := doubtedByAnotherLeader(t)
	fare.Nonce++
	fare.Expiry = w.tip().Height + protocol.MaxTapLifetime
	if w.mayOpen(w.signed(fare), secondGate) {
		t.Error("the order opens a second gate")
	}
}
