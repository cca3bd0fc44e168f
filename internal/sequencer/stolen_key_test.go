package sequencer

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// steal has a thief get an empty batch into each of so many blocks, ahead of the sequencer's.
func (w *world) steal(blocks int) {
	for range blocks {
		w.stealOne()
		w.round()
		w.mine(1)
	}
}

func (w *world) stealOne() {
	tip := w.tip()
	clock := w.genesis.Params.Eligible(tip.Height + 1)
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(clock)))
	w.must(w.Post(w.t.Context(), builder.Seal(w.genesis.Chain, w.signer, tip.Inbox.Batch, w.block(clock).Queue).Encoded)[0].Err)
}

func (w *world) askAbout(id protocol.Hash) *kestrelv1.GetConfirmationResponse {
	w.t.Helper()
	question := &kestrelv1.QueryRequest_Confirmation{Confirmation: &kestrelv1.GetConfirmationRequest{Id: id.String()}}
	answer, err := (&service{sequencer: w.batcher.sequencer}).Query(w.t.Context(), &kestrelv1.QueryRequest{Question: question})
	w.must(err)
	return answer.GetConfirmation()
}

// P7. No disk is lost.
func TestAFareOutlivesAThiefWhoPostsWhileTheSequencerIsAway(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.confirm(w.order(pay, alice, bob, 1))
	w.stealWhileAway()
	w.wantFinal(fare)
}

// The same disks and blocks could be a backup's, whose successor dropped this fare for certain.
func TestAPlainFareThatSuchAThiefLosesIsNotDeniedAndCanBeCollected(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	request := w.request(pay, alice, bob, 1)
	fare := w.confirm(request)
	w.stealWhileAway()
	w.wantUnrecorded(fare, protocol.RecordsLost)
	if verdict := w.present(ordering.Tap{Request: *request, Attempt: secondGate, Height: w.tip().Height}); verdict.Failure != "" {
		t.Fatalf("its payee's collect got %s", verdict.Failure)
	}
	w.run(untilFinal)
	w.wantFinal(fare)
}

// stealWhileAway keeps the sequencer away until a thief's batch is final.
func (w *world) stealWhileAway() {
	w.mine(1)
	w.stealOne()
	w.mine(untilFinal)
	w.restart(w.snapshot())
	w.run(2 * untilFinal)
}

// C16.
func TestAFareThatAThiefKeepsOutIsNotCalledConfirmed(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	posted := w.confirm(w.request(pay, alice, bob, 1))
	w.run(3)
	keptOut := w.confirm(w.request(pay, alice, bob, 2))
	w.mine(1)
	w.steal(3)
	if w.offer(w.request(pay, alice, bob, 3)) == nil {
		t.Fatal("it confirms what it cannot post")
	}
	if answer := w.askAbout(posted); answer.GetDropped() != "" {
		t.Fatalf("a fare that is posted is %v", answer)
	}
	for _, restarted := range []bool{false, true} {
		if restarted {
			w.restart(w.snapshot())
		}
		w.steal(70)
		if said := w.batcher.whyNotConfirming(); !strings.Contains(said, "stolen") {
			t.Errorf("the leader says %q", said)
		}
		if answer := w.askAbout(keptOut); answer.GetDropped() == "" || !answer.GetProvisional() {
			t.Fatalf("70 blocks later, the fare is %v", answer)
		}
	}

	w.run(2) // the thief has stopped
	if answer := w.askAbout(keptOut); answer.GetDropped() != "" {
		t.Fatalf("once it is posted, the fare is %v", answer)
	}
	w.run(untilFinal)
	w.wantFinal(keptOut)
	w.must(w.offer(w.request(pay, alice, bob, 3)))
}

func (promptGroup) ReadIndex(context.Context) error { return nil }

// N1291. No key is stolen. The first group was only frozen, and a second took its place for a while.
func TestAGroupThatThawsOpensNoSecondGateForItsStandInsFare(t *testing.T) {
	w := newWorldWithOrders(t)
	w.batcher.Now = func() time.Time { return time.Time{}.Add(time.Minute) }
	w.batcher.askIfDue(t.Context())
	w.run(2 * untilFinal)
	frozen := w.batcher
	frozenStandby := w.standby

	w.loseDisks(nil)
	w.run(2)
	fare := w.order(pay, alice, bob, 1)
	w.wantAdmit(fare, firstGate, "")

	w.batcher = frozen
	w.standby = frozenStandby
	w.run(untilFinal)
	w.wantUnrecorded(fare.ID(w.genesis.Chain), protocol.RecordsLost)
	w.wantAdmit(fare, secondGate, protocol.OutcomeUnknown)
}

// S11. A stand-in on snapshots of the volumes knows of no loss, so it admits even a ticket that is older than itself.
func TestAGroupThatThawsOpensNoSecondGateForAnOldTicket(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, 1)
	w.run(2)
	frozen := w.batcher
	frozenStandby := w.standby

	w.restart(w.snapshot())
	w.confirm(w.order(pay, bob, alice, 1))
	w.run(2)
	w.wantAdmit(fare, firstGate, "")

	w.batcher = frozen
	w.standby = frozenStandby
	w.run(untilFinal)
	w.wantAdmit(fare, secondGate, protocol.OutcomeUnknown)
}

// N476. The sequencer knows that it confirmed this fare, and that it has left it out.
func TestAPlainFareThatIsLeftOutInDoubtIsReportedAsDropped(t *testing.T) {
	w := newWorldWithOrders(t)
	request := w.request(pay, alice, bob, 1)
	fare := w.confirm(request)
	w.stealWhileAway()
	w.wantDropped(fare, protocol.WrongParent, false)
	w.wantUncharged(request)
	w.confirm(request)
	w.run(untilFinal)
	w.wantFinal(fare)
}
