package client

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestParkedTapsFollowSuccessesUnlessAboutToExpire(t *testing.T) {
	var book tapBook
	now := time.Now()
	for i := range 10 { // tags 1 to 10, which expire after as many minutes
		book.add(&tap{deadline: now.Add(time.Duration(i+1) * time.Minute)})
	}
	for _, sent := range book.takeOutbox(nil)[:9] {
		book.answer(sent.tag, protocol.Busy, now)
	}
	late := now.Add(3*time.Minute - answerTime/2)
	book.answer(10, nil, late)
	if retried := book.takeOutbox(nil); len(retried) != 2 || retried[0].tag != 4 || retried[1].tag != 5 {
		t.Fatalf("after one success these were tried again: %+v", retried)
	}
	expired := book.expire(now.Add(3*time.Minute), false)
	for _, tap := range expired {
		if protocol.CodeOf(tap.failure) != protocol.Busy {
			t.Errorf("tap %d ended with %v", tap.tag, tap.failure)
		}
	}
	if len(expired) != 3 {
		t.Errorf("%d taps expired, and not 3", len(expired))
	}
}

func TestAGateKeepsTapsBackFromAGatewayThatIsFarBehind(t *testing.T) {
	var book tapBook
	now := time.Now()
	send := func(count int) []*tap {
		for range count {
			book.add(&tap{deadline: now.Add(time.Hour)})
		}
		return book.takeOutbox(nil)
	}
	first := send(8)
	book.window.check(book.sent, time.Now().Add(2*lateAfter))
	if more := send(100); len(first) != 8 || len(more) != 0 {
		t.Fatalf("it sent %d taps, and %d more when those were late", len(first), len(more))
	}
	sent := first
	wait := 2 * lateAfter
	for _, want := range []int{4, 8, 16} { // half, and then twice as many for each prompt round
		for _, tap := range sent {
			book.answer(tap.tag, nil, tap.sentAt.Add(wait))
		}
		sent = send(0)
		wait = 0
		if len(sent) != want {
			t.Fatalf("it sent %d taps, and not %d", len(sent), want)
		}
	}
}

// "Try again" promises that nothing was charged, so only a tap that never left may end in it.
func TestATapThatWasKeptBackSaysWhetherItEverLeft(t *testing.T) {
	var book tapBook
	deadline := time.Now().Add(time.Hour)
	left := &tap{deadline: deadline}
	stayed := &tap{deadline: deadline}
	book.window.size = 1
	book.add(left)
	book.add(stayed)
	book.takeOutbox(nil)
	book.streamLost()
	book.answer(left.tag, protocol.Busy, time.Now().Add(time.Hour)) // too late to say what became of it
	left.lastTry = time.Time{}
	stayed.lastTry = time.Time{}
	if sent := book.takeOutbox(nil); len(sent) != 0 {
		t.Fatalf("%d taps were sent too late to be answered", len(sent))
	}
	if expired := book.expire(deadline, false); len(expired) != 2 ||
		protocol.CodeOf(left.failure) != protocol.OutcomeUnknown || protocol.CodeOf(stayed.failure) != protocol.Busy {
		t.Errorf("%d expired: the one that left with %v, and the other with %v", len(expired), left.failure, stayed.failure)
	}
}

func TestATapThatWasKeptBackTellsAnOutageFromAnOverload(t *testing.T) {
	for said, want := range map[protocol.Code]protocol.Code{
		protocol.Busy: protocol.Busy, protocol.InsufficientFunds: protocol.Busy,
		protocol.Unavailable: protocol.Unavailable, protocol.OutcomeUnknown: protocol.Unavailable,
	} {
		book := tapBook{window: window{size: 1}}
		now := time.Now()
		book.add(&tap{deadline: now.Add(time.Hour)})
		book.answer(book.takeOutbox(nil)[0].tag, said, now.Add(lateAfter))
		kept := &tap{deadline: now.Add(lateAfter)}
		book.add(&tap{deadline: now.Add(time.Hour)})
		book.add(kept)
		book.takeOutbox(nil)
		book.expire(kept.deadline, false)
		if protocol.CodeOf(kept.failure) != want {
			t.Errorf("after the gateway had said %s, it ended with %v", said, kept.failure)
		}
	}
}

func TestATapThatAnEarlierCopySettledIsNotSentAgain(t *testing.T) {
	var book tapBook
	now := time.Now()
	for range 3 {
		book.add(&tap{deadline: now.Add(time.Hour)})
	}
	book.takeOutbox(nil)
	book.answer(1, protocol.Busy, now) // parked
	book.streamLost()                  // the other two are in the outbox
	if book.settle(3, protocol.Busy, now) != nil {
		t.Fatal(`"try again" was taken for a verdict`)
	}
	if book.settle(1, nil, now) == nil || book.settle(2, protocol.InsufficientFunds, now) == nil || book.settle(2, nil, now) != nil {
		t.Fatal("a tap was not settled exactly once")
	}
	if again := book.takeOutbox(nil); len(again) != 1 || again[0].tag != 3 || book.sent != 1 {
		t.Fatalf("these were sent again: %+v", again)
	}
}

func TestAPromptPingOpensNoWindowToAGatewayThatIsBusy(t *testing.T) {
	book := tapBook{window: window{size: 1}}
	now := time.Now()
	book.add(&tap{deadline: now.Add(time.Hour)})
	book.answer(book.takeOutbox(nil)[0].tag, protocol.Busy, now)
	book.window.echoed(now, now)
	if book.window.size != 1 {
		t.Fatalf("the window is %d", book.window.size)
	}
	later := now.Add(2 * busyTime)
	book.window.echoed(later, later)
	if book.window.size != 2 {
		t.Fatalf("long afterwards the window is %d", book.window.size)
	}
}

// B10. A paused gateway may hold a refusal from before the sequencer lost its disks.
func TestATapWhoseHeightIsRaisedIgnoresAnswersToItsEarlierCopies(t *testing.T) {
	var book tapBook
	now := time.Now()
	book.add(&tap{attempt: 7, deadline: now.Add(time.Hour)})
	first := book.takeOutbox(nil)[0]
	book.answer(first.tag, protocol.OutcomeUnknown, now)
	book.raiseHeight(first.tag, 100)
	book.retryOne(now.Add(time.Minute))
	again := book.takeOutbox(nil)
	if len(again) != 1 || again[0].height != 100 || again[0].attempt != first.attempt {
		t.Fatalf("it sent %+v", again)
	}
	if book.settle(first.tag, protocol.InsufficientFunds, now) != nil {
		t.Fatal("a tap was called declined while its copy could be executed")
	}
	if book.answer(again[0].tag, nil, now) == nil || len(book.pending) != 0 || book.sent != 0 {
		t.Fatalf("its confirmation left %d taps pending, and %d sent", len(book.pending), book.sent)
	}
}
