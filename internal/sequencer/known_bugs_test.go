package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheQueueDoesNotPayATryWhoseDeclineARebaseUndid(t *testing.T) {
	knownbug.Open(t, "J2")
	w := newWorldWithOrders(t)
	w.submit(w.request(deposit, alice, alice, 500))
	fare := w.order(pay, alice, bob, startingBalance+1)
	w.wantCollect(fare, protocol.InsufficientFunds)
	w.mine(int(protocol.MinDeadline) + 1)
	w.submit(fare)
	w.run(3 * untilFinal)
	w.wantUncharged(fare)
}

func TestATryThatWasRefusedForItsPayeeCannotBeForcedLater(t *testing.T) {
	knownbug.Open(t, "N1100")
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, newcomer, 1)
	said := w.tell(ordering.Tap{Request: *fare, Attempt: 1})
	w.submit(w.request(deposit, bob, newcomer, 500))
	w.run(1)
	w.submit(fare)
	w.run(2 * untilFinal)
	if said.Class() == protocol.Refused {
		w.wantUncharged(fare)
	}
}

func TestAnUndeclaredRestoreOpensNoSecondGate(t *testing.T) {
	knownbug.Open(t, "B10")
	w := newWorldWithOrders(t)
	backup := w.snapshot()
	fare := w.order(pay, alice, bob, 1)
	w.wantAdmit(fare, firstGate, "")
	w.restart(backup)
	w.run(2)
	if w.present(ordering.Tap{Request: *fare, Purpose: ordering.Admit, Attempt: secondGate}).Failure == "" {
		t.Fatal("P11: the fare has opened a second gate")
	}
}

func TestAThiefsBatchIsNotTakenForLostRecords(t *testing.T) {
	knownbug.Open(t, "S11")
	w := newWorldWithOrders(t)
	unsent := w.order(pay, alice, bob, 1)
	w.stealWhileAway()
	w.wantUnrecorded(unsent.ID(w.genesis.Chain), protocol.NotFound)
	w.wantAdmit(unsent, firstGate, "")
}

func TestAForgottenRefusalKeepsItsReasonAfterATopUp(t *testing.T) {
	knownbug.Open(t, "N314")
	w, fare := forgottenOverdraft(t)
	w.confirm(w.request(pay, carol, alice, 2))
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
}

func TestAConfirmationOutlivesAnOutageThatIsLongerThanItsLife(t *testing.T) {
	knownbug.Open(t, "J7")
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, 1)
	fare.Expiry = w.tip().Height + 10
	id := w.confirm(w.signed(fare))
	w.mine(20)
	w.submit(w.request(deposit, carol, carol, 1)) // whose last call takes the clock past the expiry
	w.mine(int(protocol.MinDeadline) + 1)
	w.run(2 * untilFinal)
	w.wantFinal(id)
}

func TestARefusalKeepsItsReasonOnceItsNonceIsUsed(t *testing.T) {
	knownbug.Open(t, "N314")
	w := newWorldWithOrders(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	for range 2 * protocol.MaxGaps { // each leaves a gap
		w.nonce++
		w.confirm(w.request(pay, alice, alice, 1))
		w.mine(1)
	}
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
}

func TestAPlainFareThatFailedInTheQueueIsNotCalledUsed(t *testing.T) {
	knownbug.Open(t, "N1525")
	w := newWorldWithOrders(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.failInTheQueue(fare)
	w.wantAdmit(fare, firstGate, "")
}

func TestADeclinedAttemptStaysSoOnceAnothersPaymentIsFinal(t *testing.T) {
	knownbug.Open(t, "N1524")
	w := newWorldWithOrders(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	declined := ordering.Tap{Request: *fare, Attempt: firstGate}
	first := w.tell(declined)
	w.confirm(w.request(pay, carol, alice, 2))
	w.confirm(fare)
	w.run(2 * untilFinal)
	if again := w.tell(declined); again != first {
		t.Errorf("it was told %s, and its copy gets %s, which a gateway looks up and confirms", first, again)
	}
}
