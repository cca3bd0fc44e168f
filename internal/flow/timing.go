package flow

import (
	"cmp"
	"time"
)

// driftDivisor allows for two crystals that are each 100 parts in a million out.
const driftDivisor = 5000

// roundTrip is a smoothed time for one gateway's answers, after TCP's. No answer can be quicker
// than the way is long, so a quick one is believed at once. A slow one is more often a stall
// than a longer way, so it counts for no more than the timeout, and all that one stall held up count once.
type roundTrip struct {
	smoothed, variation time.Duration
	sampled             Time
}

func (r *roundTrip) timeout() time.Duration {
	return r.smoothed + min(max(4*r.variation, leastSlack), mostSlack)
}

// sample takes in an answer, and reports whether it was prompt.
func (r *roundTrip) sample(sentAt, now Time) (prompt bool) {
	took := min(now-sentAt, r.timeout())
	if sentAt >= r.sampled {
		excess := max(took-r.smoothed, 0)
		r.variation += (excess - r.variation) / 4
		r.smoothed += excess / 2
		r.sampled = now
	}
	r.smoothed = min(r.smoothed, took)
	return took == now-sentAt
}

// farClock is a gateway's clock as its answers show it, which is behind by the way back. Only the last two
// count: one answer that was held up misleads nobody, and nor for long does a clock that has been suspended.
type farClock struct {
	lead   time.Duration // over the gate's own
	last   time.Duration // the lead that the last answer showed
	readAt Time
}

func (c *farClock) read(shown time.Duration, now Time) {
	if shown > 0 {
		before := c.last
		c.last = shown - now
		c.lead = max(c.last, cmp.Or(before, c.last))
		c.readAt = now
	}
}

// at returns the most that it may show at a time of the gate's, or 0 if it has not been read or the time is far off.
func (c *farClock) at(then, now Time) time.Duration {
	if c.readAt == 0 || then-now > time.Hour {
		return 0
	}
	return max(then+c.lead+(then-c.readAt)/driftDivisor, time.Millisecond)
}
