package listener

import (
	"runtime"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

// A caller can keep the cores busy without ever making a call that a handler would count:
// with pings, calls that it resets or that are refused, or tiny TLS records. So its
// connection is read only as fast as its address's share of a rate limiter pays for that work.

// What an untrusted client's input is taken to cost. These are estimates, for a core of today.
const (
	readCost = 2 * time.Microsecond
	// frameCost is for one of HTTP/2, on top of its two reads.
	frameCost = 2 * time.Microsecond
	callCost  = 80 * time.Microsecond
	fieldCost = 500 * time.Nanosecond
	// lineCost is for a line of HTTP/1.1. Each chunk of a body takes two.
	lineCost = 40 * time.Nanosecond

	// cpuPerToken is the work that costs one token. Less than that is carried over.
	cpuPerToken = 250 * time.Microsecond
	// cpuBurst is how long the share of the cores can be saved up for.
	cpuBurst = 100 * time.Millisecond
)

// newCPULimiter shares half of the cores among the addresses, with a token for each
// cpuPerToken. Until that is used up, nobody waits.
func newCPULimiter() *fair.Limiter {
	perSecond := float64(runtime.GOMAXPROCS(0)) / 2 / cpuPerToken.Seconds()
	return fair.NewLimiter(perSecond, int(perSecond*cpuBurst.Seconds()))
}

// chargeCPU waits until work that a caller has caused is paid for. It applies to the callers whose
// rate of calls is limited. It reports false once the connection is closed, and the work must then
// be left undone: what many callers that hang up have left in buffers would be served all at once.
func (s *socket) chargeCPU(cost time.Duration) bool {
	if !s.caller.isRateLimited() {
		return true
	}
	s.unbilled.Add(int64(cost))
	for s.unbilled.Load() >= int64(cpuPerToken) {
		s.unbilled.Add(-int64(cpuPerToken))
		if err := s.listener.cpu.Charge(s.ctx, s.caller.Source(), 1); err != nil {
			return false
		}
	}
	return s.ctx.Err() == nil
}

// ThrottleCall waits for the caller's turn at the cores, given the number of a request's header
// fields, and reports whether it is still there. A call of HTTP/2 was paid for as its frames were read.
func (c Caller) ThrottleCall(fields int) bool {
	return c.socket.chargeCPU(callCost + time.Duration(fields)*fieldCost)
}
