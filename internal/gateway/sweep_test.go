package gateway

import (
	"testing"
	"time"
)

func TestTheIntervalBetweenGroupsSettlesByTheRate(t *testing.T) {
	for perSecond, want := range map[float64]time.Duration{
		1_000:   groupInterval,
		60_000:  groupInterval,
		96_000:  groupInterval * 3 / 2,
		500_000: longestGroupInterval,
	} {
		for _, interval := range []time.Duration{0, time.Second} {
			for range 10 {
				interval = intervalAfter(int(perSecond * interval.Seconds()))
			}
			if (interval - want).Abs() > want/50 {
				t.Errorf("at %v a second it is %v, and not %v", perSecond, interval, want)
			}
		}
	}
}
