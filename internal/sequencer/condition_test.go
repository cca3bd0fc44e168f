package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAReplicaThatHearsHeadersAndCannotReadTheQueueMakesNoProgress(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	sound := w.leader.condition()
	if sound.Obstacle != "" || sound.Progress != uint64(w.height()) {
		t.Fatalf("at height %d a sound replica is in the condition %+v", w.height(), sound)
	}
	w.mine(20)
	w.leader.hear(client.Event{Block: w.chain.Block(w.height())})
	if now := w.leader.condition(); now != sound {
		t.Fatalf("its condition went from %+v to %+v", sound, now)
	}
}

func TestOnlyAPostThatTheInboxHasNotJudgedIsOverdue(t *testing.T) {
	for outcome, overdue := range map[error]bool{
		nil: false, protocol.WrongParent: false, protocol.SkipsOverdue: false, protocol.BehindFallback: false,
		protocol.Unavailable: true, protocol.OutcomeUnknown: true, protocol.Forbidden: true, protocol.TooLarge: true,
	} {
		var posts pendingPost
		for height := range unansweredBlocks {
			posts.sending(new(protocol.Tx), height)
			posts.ended(outcome)
			if posts.overdue(height) != nil {
				t.Fatalf("%v: it is overdue after %d blocks", outcome, height)
			}
		}
		if got := posts.overdue(unansweredBlocks) != nil; got != overdue {
			t.Errorf("%v: overdue is %v", outcome, got)
		}
	}
}

func TestAnAnsweredProbeDoesNotHideAPostInWhichTheLeaderHangs(t *testing.T) {
	var posts pendingPost
	posts.sending(new(protocol.Tx), 0)
	posts.probed(nil)
	if posts.overdue(unansweredBlocks) == nil {
		t.Fatal("the leader still waits, and nothing is overdue")
	}
	posts.ended(protocol.OutcomeUnknown)
	posts.probed(nil)
	if posts.overdue(unansweredBlocks) != nil {
		t.Fatal("the replica could post again, and a batch is still overdue")
	}
}
