package listener

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

// A caller can keep the cores busy without ever making a call that a handler would count:
// with pings, calls that it resets or that are refused, or tiny TLS records. So its
// connection is read only as fast as its address's turns pay for that work.

// What a stranger's input is taken to cost. These are estimates, for a core of today.
const (
	readCost = 2 * time.Microsecond
	// frameCost is for one of HTTP/2, on top of its two reads.
	frameCost = 2 * time.Microsecond
	callCost  = 80 * time.Microsecond
	fieldCost = 500 * time.Nanosecond
	// lineCost is for a line of HTTP/1.1. Each chunk of a body takes two.
	lineCost = 40 * time.Nanosecond

	// installment is paid in one turn. Less than that is owed until more comes.
	installment = 250 * time.Microsecond
	// effortBurst is how long the share of the cores can be saved up for.
	effortBurst = 100 * time.Millisecond
)

// effort shares half of the cores among the addresses. Until that is used up, nobody waits.
type effort struct {
	line *fair.Scheduler
	rate *rate.Limiter // of installments
}

func newEffort() effort {
	perSecond := float64(runtime.GOMAXPROCS(0)) / 2 / installment.Seconds()
	return effort{
		line: fair.NewScheduler(1),
		rate: rate.NewLimiter(rate.Limit(perSecond), int(perSecond*effortBurst.Seconds())),
	}
}

// spend waits until work that a caller has caused is paid for. It applies to the callers whose
// rate of calls is limited. It reports false once the connection is closed, and the work must then
// be left undone: what a crowd that hangs up has left in buffers would be served all at once.
func (s *socket) spend(cost time.Duration) bool {
	if !s.caller.isRated() {
		return true
	}
	s.owed.Add(int64(cost))
	effort := &s.door.effort
	for s.owed.Load() >= int64(installment) {
		s.owed.Add(-int64(installment))
		err := effort.line.Do(s.ctx, s.caller.Source(), func() {
			// Not with the connection's context: whoever hung up during a turn would have it for nothing.
			_ = effort.rate.Wait(s.door.ctx) // it fails only once the door is closed
		})
		if err != nil {
			return false
		}
	}
	return s.ctx.Err() == nil
}

// PayForCall waits for the caller's turn at the cores, given the number of a request's header
// fields, and reports whether it is still there. A call of HTTP/2 was paid for as its frames were read.
func (c Caller) PayForCall(fields int) bool {
	return c.socket.spend(callCost + time.Duration(fields)*fieldCost)
}
