package door

import (
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	mostConnections = 64 << 10
	mostHalfOpen    = 4 << 10
	// usualFileLimit is assumed if the system will not say.
	usualFileLimit = 1024
	// siteBits is the part of an IPv6 address that one subscriber cannot vary.
	siteBits = 64
	// patrolsPerStall is how many patrols in a row must find a write stuck.
	patrolsPerStall = 4
)

// Limits bounds what strangers can make a node hold or do. A caller that proves
// to be a node is not counted, so a crowd cannot keep it out.
type Limits struct {
	Connections int
	// HalfOpen is the further room for connections that are still being greeted.
	// When that is full too, the oldest of those makes way for the newest.
	HalfOpen int
	// PerAddress and CallRate, in calls a second, apply to each remote address
	// other than loopback. 0 means no limit.
	PerAddress, CallRate int
	// HandshakeCores is how many handshakes may be computing at one moment.
	HandshakeCores int
	HandshakeTime  time.Duration
	// StallTime is how long a write may wait for a caller that does not read.
	StallTime time.Duration
	// Unread is how many bytes of answers may wait for all callers together.
	Unread int
}

// DefaultLimits returns the limits for an API port. They leave an eighth of the
// process's open files for its disk, its peers and its own calls.
func DefaultLimits() Limits {
	files := syscall.Rlimit{Cur: usualFileLimit}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	eighth := int(min(files.Cur/8, mostConnections))
	return Limits{
		Connections: min(6*eighth, mostConnections), HalfOpen: min(eighth, mostHalfOpen),
		PerAddress: 1024, CallRate: 2000,
		HandshakeCores: max(1, runtime.GOMAXPROCS(0)/2), HandshakeTime: 10 * time.Second,
		StallTime: 30 * time.Second, Unread: 1 << 30,
	}
}

// PeerLimits returns the limits for a port that admits only nodes.
func PeerLimits() Limits {
	limits := DefaultLimits()
	limits.Connections, limits.HalfOpen, limits.PerAddress = 0, limits.HalfOpen/4, 0
	return limits
}

// source is what the connections from one address share.
type source struct {
	prefix      netip.Prefix
	connections int
	calls       *rate.Limiter // nil for no limit
}

func prefixOf(address netip.Addr) netip.Prefix {
	prefix, _ := address.Prefix(min(address.BitLen(), siteBits)) // the length is in range
	return prefix
}

// arrive counts a new connection as half open, at the cost of an older one if need be.
func (l *Listener) arrive(s *socket) error {
	remote, _ := netip.ParseAddrPort(s.RemoteAddr().String()) // one that is not IP is not loopback either
	s.caller.Address = remote.Addr().Unmap()
	oldest, err := l.count(s)
	if oldest != nil {
		_ = oldest.Close() // its greeting fails, and reports that
	}
	return err
}

func (l *Listener) count(s *socket) (oldest *socket, err error) {
	limits := &l.config.Limits
	l.mu.Lock()
	defer l.mu.Unlock()
	if !s.caller.Address.IsLoopback() {
		prefix := prefixOf(s.caller.Address)
		from := l.sources[prefix]
		if from == nil {
			from = &source{prefix: prefix}
			if limits.CallRate > 0 {
				from.calls = rate.NewLimiter(rate.Limit(limits.CallRate), limits.CallRate)
			}
			l.sources[prefix] = from
		}
		if limits.PerAddress > 0 && from.connections >= limits.PerAddress {
			return nil, AddressFull
		}
		from.connections++
		s.caller.source = from
	}
	if front := l.halfOpen.Front(); front != nil && l.strangers+l.halfOpen.Len() >= limits.Connections+limits.HalfOpen {
		oldest = front.Value.(*socket)
	}
	l.open[s], s.halfOpen = struct{}{}, l.halfOpen.PushBack(s)
	return oldest, nil
}

// admit counts a connection that has been greeted.
func (l *Listener) admit(s *socket) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[s]; !open {
		return NotGreeted
	}
	if !s.caller.isNode() {
		if l.strangers >= l.config.Limits.Connections {
			return Full
		}
		l.strangers++
	}
	l.halfOpen.Remove(s.halfOpen)
	s.halfOpen = nil
	return nil
}

// leave undoes arrive and admit, however often it is called.
func (l *Listener) leave(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[s]; !open {
		return
	}
	delete(l.open, s)
	if s.halfOpen != nil {
		l.halfOpen.Remove(s.halfOpen)
	} else if !s.caller.isNode() {
		l.strangers--
	}
	if from := s.caller.source; from != nil {
		if from.connections--; from.connections == 0 {
			delete(l.sources, from.prefix)
		}
	}
}

// patrol cuts off callers that have stopped reading. A deadline on each write
// would cost every tap a timer, and upset those that the server sets itself.
func (l *Listener) patrol() {
	ticks := time.NewTicker(l.config.Limits.StallTime / patrolsPerStall)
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
	}
}

func (l *Listener) stalled() (stalled []*socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range l.open {
		if age := s.writing.Load(); age > patrolsPerStall {
			stalled = append(stalled, s)
		} else if age > 0 {
			s.writing.CompareAndSwap(age, age+1)
		}
	}
	return stalled
}
