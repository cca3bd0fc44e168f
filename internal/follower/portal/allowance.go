package portal

import (
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// To a node, all that the relay passes on comes from one address. This is half
	// of what a node takes from one, which leaves the follower room to follow.
	maxCallsPerSecond = 1000
	maxCallsAtOnce    = 256
	// One address gets an eighth of each, so that a stranger cannot use up
	// everyone's. Loopback may be a proxy for many, and is exempt.
	addressShares = 8
	// siteBits is the part of an IPv6 address that one subscriber cannot vary.
	siteBits = 64
)

// allowance counts the calls to one party, by where they come from.
type allowance struct {
	mu               sync.Mutex
	second           int64
	thisSecond, open tally
}

// tally holds only the addresses with a call to their name, so its limit bounds its size.
type tally struct {
	total int
	from  map[netip.Prefix]int
}

func (t *tally) full(site netip.Prefix, exempt bool, limit int) bool {
	return t.total >= limit || !exempt && t.from[site] >= limit/addressShares
}

func (t *tally) add(site netip.Prefix, calls int) {
	if t.from == nil {
		t.from = map[netip.Prefix]int{}
	}
	t.total += calls
	if t.from[site] += calls; t.from[site] == 0 {
		delete(t.from, site)
	}
}

// take admits a call from host:port, until it is released.
func (a *allowance) take(caller string, now time.Time) (release func(), err error) {
	remote, _ := netip.ParseAddrPort(caller) // those that are not IP share the zero prefix
	address := remote.Addr().Unmap()
	site, _ := address.Prefix(min(address.BitLen(), siteBits))

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.second != now.Unix() {
		a.second, a.thisSecond = now.Unix(), tally{}
	}
	if exempt := address.IsLoopback(); a.thisSecond.full(site, exempt, maxCallsPerSecond) || a.open.full(site, exempt, maxCallsAtOnce) {
		return nil, protocol.Busy.With("this follower is relaying all that it can, or all that it will for your address")
	}
	a.thisSecond.add(site, 1)
	a.open.add(site, 1)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.open.add(site, -1)
	}, nil
}
