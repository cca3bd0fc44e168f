package listener

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

// Caller is who is at the other end of a connection.
type Caller struct {
	Address   netip.Addr
	Encrypted bool
	Node      pki.Name // zero, unless it showed a certificate from this node's own authority

	socket *socket
	source *source // nil for the node's own machine
}

// CallerOf takes a connection that a Listener accepted.
func CallerOf(conn net.Conn) Caller {
	switch conn := conn.(type) {
	case *tls.Conn:
		return CallerOf(conn.NetConn())
	case *tunnel:
		return conn.socket.caller
	case *http2Conn:
		return conn.socket.caller
	case *http1Conn:
		return conn.socket.caller
	case *socket:
		return conn.caller
	}
	return Caller{}
}

// Source returns the address by which the caller takes turns and shares room.
func (c Caller) Source() fair.Source { return fair.SourceOf(c.Address) }

// Private reports whether what the caller sends is safe from those on the network.
func (c Caller) Private() bool { return c.Encrypted || c.Address.IsLoopback() }

// IsCrowded reports whether the listener is down to the room that it should keep for newcomers, such as monitoring.
func (c Caller) IsCrowded() bool {
	if c.socket == nil {
		return false
	}
	connections := &c.socket.listener.connections
	return connections.Used() > connections.Limit-connections.Limit/reserveDivisor
}

// AllowCall counts one call against the caller's address, and reports whether it is within the rate.
func (c Caller) AllowCall() bool {
	return !c.isRateLimited() || c.source.calls.Allow()
}

// AwaitCalls counts work as so many calls of the caller's address, and waits until they are within the rate or ctx ends.
func (c Caller) AwaitCalls(ctx context.Context, calls int) {
	if c.isRateLimited() {
		_ = c.source.calls.WaitN(ctx, min(calls, c.source.calls.Burst())) // the caller finds that ctx has ended
	}
}

func (c Caller) isRateLimited() bool { return c.isUntrusted() && c.source.calls != nil }

// isUntrusted reports whether the caller is neither a node nor on this one's machine.
func (c Caller) isUntrusted() bool { return !c.isNode() && c.source != nil }

// OpenCall counts a call as in progress until end is called, and reports whether there
// was room for it. If it later has to make way for another address's, abort is called.
func (c Caller) OpenCall(abort func()) (end func(), admitted bool) {
	if c.isNode() {
		return func() {}, true
	}
	hold := c.socket.listener.calls.Take(c.Source(), 1, abort)
	return hold.Release, hold != nil
}

func (c Caller) isNode() bool { return c.Node != pki.Name{} }

// socket is a connection as it came from the network.
type socket struct {
	net.Conn
	listener *Listener
	caller   Caller
	hold     *fair.Hold      // as half open, and then as admitted; the listener's lock guards it
	counted  bool            // against its address; the listener's lock guards it
	ctx      context.Context // ends when it is closed
	cancel   context.CancelFunc
	unbilled atomic.Int64 // nanoseconds of work that have not yet cost a token

	peeked      []byte
	handshaking bool
	records     *recordWatch // nil, unless it carries the TLS of a client that may prove untrusted
	writing     atomic.Int32 // 0, or 1 more than the reaper's checks that the write in progress has seen
}

func (s *socket) peek() (byte, error) {
	s.peeked = make([]byte, 1)
	_, err := io.ReadFull(s.Conn, s.peeked)
	if err != nil {
		return 0, fmt.Errorf("reading the first byte: %w", err)
	}
	return s.peeked[0], nil
}

// watch ends the handshake of conn, which reads peeked again before anything new. If it is an
// untrusted client's, it comes back as a connection whose frames or heads are followed.
func (s *socket) watch(conn net.Conn, peeked *[]byte) (net.Conn, error) {
	if !s.caller.isUntrusted() {
		return conn, s.SetDeadline(time.Time{})
	}
	s.limitUnsent()
	// Like net/http, this takes anything but the whole preface for HTTP/1.1.
	start := make([]byte, 0, len(preface))
	for len(start) < len(preface) && strings.HasPrefix(preface, string(start)) {
		n, err := io.ReadAtLeast(conn, start[len(start):len(preface)], 1)
		if err != nil {
			return nil, fmt.Errorf("reading the start of the first request: %w", err)
		}
		start = start[:len(start)+n]
	}
	*peeked = append(start, *peeked...)
	if string(start) == preface {
		return newHTTP2Conn(conn, s), s.SetDeadline(time.Time{})
	}
	return &http1Conn{Conn: conn, socket: s}, s.SetDeadline(time.Time{})
}

// withHandshakeSlot runs a handshake, which holds one of the listener's slots except while
// it waits for the network. A burst of new callers thus gets a bounded share of
// the cores, and a slow one keeps nobody waiting.
func (s *socket) withHandshakeSlot(handshake func() error) error {
	// New connections ask for a slot one at a time, and so cannot hold up handshakes that have
	// begun. In one queue, a burst of them would all finish last, when their callers may have
	// timed out. Among new connections, each address has its turn.
	if err := s.listener.handshakeQueue.Do(s.ctx, s.caller.Source(), s.acquireSlot); err != nil {
		return fmt.Errorf("waiting for a handshake slot: %w", err)
	}
	// Under load, the one whose turn comes has waited longest, and would be the next to be
	// evicted. Then every handshake would be computed, and none finished.
	s.listener.holdHalfOpen(s)
	s.handshaking = true
	defer func() {
		s.handshaking = false
		s.releaseSlot()
	}()
	// One that has reset its connection can still be read, but an empty write tells.
	if _, err := s.Conn.Write(nil); err != nil {
		return fmt.Errorf("probing the connection: %w", err)
	}
	return handshake()
}

func (s *socket) acquireSlot() { s.listener.handshakeSlots <- struct{}{} }
func (s *socket) releaseSlot() { <-s.listener.handshakeSlots }

func (s *socket) Read(p []byte) (int, error) {
	if s.records != nil {
		return s.readRecord(p)
	}
	if len(s.peeked) > 0 {
		return replay(p, &s.peeked), nil
	}
	return s.readNetwork(p)
}

func (s *socket) readNetwork(p []byte) (int, error) {
	if s.handshaking {
		s.releaseSlot()
		defer s.acquireSlot()
	}
	return s.Conn.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.handshaking {
		s.releaseSlot()
		defer s.acquireSlot()
	}
	s.writing.Store(1)
	defer s.writing.Store(0)
	return s.Conn.Write(p)
}

// NetConn returns the connection as it was accepted.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) Close() error {
	s.listener.leave(s)
	s.cancel()
	if s.writing.Load() > 0 {
		s.dropUnsent()
	}
	return s.Conn.Close()
}

func (s *socket) explainPlaintext() {
	_ = s.SetDeadline(time.Now().Add(lingerTime)) // the connection is being refused in any case
	if _, err := s.Write(plaintextResponse); err == nil {
		_, _ = io.Copy(io.Discard, s)
	}
}

// tunnel is TLS with no protocol negotiated, or an untrusted client's. Not being a *tls.Conn,
// it leaves net/http to tell HTTP/1.1 from HTTP/2 by the first bytes, as for plaintext.
type tunnel struct {
	net.Conn
	socket *socket
	peeked []byte
}

func (t *tunnel) Read(p []byte) (int, error) {
	if len(t.peeked) > 0 {
		return replay(p, &t.peeked), nil
	}
	return t.readTLS(p)
}

func (t *tunnel) readTLS(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	if n > 0 {
		t.socket.records.delivered()
	}
	return n, err // as it is: net/http compares and type-asserts a net.Conn's errors
}

// NetConn returns the connection underneath, which closes without TLS's close_notify.
func (t *tunnel) NetConn() net.Conn { return t.socket }

// peeker reads ahead in a connection.
type peeker struct{ tunnel *tunnel }

func (r peeker) Read(p []byte) (int, error) {
	n, err := r.tunnel.readTLS(p)
	r.tunnel.peeked = append(r.tunnel.peeked, p[:n]...)
	return n, err
}

func replay(into []byte, peeked *[]byte) int {
	n := copy(into, *peeked)
	*peeked = (*peeked)[n:]
	if len(*peeked) == 0 {
		*peeked = nil
	}
	return n
}
