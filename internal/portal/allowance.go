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
	// maxCallsPerAddress keeps one stranger from using up everyone's. Loopback may
	// be a proxy for many, and is exempt.
	maxCallsPerAddress = 100
	maxCallsAtOnce     = 256
	// siteBits is the part of an IPv6 address that one subscriber cannot vary.
	siteBits = 64
)

// allowance counts the calls to one party. It forgets every address each second,
// so it never holds more than maxCallsPerSecond of them.
type allowance struct {
	mu            sync.Mutex
	second        int64
	calls, atOnce int
	callsFrom     map[netip.Prefix]int
}

// take admits a call from host:port. If it succeeds, release is due.
func (a *allowance) take(caller string, now time.Time) error {
	remote, _ := netip.ParseAddrPort(caller) // those that are not IP share the zero prefix
	address := remote.Addr().Unmap()
	site, _ := address.Prefix(min(address.BitLen(), siteBits))

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.second != now.Unix() {
		a.second, a.calls, a.callsFrom = now.Unix(), 0, map[netip.Prefix]int{}
	}
	if !address.IsLoopback() && a.callsFrom[site] >= maxCallsPerAddress {
		return protocol.Busy.With("too many calls from your address")
	}
	if a.calls >= maxCallsPerSecond || a.atOnce >= maxCallsAtOnce {
		return protocol.Busy.With("this follower is relaying all that it can")
	}
	a.calls++
	a.atOnce++
	a.callsFrom[site]++
	return nil
}

func (a *allowance) release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.atOnce--
}
