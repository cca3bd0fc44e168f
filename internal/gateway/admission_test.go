package gateway

import (
	"testing"
	"time"
)

func TestAdmissionTightensOnlyWhileAnswersAreLate(t *testing.T) {
	var a admission
	now := time.Now()
	// run answers so many requests in each interval, all after the same wait.
	run := func(span time.Duration, answers int, wait time.Duration) {
		for end := now.Add(span); now.Before(end); now = now.Add(expiryInterval) {
			a.note(answers, now.Add(-wait), now)
			a.adjust(now)
		}
	}
	run(time.Minute, 10, lateAfter)
	if a.free(0) != maxHeld {
		t.Error("a burst is turned away, though nothing was late")
	}
	run(time.Minute, 1000, time.Second)
	if a.free(3990) <= 0 || a.free(4000) > 0 {
		t.Errorf("at 10,000 late answers a second, the limit is %d", a.limit.Load())
	}
	run(time.Minute, 0, time.Second)
	if a.free(0) != leastHeld {
		t.Errorf("with no answers, the limit is %d", a.limit.Load())
	}
	run(tightTime, 10, 0)
	if a.free(0) != maxHeld {
		t.Error("the limit outlasts the overload")
	}
}
