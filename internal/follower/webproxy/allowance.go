package webproxy

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/protocol"
)

// To a node, all that the relay passes on comes from one address, which the follower
// also needs for following. So the relay limits the total, and shares it out itself.
const (
	// costPerSecond is how fast calls are passed on. A plain one costs 1.
	costPerSecond = 1000
	costBurst     = 100
	// maxCallsAtOnce counts those that wait for their turn, and those that wait for a node.
	maxCallsAtOnce = 1024
	// callGracePeriod is how long a call is safe from eviction while every address holds just one.
	callGracePeriod = time.Second
)

var errCrowdedOut = protocol.Busy.With("this follower is relaying all that it can, and your address has had its share")

// allowance shares the calls to one upstream among the addresses that they come from.
// An address alone may use all of it. Each of n addresses can always have an nth.
type allowance struct {
	open fair.Quota
	rate *fair.Limiter
}

func newAllowance() *allowance {
	return &allowance{
		open: fair.Quota{Limit: maxCallsAtOnce, GracePeriod: callGracePeriod},
		rate: fair.NewLimiter(costPerSecond, costBurst),
	}
}

// do runs a call from host:port in that address's turn. If the call has to make room for
// an address that holds fewer, its context ends, with the cause errCrowdedOut.
func (a *allowance) do(ctx context.Context, caller string, cost int, call func(context.Context) error) error {
	remote, _ := netip.ParseAddrPort(caller) // those that are not IP share the zero source
	source := fair.SourceOf(remote.Addr())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hold := a.open.Take(source, 1, func() { cancel(errCrowdedOut) })
	if hold == nil {
		return errCrowdedOut
	}
	defer hold.Release()

	if err := a.rate.Wait(ctx, source, cost); err != nil {
		return errCrowdedOut
	}
	return call(ctx)
}
