package flow

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N569. One sender's tap is told busy, as it is behind her own gaps. Then the gateway falls silent, and the standby is well.
func TestOneBusyDoesNotSpoilAFailover(t *testing.T) {
	s := newScript("first", "standby")
	s.answer(protocol.Busy, s.offer(1)...)
	s.wait(50 * ms)
	s.answer(nil, s.take()...)
	s.offer(1)
	s.wait(100 * ms)
	if len(s.take()) == 0 {
		t.Error("after 100 ms of silence no copy has left")
	}
}

// "Try again" promises that nothing was charged, so only a tap that never left may end in it.
func TestATapThatWasKeptBackTellsAnOutageFromAnOverload(t *testing.T) {
	for said, want := range map[protocol.Code]protocol.Code{
		protocol.Busy: protocol.Busy, protocol.InsufficientFunds: protocol.Busy,
		protocol.Unavailable: protocol.Unavailable, protocol.OutcomeUnknown: protocol.Unavailable,
		protocol.BadSignature: protocol.Unavailable, // a gateway refuses a forgery with no sequencer
	} {
		const life = 100 * ms
		s := newScript("only")
		s.add(ms)
		s.answer(said, s.take()...)
		s.wait(ms)
		s.lines[0].window = 1
		left := s.add(life + ms)
		kept := s.add(life)
		s.wait(life + ms)
		if protocol.CodeOf(kept.Err) != want || protocol.CodeOf(left.Err) != protocol.OutcomeUnknown {
			t.Errorf("after %s, the tap that was kept ended with %v, and the one that left with %v", said, kept.Err, left.Err)
		}
	}
}

func TestATapThatWasShedEndsAsBusyUnlessAnOutageHasShownSince(t *testing.T) {
	type event struct {
		sentAt, answeredAt time.Duration // since the tap that was shed was added
		answer             error
	}
	const second = time.Second
	for _, c := range []struct {
		name   string
		events []event
		want   protocol.Code
	}{
		{"only an overload", []event{{second, second, protocol.Busy}}, protocol.Busy},
		{"an outage before it", []event{{-second, -second, protocol.Unavailable}}, protocol.Busy},
		{"an outage", []event{{second, second, protocol.Unavailable}}, protocol.Unavailable},
		{"a gateway that does not know", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, protocol.Busy}}, protocol.Unavailable},
		{"a verdict from before the outage", []event{{second, second, protocol.Unavailable}, {0, 2 * second, nil}}, protocol.Unavailable},
		{"a forgery", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, protocol.BadSignature}}, protocol.Unavailable},
		{"an outage that is over", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, nil}}, protocol.Busy},
	} {
		s := newScript("only")
		shed := s.add(time.Hour)
		s.answer(protocol.Busy, s.take()...)
		for _, e := range c.events {
			s.Answered(s.lines[0], Answer{Tag: uint64(s.now + e.sentAt), Err: e.answer}, s.now+e.answeredAt)
		}
		s.Tick(shed.Deadline)
		if protocol.CodeOf(shed.Err) != c.want {
			t.Errorf("after %s, the tap ended with %v, and not %v", c.name, shed.Err, c.want)
		}
	}
}
