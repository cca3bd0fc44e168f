package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestATapWithNoTimeForAnAnswerTellsAQueueFromDistance(t *testing.T) {
	const took, patience = 300 * ms, 200 * ms
	for name, c := range map[string]struct {
		said  []error
		pause time.Duration
		want  protocol.Code
	}{
		"an overload":              {said: []error{protocol.Busy}, want: protocol.Busy},
		"a long way":               {want: protocol.Unavailable},
		"an overload, then outage": {said: []error{protocol.Busy, protocol.Unavailable}, want: protocol.Unavailable},
		"an overload, then quiet":  {said: []error{protocol.Busy}, pause: answerTime, want: protocol.Unavailable},
	} {
		s := newScript("only")
		for _, answer := range append(make([]error, 10), c.said...) {
			sent := s.offer(1)
			s.wait(took)
			s.answer(answer, sent...)
		}
		s.wait(c.pause)
		tap := s.add(patience)
		s.wait(patience)
		sent := slices.DeleteFunc(s.take(), func(m Message) bool { return m.Tap != tap })
		if len(sent) > 0 || protocol.CodeOf(tap.Err) != c.want {
			t.Errorf("after %s, the tap was sent %d times and ended with %v, and not %v", name, len(sent), tap.Err, c.want)
		}
	}
}
