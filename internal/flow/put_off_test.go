package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N920. A few riders are told busy or too_early wherever they are sent. They use up their gate's tokens, and are all that its standby is sent.
func TestRidersWhoArePutOffKeepNoFareAtALostSite(t *testing.T) {
	const election, patience = 180 * ms, 3 * time.Second
	for _, every := range []time.Duration{15 * ms, 100 * ms, 700 * ms} {
		w := newWorld(t, 1, "a", "b")
		w.addGates(32, 2, 2)
		putOffSome := func(f *fare) {
			if w.random.Int64N(int64(every+300*ms)) < int64(every) {
				f.putOff = []error{protocol.Busy, protocol.TooEarly}[w.random.IntN(2)]
			}
		}
		for round := range 6 {
			w.ride(8*time.Second, every, patience, putOffSome)
			w.afflict(paused, round%2)
			w.stalledUntil = w.now + election
			fares := w.ride(4*time.Second, every, patience, putOffSome)
			w.afflict(sound, round%2)
			w.run(100 * ms)
			fares = slices.DeleteFunc(fares, func(f *fare) bool { return f.putOff != nil })
			if longest := slices.Max(waits(fares)); longest > 500*ms {
				t.Errorf("with a tap each %v, a fare waited %v in round %d", every, longest, round)
			}
		}
	}
}

// G3.
func TestATapThatWasPutOffSaysSoWhateverFollows(t *testing.T) {
	for name, first := range map[string]Answer{
		"too early":     {Err: protocol.TooEarly},
		"a busy sender": {Err: protocol.Busy.PutOff()},
		"in doubt":      {Err: protocol.OutcomeUnknown.PutOff()},
		"looked up":     {Err: protocol.OutcomeUnknown.PutOff(), Interim: true},
	} {
		for _, later := range []error{nil, protocol.Busy, protocol.OutcomeUnknown} {
			s := newScript("first", "standby")
			tap := s.add(400 * ms)
			sent := s.take()[0]
			first.Tag = sent.Tag
			s.Answered(sent.Line, first, s.now)
			s.act()
			for range 40 {
				s.wait(10 * ms)
				if later != nil {
					s.answer(later, s.take()...)
				}
			}
			if protocol.PutOffWith(tap.Err) != protocol.CodeOf(first.Err) {
				t.Errorf("%s, and then %v: it ends with %v", name, later, tap.Err)
			}
		}
	}
}

func TestTheAnswerAfterAnInterimOneCounts(t *testing.T) {
	s := newScript("only")
	tap := s.add(400 * ms)
	sent := s.take()[0]
	s.Answered(sent.Line, Answer{Tag: sent.Tag, Err: protocol.OutcomeUnknown.PutOff(), Interim: true}, s.now)
	s.wait(300 * ms)
	s.Answered(sent.Line, Answer{Tag: sent.Tag, Position: 7, LookedUp: true}, s.now)
	if tap.Err != nil || tap.Position != 7 {
		t.Errorf("it ends at position %d, with %v", tap.Position, tap.Err)
	}
}

func TestNoRunOfTicketsThatArePutOffLosesALine(t *testing.T) {
	s := newScript("only")
	for range 20 {
		s.add(400 * ms)
		for range 40 {
			s.answer(protocol.OutcomeUnknown.PutOff(), s.take()...)
			s.wait(10 * ms)
		}
	}
	if s.lines[0].health(s.now) != well {
		t.Error("the line is lost, though it has answered every tap")
	}
}

func TestOneRidersWaitIsNoOverloadOfHerGate(t *testing.T) {
	s := newScript("only")
	s.add(time.Second)
	for range 40 {
		s.answer(protocol.Busy.PutOff(), s.take()...)
		s.wait(10 * ms)
		if s.lines[0].busyAt != 0 || s.lines[0].lastFault != 0 {
			t.Fatalf("her gate takes it for an overload, or her line for faulty: %+v", s.lines[0])
		}
	}
}
