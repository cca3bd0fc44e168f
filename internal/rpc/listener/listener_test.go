package listener

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

const testTimeout = time.Minute

// disguisedListener is a loopback listener whose callers seem to come from where the test says.
type disguisedListener struct {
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

func (s disguisedListener) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return visitor{conn, <-s.origins}, nil
}

type harness struct {
	*testing.T
	listener *Listener
	inner    disguisedListener
	refused  chan Reason
}

func newHarness(t *testing.T, adjust func(*Config)) *harness {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{T: t, inner: disguisedListener{inner, make(chan netip.Addr, 16)}, refused: make(chan Reason, 16)}
	config := Config{
		Plaintext: func(netip.Addr) bool { return true }, Limits: DefaultLimits(),
		Log: slog.New(slog.DiscardHandler), Refused: func(r Reason) { h.refused <- r },
	}
	config.Limits.HandshakeTimeout = time.Hour
	adjust(&config)
	h.listener = New(h.inner, config)
	watchdog := time.AfterFunc(testTimeout, func() { h.listener.Close() })
	t.Cleanup(func() { watchdog.Stop(); h.listener.Close() })
	return h
}

func (h *harness) dial(from, saying string) net.Conn {
	h.Helper()
	h.inner.origins <- netip.MustParseAddr(from)
	conn, err := net.Dial("tcp", h.inner.Addr().String())
	if err != nil {
		h.Fatal(err)
	}
	h.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(testTimeout))
	io.WriteString(conn, saying)
	return conn
}

// connect dials, and returns the server's end.
func (h *harness) connect(from string) net.Conn {
	h.Helper()
	h.dial(from, "GET")
	conn, err := h.listener.Accept()
	if err != nil {
		h.Fatalf("%s was not let in: %v", from, err)
	}
	h.Cleanup(func() { conn.Close() })
	said := make([]byte, 3)
	io.ReadFull(conn, said)
	if string(said) != "GET" || CallerOf(conn).Address.String() != from {
		h.Fatalf("%v said %q", CallerOf(conn).Address, said)
	}
	return conn
}

// wantEnded returns what the caller was told.
func (h *harness) wantEnded(conn net.Conn, want Reason) string {
	h.Helper()
	told, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		h.Fatalf("the connection is still open, want %s", want)
	}
	if got := <-h.refused; got != want {
		h.Fatalf("it was ended as %s, want %s", got, want)
	}
	return string(told)
}

func TestPlaintextIsForLoopback(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Plaintext = netip.Addr.IsLoopback })
	if !CallerOf(h.connect("127.0.0.1")).Private() {
		t.Error("loopback is not private")
	}
	if told := h.wantEnded(h.dial("192.0.2.1", "GET"), Plaintext); !strings.Contains(told, "https://") {
		t.Errorf("the caller was told %q", told)
	}
	if CallerOf(newHarness(t, func(*Config) {}).connect("192.0.2.1")).Private() {
		t.Error("plaintext from afar is private")
	}
}

func TestConnectionsAreCounted(t *testing.T) {
	h := newHarness(t, func(c *Config) {
		c.Limits.Connections = 4
		c.Limits.PerAddress = 1
	})
	first := h.connect("192.0.2.1")
	h.wantEnded(h.dial("192.0.2.1", "GET"), AddressFull)
	h.connect("2001:db8::1")
	h.wantEnded(h.dial("2001:db8::2", "GET"), AddressFull)
	h.connect("127.0.0.1")
	h.connect("::1")
	h.wantEnded(h.dial("127.0.0.1", "GET"), Full)
	first.Close()
	first.Close()
	h.connect("192.0.2.1")
	h.wantEnded(h.dial("127.0.0.1", "GET"), Full)
}

func TestANewAddressAlwaysGetsInAndTheFirstComersStay(t *testing.T) {
	const room = 2 * shelterDivisor
	h := newHarness(t, func(c *Config) { c.Limits.Connections = room })
	var conns []net.Conn
	for number := range 3 * room {
		conns = append(conns, h.connect(fmt.Sprint("192.0.2.", number)))
	}
	for number, conn := range conns {
		_, err := conn.Write([]byte("x"))
		if stays := number < 2 || number >= len(conns)-(room-2); stays != (err == nil) {
			t.Errorf("writing to connection %d: %v", number, err)
		}
	}
}

func TestAPageThatFitsItsShareIsNotCutOff(t *testing.T) {
	const room, crowd, itemSize = 1 << 20, 15, 100
	h := newHarness(t, func(c *Config) { c.Limits.Unread = room })
	reader := h.connect("192.0.2.100")
	var others []Caller
	for number := range crowd {
		others = append(others, CallerOf(h.connect(fmt.Sprint("192.0.2.", number))))
	}
	size := itemSize * CallerOf(reader).PageLimit(room/itemSize, itemSize)
	CallerOf(reader).TrackUnread(size)
	for _, other := range others {
		other.TrackUnread(room / 10) // as for a list that does not come in pages
	}
	if _, err := reader.Write([]byte("x")); err != nil || size <= smallAnswer {
		t.Errorf("a page of %d bytes: %v", size, err)
	}
}

func TestOnlyTheNodesOwnAddressHasNoLimit(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Limits.PerAddress = 1 })
	h.connect("127.0.0.1")
	h.connect("127.0.0.1")
	h.connect("127.1.0.1")
	h.wantEnded(h.dial("127.1.0.1", "GET"), AddressFull)
}

func TestTheOldestHalfOpenConnectionMakesWay(t *testing.T) {
	h := newHarness(t, func(c *Config) {
		c.Limits.Connections = 1
		c.Limits.HalfOpen = 1
	})
	oldest := h.dial("192.0.2.1", "")
	h.dial("192.0.2.1", "")
	h.connect("192.0.2.2")
	h.wantEnded(oldest, HandshakeFailed)
}

func TestSilenceIsNotWaitedOut(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Limits.HandshakeTimeout = 10 * time.Millisecond })
	h.wantEnded(h.dial("192.0.2.1", ""), HandshakeFailed)
}

func TestASlowReaderIsCutOff(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Limits.StallTimeout = time.Second })
	idle := h.connect("192.0.2.1")
	slowReader := h.connect("192.0.2.2")
	slowReader.SetDeadline(time.Now().Add(testTimeout))
	var err error
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = slowReader.Write(chunk)
	}
	if !errors.Is(err, net.ErrClosed) || <-h.refused != SlowReader {
		t.Errorf("writing ended with %v", err)
	}
	if _, err := idle.Write([]byte("still there")); err != nil {
		t.Errorf("an idle connection was cut off too: %v", err)
	}
}

func TestAnAddressSharesOneRate(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Limits.CallRate = 1 })
	one := CallerOf(h.connect("192.0.2.1"))
	same := CallerOf(h.connect("192.0.2.1"))
	other := CallerOf(h.connect("192.0.2.2"))
	local := CallerOf(h.connect("127.0.0.1"))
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

func TestAFullListenerTakesFromTheAddressWithMostConnections(t *testing.T) {
	h := newHarness(t, func(c *Config) { c.Limits.Connections = 3 })
	modest := h.connect("192.0.2.1")
	oldest := h.dial("192.0.2.2", "GET")
	if _, err := h.listener.Accept(); err != nil {
		t.Fatal(err)
	}
	h.connect("192.0.2.2")
	h.wantEnded(h.dial("192.0.2.2", "GET"), Full)
	h.connect("192.0.2.3")
	h.wantEnded(oldest, Evicted)
	if _, err := modest.Write([]byte("still there")); err != nil {
		t.Errorf("an address with one connection lost it: %v", err)
	}
}

func TestAFloodOfHalfOpenConnectionsEvictsOnlyItsOwn(t *testing.T) {
	h := newHarness(t, func(c *Config) {
		c.Limits.Connections = 1
		c.Limits.HalfOpen = 2
	})
	slow := h.dial("192.0.2.1", "")
	oldest := h.dial("192.0.2.2", "")
	h.dial("192.0.2.2", "")
	h.dial("192.0.2.2", "")
	h.wantEnded(oldest, HandshakeFailed)
	io.WriteString(slow, "GET")
	if conn, err := h.listener.Accept(); err != nil || CallerOf(conn).Address.String() != "192.0.2.1" {
		t.Errorf("the slow caller was not let in: %v", err)
	}
}

func TestUnreadAnswersCostTheAddressThatHasMost(t *testing.T) {
	const size = 1 << 20
	h := newHarness(t, func(c *Config) { c.Limits.Unread = 3 * size })
	modest := h.connect("192.0.2.1")
	hog := h.connect("192.0.2.2")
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
