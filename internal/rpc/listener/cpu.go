package listener

import (
	"runtime"
	"time"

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

// newCPULimiter shares half of the cores among the addresses, with a token for each
// installment. Until that is used up, nobody waits.
func newCPULimiter() *fair.Limiter {
	perSecond := float64(runtime.GOMAXPROCS(0)) / 2 / installment.Seconds()
	return fair.NewLimiter(perSecond, int(perSecond*effortBurst.Seconds()))
}

// spend waits until work that a caller has caused is paid for. It applies to the callers whose
// rate of calls is limited. It reports false once the connection is closed, and the work must then
// be left undone: what a crowd that hangs up has left in buffers would be served all at once.
func (s *socket) spend(cost time.Duration) bool {
	if !s.caller.isRated() {
		return true
	}
	s.owed.Add(int64(cost))
	for s.owed.Load() >= int64(installment) {
		s.owed.Add(-int64(installment))
		if err := s.door.cpu.Charge(s.ctx, s.caller.Source(), 1); err != nil {
			return false
		}
	}
	return s.ctx.Err() == nil
}

// ThrottleCall waits for the caller's turn at the cores, given the number of a request's header
// fields, and reports whether it is still there. A call of HTTP/2 was paid for as its frames were read.
func (c Caller) ThrottleCall(fields int) bool {
	return c.socket.spend(callCost + time.Duration(fields)*fieldCost)
}
