package flow

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// longestWaitBeside loses the first gateway together with the leader, under one fare in each period.
// So many other taps, which come at earlyAt from then, are told too_early for as long as they last.
func longestWaitBeside(early int, earlyAt, period time.Duration) (longest time.Duration) {
	const lostAt, election, life = 3 * time.Second, 280 * ms, 3 * time.Second
	s := newScript("first", "standby")
	fares := map[*Tap]bool{}
	for at := time.Duration(0); at < 9*time.Second; at += ms {
		if at == lostAt+earlyAt {
			for range early {
				s.add(life)
			}
		}
		if at%period == 0 && at < 5*time.Second {
			fares[s.add(life)] = true
		}
		s.wait(ms)
		answers := func(l *Line) bool { return l != s.lines[0] || at < lostAt }
		for _, l := range s.lines {
			if l.isPinged && answers(l) {
				s.Echoed(l, Answer{}, s.now)
				s.act()
			}
		}
		for t := range fares {
			longest = max(longest, s.now-t.added)
		}
		if at >= lostAt && at < lostAt+election {
			continue
		}
		for _, c := range s.take() {
			if answers(c.Line) && fares[c.Tap] {
				s.answer(nil, c)
				delete(fares, c.Tap)
			} else if answers(c.Line) && s.now < c.Tap.Deadline {
				s.answer(protocol.TooEarly, c)
			}
		}
	}
	return longest
}

// N820.
func TestATapThatIsTooEarlyKeepsNoFareFromTheStandby(t *testing.T) {
	for _, early := range []int{0, 1, 2} {
		for earlyAt := -2000 * ms; earlyAt < 1500*ms; earlyAt += 100 * ms {
			for _, period := range []time.Duration{70 * ms, 170 * ms, 310 * ms, 430 * ms, 710 * ms} {
				if longest := longestWaitBeside(early, earlyAt, period); longest > 300*ms {
					t.Errorf("beside %d from %v, with one in %v, a fare waited %v", early, earlyAt, period, longest)
				}
			}
		}
	}
}

// N820.
func TestTapsThatWereTooEarlyFollowTheFirstThatSucceeds(t *testing.T) {
	s := newScript("only")
	s.answer(protocol.TooEarly, s.offer(100)...)
	s.wait(100 * ms)
	for _, want := range []int{1, 2, 4, 8} {
		sent := s.take()
		if len(sent) < want || want == 1 && len(sent) > 1 {
			t.Fatalf("it sent %d again, and not %d", len(sent), want)
		}
		s.answer(nil, sent...)
	}
}

func TestTapsThatStayTooEarlyTakeTurnsAtOneASecondAndHoldUpNoOther(t *testing.T) {
	s := newScript("only")
	s.answer(protocol.TooEarly, s.offer(100)...)
	again := map[*Tap]int{}
	for range 100 {
		fare := s.add(time.Hour)
		s.wait(100 * ms)
		for _, sent := range s.take() {
			if sent.Tap == fare {
				s.answer(nil, sent)
			} else {
				again[sent.Tap]++
				s.answer(protocol.TooEarly, sent)
			}
		}
		if fare.sent != 1 {
			t.Fatalf("a fare was sent %d times", fare.sent)
		}
	}
	if len(again) != 10 || slices.Max(slices.Collect(maps.Values(again))) > 1 {
		t.Errorf("in 10 s these were sent again: %v", again)
	}
}

// N881. A refusal shows as well as a confirmation does that their time has come.
func TestTapsThatWereTooEarlyAllGetTheirVerdictsThoughMostAreRefused(t *testing.T) {
	for _, confirmEvery := range []int{1, 3, 1000} {
		s := newScript("only")
		s.answer(protocol.TooEarly, s.offer(200)...)
		verdicts := 0
		for range 100 {
			s.wait(10 * ms)
			for _, sent := range s.take() {
				verdicts++
				if verdicts%confirmEvery == 0 {
					s.answer(nil, sent)
				} else {
					s.answer(protocol.NonceUsed, sent)
				}
			}
		}
		if len(s.timers) > 0 {
			t.Errorf("with one in %d confirmed, %d of 200 have no verdict after a second", confirmEvery, len(s.timers))
		}
	}
}
