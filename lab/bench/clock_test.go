package bench

import (
	"testing"
	"time"
)

func TestClockSkipsAheadAndStandsAtCues(t *testing.T) {
	const hour = time.Hour
	s := &Stage{Start: time.Now().Add(-2 * hour)}
	s.clock.set(0, 0, []time.Duration{hour, 10 * hour, 20 * hour})
	want := func(when string, at time.Duration) {
		t.Helper()
		if now := s.Now(); now < at || now > at+time.Minute {
			t.Errorf("%s the clock reads %v, not %v", when, now, at)
		}
	}
	want("an hour after a cue that was not given", hour)
	s.Cue()
	want("once it is given", hour)
	s.skipTo(5 * hour)
	s.skipTo(3 * hour)
	want("after a skip ahead, and one back", 5*hour)
	s.skipTo(15 * hour)
	want("after a skip past a cue", 10*hour)
	s.Cue()
	s.Cue()
	want("after a cue that came early", 20*hour)

	for elapsed, reading := range map[time.Duration]time.Duration{-time.Second: -time.Second, hour / 2: hour / 2, 3 * hour / 2: hour} {
		if got := s.clock.readPast(elapsed); got != reading {
			t.Errorf("%v after the start the clock read %v, not %v", elapsed, got, reading)
		}
	}
}
