package gateway

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// A request that has waited for lateAfter, which is longer than most failovers, shows that
	// there are too many. For tightTime after that the gateway holds no more than it
	// can get answered in heldWork, or leastHeld if that is more.
	lateAfter = 300 * time.Millisecond
	tightTime = 2 * time.Second
	heldWork  = 400 * time.Millisecond
	leastHeld = 1024
	// paceIntervals is how many intervals the pace is averaged over, roughly.
	paceIntervals = 5
)

// admission says how many requests the gateway may hold. Others are told "busy"
// before any work is spent on them.
//
// It goes by time because no length suits every machine. A queue that is only bounded
// stays full under overload, and a slow machine then answers each request just after its
// gate has given up on it: all the work is done, and none of it counts. While nothing is
// late there is no limit but the queues' own, so a burst or a failover turns nobody away.
type admission struct {
	limit atomic.Int64 // 0 for none

	// The uplink's lock guards these.
	answered   int     // in this interval
	pace       float64 // answers in an interval
	tightUntil time.Time
}

// free returns how many more requests there is room for. It may be negative.
func (a *admission) free(holding int) int {
	return int(min(cmp.Or(a.limit.Load(), maxHeld), maxHeld)) - holding
}

// note records requests that the sequencer has answered, or has failed to in time.
func (a *admission) note(answered int, arrived, now time.Time) {
	a.answered += answered
	if now.Sub(arrived) > lateAfter {
		a.tightUntil = now.Add(tightTime)
	}
}

// adjust is due every expiryInterval.
func (a *admission) adjust(now time.Time) {
	a.pace += (float64(a.answered) - a.pace) / paceIntervals
	a.answered = 0
	if now.Before(a.tightUntil) {
		a.limit.Store(max(leastHeld, int64(a.pace*float64(heldWork/expiryInterval))))
	} else {
		a.limit.Store(0)
	}
}
