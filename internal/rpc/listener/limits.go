package listener

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

const (
	maxConnections      = 64 << 10
	maxFleetConnections = 256 << 10
	maxHalfOpen         = 4 << 10
	// usualFileLimit is assumed if the system will not say.
	usualFileLimit = 1024
	// Once calls are full, and no address has more than one, a new address takes the place of the
	// oldest, if that has lasted this long. Connections have no such grace: a crowd that kept them all
	// young would make getting in a lottery.
	callGrace = 10 * time.Second
	// shelterDivisor says what part of the connections no newcomer displaces while their addresses have no
	// other. They go to whoever comes first, and so to the sequencer, followers and gates, who stay for days.
	shelterDivisor = 4
	// reserveDivisor says what part of the connections is not for those that their callers can spare.
	reserveDivisor = 16
	// checksPerStall is how many of the reaper's checks in a row must find a write stuck.
	checksPerStall = 4
)

// Limits bounds what clients can make a node hold or do. A caller that proves
// to be a node is not counted, so a flood cannot keep it out. Whatever is full makes
// room at the cost of the address that holds most of it.
type Limits struct {
	Connections int
	// Calls is how many may be in progress, streams included.
	Calls int
	// HalfOpen is the further room for connections whose handshake is not complete.
	HalfOpen int
	// PerAddress and CallRate, in calls a second, apply to each address other
	// than 127.0.0.1 and ::1. 0 means no limit.
	PerAddress, CallRate int
	// HandshakeCores is how many handshakes may be computing at one moment.
	HandshakeCores   int
	HandshakeTimeout time.Duration
	// StallTimeout is how long a write may wait for a caller that does not read.
	StallTimeout time.Duration
	// Unread is how many bytes of answers may wait for all callers together.
	Unread int
}

// A node's open files are a sum: those of its API port, those of the two parts that grow with the limit, and ownFiles.
const (
	// ownFiles is for its log, its stores, its peers and its own calls.
	ownFiles = 168
	// minFileLimit leaves about as many again for callers.
	minFileLimit = 512
)

func fileLimit() int {
	files := syscall.Rlimit{Cur: usualFileLimit}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 8*maxConnections))
}

// CacheFiles returns how many open files a node may keep as a cache. Its peer port has as many for handshakes.
func CacheFiles() int { return fileLimit() / 32 }

// CheckFileLimit fails if callers could take the open files that a node needs for itself.
func CheckFileLimit() error {
	if files := fileLimit(); files < minFileLimit {
		return fmt.Errorf("this process may open only %d files, and a node needs %d: raise `ulimit -n` or LimitNOFILE", files, minFileLimit)
	}
	return nil
}

func fileEighth() int {
	files := fileLimit()
	return max(1, min(files/8, (files-2*CacheFiles()-ownFiles)/7))
}

// DefaultLimits returns the limits for an API port. They leave the node the open files that it needs, and at least an eighth.
func DefaultLimits() Limits {
	eighth := fileEighth()
	return Limits{
		Connections:      min(6*eighth, maxConnections),
		HalfOpen:         min(eighth, maxHalfOpen),
		Calls:            maxConnections,
		PerAddress:       1024,
		CallRate:         2000,
		HandshakeCores:   max(1, runtime.GOMAXPROCS(0)/2),
		HandshakeTimeout: 10 * time.Second,
		StallTimeout:     30 * time.Second,
		Unread:           1 << 30,
	}
}

// FleetLimits returns the limits for an office's port, on a machine with so much memory, or 0 if that is not known. Each gate
// of an agency keeps a connection to it, and makes a call every four seconds. A carrier may put them all behind one address.
func FleetLimits(memory uint64) Limits {
	const bytesEach = 128 << 10 // about three times what a connection takes
	limits := DefaultLimits()
	room := int(min(max(memory/bytesEach, maxConnections), maxFleetConnections))
	limits.Connections = min(6*fileEighth(), room)
	limits.PerAddress = 0
	limits.CallRate = maxFleetConnections / 4
	return limits
}

// PeerLimits returns the limits for a port that admits only nodes.
func PeerLimits() Limits {
	limits := DefaultLimits()
	limits.Connections = 0
	limits.HalfOpen = limits.HalfOpen / 4
	limits.PerAddress = 0
	return limits
}

// source is what the connections from one address share.
type source struct {
	connections int
	calls       *rate.Limiter // nil for no limit
}

// isOwnMachine leaves out the rest of 127.0.0.0/8, from which a drill plays untrusted clients.
func isOwnMachine(address netip.Addr) bool {
	return address == netip.AddrFrom4([4]byte{127, 0, 0, 1}) || address == netip.IPv6Loopback()
}

// arrive counts a new connection as half open, at the cost of an older one if need be.
func (l *Listener) arrive(s *socket) error {
	remote, _ := netip.ParseAddrPort(s.RemoteAddr().String()) // one that is not IP is not loopback either
	s.caller.Address = remote.Addr().Unmap()
	if err := l.count(s); err != nil {
		return err
	}
	// Half-open connections may also use whatever room the admitted ones leave.
	limits := &l.config.Limits
	room := limits.Connections + limits.HalfOpen - l.connections.Used()
	l.holdHalfOpen(s).EvictDownTo(room)
	return nil
}

// holdHalfOpen counts a connection as the newest of those that are half open.
func (l *Listener) holdHalfOpen(s *socket) *fair.Hold {
	// One that is closed here fails its handshake, which reports that.
	hold := l.halfOpen.Add(s.caller.Source(), 1, func() { _ = s.Close() })
	l.keep(s, hold)
	return hold
}

func (l *Listener) count(s *socket) error {
	limits := &l.config.Limits
	l.mu.Lock()
	defer l.mu.Unlock()
	if !isOwnMachine(s.caller.Address) {
		from := l.sources[s.caller.Source()]
		if from == nil {
			from = &source{}
			if limits.CallRate > 0 {
				from.calls = cmp.Or(l.resting[s.caller.Source()], rate.NewLimiter(rate.Limit(limits.CallRate), limits.CallRate))
				delete(l.resting, s.caller.Source())
			}
			l.sources[s.caller.Source()] = from
		}
		if limits.PerAddress > 0 && from.connections >= limits.PerAddress {
			return AddressFull
		}
		from.connections++
		s.caller.source = from
		s.counted = true
	}
	l.open[s] = struct{}{}
	return nil
}

// admit counts a connection whose handshake is complete.
func (l *Listener) admit(s *socket) error {
	var hold *fair.Hold
	if !s.caller.isNode() {
		hold = l.connections.Take(s.caller.Source(), 1, func() { l.refuse(s, Evicted) })
		if hold == nil {
			return Full
		}
	}
	if !l.keep(s, hold) {
		return HandshakeFailed
	}
	if s.caller.isNode() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.uncount(s)
	}
	return nil
}

// keep replaces a connection's hold, and reports whether the connection is still open.
func (l *Listener) keep(s *socket, hold *fair.Hold) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[s]; !open {
		hold.Release()
		return false
	}
	s.hold.Release()
	s.hold = hold
	return true
}

// leave undoes arrive and admit, however often it is called.
func (l *Listener) leave(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[s]; !open {
		return
	}
	delete(l.open, s)
	s.hold.Release()
	l.uncount(s)
}

// uncount stops counting a connection against its address. The caller holds the lock.
func (l *Listener) uncount(s *socket) {
	if !s.counted {
		return
	}
	s.counted = false
	from := s.caller.source
	from.connections--
	if from.connections > 0 {
		return
	}
	delete(l.sources, s.caller.Source())
	if from.calls != nil && !isRested(from.calls) {
		l.resting[s.caller.Source()] = from.calls
	}
}

// isRested reports whether a limiter is as good as a new one, which takes a second at most.
func isRested(calls *rate.Limiter) bool { return calls.Tokens() >= float64(calls.Burst()) }

func (l *Listener) forgetRested() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.resting, func(_ fair.Source, calls *rate.Limiter) bool { return isRested(calls) })
}

// reapSlowReaders cuts off callers that have stopped reading. A deadline on each write
// would cost every tap a timer, and upset those that the server sets itself.
func (l *Listener) reapSlowReaders() {
	ticks := time.NewTicker(l.config.Limits.StallTimeout / checksPerStall)
	defer ticks.Stop()
	for {
		select {
		case <-ticks.C:
		case <-l.ctx.Done():
			return
		}
		for _, s := range l.stalled() {
			l.refuse(s, SlowReader)
		}
		l.forgetRested()
	}
}

func (l *Listener) stalled() (stalled []*socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range l.open {
		if age := s.writing.Load(); age > checksPerStall {
			stalled = append(stalled, s)
		} else if age > 0 {
			s.writing.CompareAndSwap(age, age+1)
		}
	}
	return stalled
}
