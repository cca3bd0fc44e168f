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
	sent, wait := first, 2*lateAfter
	for _, want := range []int{4, 8, 16} { // half, and then twice as many for each prompt round
		for _, tap := range sent {
			book.answer(tap.tag, nil, tap.sentAt.Add(wait))
		}
		if sent, wait = send(0), 0; len(sent) != want {
			t.Fatalf("it sent %d taps, and not %d", len(sent), want)
		}
	}
}
