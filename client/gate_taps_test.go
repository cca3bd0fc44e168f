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
