package listener

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

const patience = time.Minute

// street is a loopback listener whose callers seem to come from where the test says.
type street struct {
	net.Listener
	origins chan netip.Addr
}

type visitor struct {
	net.Conn
	origin netip.Addr
}

func (v visitor) NetConn() net.Conn { return v.Conn }

func (v visitor) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(v.origin, 1))
}

func (s street) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return visitor{conn, <-s.origins}, nil
}

type porch struct {
	*testing.T
	door    *Listener
	street  street
	refused chan Reason
}

func newPorch(t *testing.T, adjust func(*Config)) *porch {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &porch{T: t, street: street{inner, make(chan netip.Addr, 16)}, refused: make(chan Reason, 16)}
	config := Config{
		Plaintext: func(netip.Addr) bool { return true }, Limits: DefaultLimits(),
		Log: slog.New(slog.DiscardHandler), Refused: func(r Reason) { p.refused <- r },
	}
	config.Limits.HandshakeTimeout = time.Hour
	adjust(&config)
	p.door = New(p.street, config)
	watchdog := time.AfterFunc(patience, func() { p.door.Close() })
	t.Cleanup(func() { watchdog.Stop(); p.door.Close() })
	return p
}

func (p *porch) knock(from, saying string) net.Conn {
	p.Helper()
	p.street.origins <- netip.MustParseAddr(from)
	conn, err := net.Dial("tcp", p.street.Addr().String())
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	io.WriteString(conn, saying)
	return conn
}

// enter knocks, and returns the server's end.
func (p *porch) enter(from string) net.Conn {
	p.Helper()
	p.knock(from, "GET")
	conn, err := p.door.Accept()
	if err != nil {
		p.Fatalf("%s was not let in: %v", from, err)
	}
	p.Cleanup(func() { conn.Close() })
	said := make([]byte, 3)
	io.ReadFull(conn, said)
	if string(said) != "GET" || CallerOf(conn).Address.String() != from {
		p.Fatalf("%v said %q", CallerOf(conn).Address, said)
	}
	return conn
}

// wantEnded returns what the caller was told.
func (p *porch) wantEnded(conn net.Conn, want Reason) string {
	p.Helper()
	told, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.Fatalf("the connection is still open, want %s", want)
	}
	if got := <-p.refused; got != want {
		p.Fatalf("it was ended as %s, want %s", got, want)
	}
	return string(told)
}

func TestPlaintextIsForLoopback(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Plaintext = netip.Addr.IsLoopback })
	if !CallerOf(p.enter("127.0.0.1")).Private() {
		t.Error("loopback is not private")
	}
	if told := p.wantEnded(p.knock("192.0.2.1", "GET"), Plaintext); !strings.Contains(told, "https://") {
		t.Errorf("the caller was told %q", told)
	}
	if CallerOf(newPorch(t, func(*Config) {}).enter("192.0.2.1")).Private() {
		t.Error("plaintext from afar is private")
	}
}

func TestConnectionsAreCounted(t *testing.T) {
	p := newPorch(t, func(c *Config) {
		c.Limits.Connections = 4
		c.Limits.PerAddress = 1
	})
	first := p.enter("192.0.2.1")
	p.wantEnded(p.knock("192.0.2.1", "GET"), AddressFull)
	p.enter("2001:db8::1")
	p.wantEnded(p.knock("2001:db8::2", "GET"), AddressFull)
	p.enter("127.0.0.1")
	p.enter("::1")
	p.wantEnded(p.knock("192.0.2.2", "GET"), Full)
	first.Close()
	first.Close()
	p.enter("192.0.2.1")
	p.wantEnded(p.knock("192.0.2.2", "GET"), Full)
}

func TestOnlyTheNodesOwnAddressHasNoLimit(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Limits.PerAddress = 1 })
	p.enter("127.0.0.1")
	p.enter("127.0.0.1")
	p.enter("127.1.0.1")
	p.wantEnded(p.knock("127.1.0.1", "GET"), AddressFull)
}

func TestTheOldestHalfOpenConnectionMakesWay(t *testing.T) {
	p := newPorch(t, func(c *Config) {
		c.Limits.Connections = 1
		c.Limits.HalfOpen = 1
	})
	oldest := p.knock("192.0.2.1", "")
	p.knock("192.0.2.1", "")
	p.enter("192.0.2.2")
	p.wantEnded(oldest, HandshakeFailed)
}

func TestSilenceIsNotWaitedOut(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Limits.HandshakeTimeout = 10 * time.Millisecond })
	p.wantEnded(p.knock("192.0.2.1", ""), HandshakeFailed)
}

func TestASlowReaderIsCutOff(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Limits.StallTimeout = time.Second })
	idle := p.enter("192.0.2.1")
	deaf := p.enter("192.0.2.2")
	deaf.SetDeadline(time.Now().Add(patience))
	var err error
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = deaf.Write(chunk)
	}
	if !errors.Is(err, net.ErrClosed) || <-p.refused != SlowReader {
		t.Errorf("writing ended with %v", err)
	}
	if _, err := idle.Write([]byte("still there")); err != nil {
		t.Errorf("an idle connection was cut off too: %v", err)
	}
}

func TestAnAddressSharesOneRate(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Limits.CallRate = 1 })
	one := CallerOf(p.enter("192.0.2.1"))
	same := CallerOf(p.enter("192.0.2.1"))
	other := CallerOf(p.enter("192.0.2.2"))
	local := CallerOf(p.enter("127.0.0.1"))
	if !one.AllowCall() || allowed(same, 10) > 2 || one.source != same.source {
		t.Error("one address is not held to one call a second")
	}
	if !other.AllowCall() || allowed(local, 10) != 10 {
		t.Error("another address is held back, or loopback is")
	}
}

func allowed(caller Caller, calls int) (count int) {
	for range calls {
		if caller.AllowCall() {
			count++
		}
	}
	return count
}

func TestAFullDoorTakesFromTheAddressWithMostConnections(t *testing.T) {
	p := newPorch(t, func(c *Config) { c.Limits.Connections = 3 })
	modest := p.enter("192.0.2.1")
	oldest := p.knock("192.0.2.2", "GET")
	if _, err := p.door.Accept(); err != nil {
		t.Fatal(err)
	}
	p.enter("192.0.2.2")
	p.wantEnded(p.knock("192.0.2.2", "GET"), Full)
	p.enter("192.0.2.3")
	p.wantEnded(oldest, Evicted)
	if _, err := modest.Write([]byte("still there")); err != nil {
		t.Errorf("an address with one connection lost it: %v", err)
	}
}

func TestAFloodOfHalfOpenConnectionsDisplacesOnlyItsOwn(t *testing.T) {
	p := newPorch(t, func(c *Config) {
		c.Limits.Connections = 1
		c.Limits.HalfOpen = 2
	})
	slow := p.knock("192.0.2.1", "")
	oldest := p.knock("192.0.2.2", "")
	p.knock("192.0.2.2", "")
	p.knock("192.0.2.2", "")
	p.wantEnded(oldest, HandshakeFailed)
	io.WriteString(slow, "GET")
	if conn, err := p.door.Accept(); err != nil || CallerOf(conn).Address.String() != "192.0.2.1" {
		t.Errorf("the slow caller was not let in: %v", err)
	}
}

func TestUnreadAnswersCostTheAddressThatHasMost(t *testing.T) {
	const size = 1 << 20
	p := newPorch(t, func(c *Config) { c.Limits.Unread = 3 * size })
	modest := p.enter("192.0.2.1")
	hog := p.enter("192.0.2.2")
	CallerOf(modest).TrackUnread(size)
	for range 3 {
		CallerOf(hog).TrackUnread(size)
	}
	if _, err := modest.Write([]byte("x")); err != nil {
		t.Errorf("the oldest answer was cut off, though its address had no other: %v", err)
	}
	if _, err := hog.Write([]byte("x")); err == nil {
		t.Error("nobody was cut off")
	}
}
