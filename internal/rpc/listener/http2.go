package listener

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

// Counting calls in a handler does not bound what HTTP/2 can make a node hold. A call that is
// refused, or that net/http answers by itself, lasts until its answer has been written, and the
// caller decides when that is. So streams are also counted here, from the frames that cross.

const (
	// streamBytes is about what an open stream takes.
	streamBytes = 32 << 10
	// headerGrowth is what a byte of a compressed header can take once it is parsed: two or three
	// name a trailer, and net/http keeps a map of those with the stream, even if it refuses it.
	headerGrowth = 48
	// spareStreams is the room beyond Limits.Calls, for streams that are being refused.
	spareStreams = 8 << 10
	// framesAhead may be read during one write. Each may add an answer to net/http's queue.
	framesAhead = 64
)

// From RFC 9113.
const (
	preface         = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderSize = 9

	dataFrame         = 0x0
	headersFrame      = 0x1
	resetFrame        = 0x3
	windowUpdateFrame = 0x8
	continuationFrame = 0x9

	endStreamFlag = 0x1
	reservedBit   = 1 << 31
)

// frame is the header of a frame, and the first four bytes of a window update's payload.
type frame [frameHeaderSize + 4]byte

func (f *frame) length() int    { return int(binary.BigEndian.Uint32(f[:]) >> 8) }
func (f *frame) kind() byte     { return f[3] }
func (f *frame) flags() byte    { return f[4] }
func (f *frame) stream() uint32 { return binary.BigEndian.Uint32(f[5:]) &^ reservedBit }
func (f *frame) increment() int { return int(binary.BigEndian.Uint32(f[frameHeaderSize:])) }

// frameScanner finds the frames in one direction of a connection. It checks nothing: net/http does.
type frameScanner struct {
	frame frame
	have  int // bytes of frame
	skip  int // bytes of the last one's payload that have yet to pass
}

func (s *frameScanner) scan(p []byte, found func(*frame)) {
	for len(p) > 0 {
		if s.skip > 0 {
			n := min(s.skip, len(p))
			s.skip -= n
			p = p[n:]
			continue
		}
		n := copy(s.frame[s.have:s.wanted()], p)
		s.have += n
		p = p[n:]
		if s.have == s.wanted() {
			s.skip = frameHeaderSize + s.frame.length() - s.have
			s.have = 0
			found(&s.frame)
		}
	}
}

func (s *frameScanner) wanted() int {
	if s.have >= frameHeaderSize && s.frame.kind() == windowUpdateFrame && s.frame.length() == 4 {
		return len(s.frame)
	}
	return frameHeaderSize
}

// http2Conn is an untrusted client's connection of HTTP/2, inside its TLS if it has any. Its streams
// and unread uploads are counted, and its frames are paid for.
type http2Conn struct {
	net.Conn
	socket *socket

	// The reader owns these.
	incoming frameScanner
	ahead    int // frames read since it last saw that no write was in progress

	writing  sync.Mutex
	outgoing frameScanner

	mutex    sync.Mutex
	open     map[uint32]int // the bytes of each stream's headers
	streams  int            // what those count as
	widened  bool           // the first update of the connection's window was sent, which gives nothing back
	uploaded int            // bytes of requests that no handler has taken
	held     int            // the size of hold
	hold     *fair.Hold
}

func newHTTP2Conn(conn net.Conn, s *socket) *http2Conn {
	m := &http2Conn{
		Conn:     conn,
		socket:   s,
		incoming: frameScanner{skip: len(preface)},
		open:     map[uint32]int{},
	}
	m.hold = s.listener.streams.Add(s.caller.Source(), 0, m.evict)
	context.AfterFunc(s.ctx, m.hold.Release)
	return m
}

func (m *http2Conn) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	cost := readCost
	m.incoming.scan(p[:n], func(f *frame) {
		cost += costOf(f)
		m.ahead++
		m.count(f, m.received)
	})
	if !m.socket.chargeCPU(cost) {
		return 0, net.ErrClosed
	}
	m.applyBackpressure()
	return n, err // as it is: net/http compares and type-asserts a net.Conn's errors
}

func costOf(f *frame) time.Duration {
	// One byte of a compressed header can stand for a whole field, but few do.
	headerCost := time.Duration(f.length()) * fieldCost / 4
	switch f.kind() {
	case headersFrame:
		return callCost + headerCost
	case continuationFrame:
		return frameCost + headerCost
	}
	return frameCost
}

// applyBackpressure stops reading from a caller that goes on sending while it does not read.
func (m *http2Conn) applyBackpressure() {
	if m.ahead >= framesAhead {
		m.writing.Lock()
		defer m.writing.Unlock()
		m.ahead = 0
	}
}

func (m *http2Conn) Write(p []byte) (int, error) {
	m.writing.Lock()
	defer m.writing.Unlock()
	n, err := m.Conn.Write(p)
	m.outgoing.scan(p[:n], func(f *frame) { m.count(f, m.sent) })
	return n, err // as it is: net/http compares and type-asserts a net.Conn's errors
}

func (m *http2Conn) received(f *frame) {
	switch f.kind() {
	case headersFrame, continuationFrame:
		headers, open := m.open[f.stream()]
		if open || f.kind() == headersFrame {
			m.forget(f.stream())
			m.open[f.stream()] = headers + f.length()
			m.streams += countsAs(headers + f.length())
		}
	case dataFrame:
		m.uploaded += f.length()
	case resetFrame:
		m.forget(f.stream())
	}
}

// countsAs returns how many streams one is taken for, given the bytes of its headers.
func countsAs(headers int) int { return 1 + headers*headerGrowth/streamBytes }

func (m *http2Conn) forget(stream uint32) {
	if headers, open := m.open[stream]; open {
		m.streams -= countsAs(headers)
		delete(m.open, stream)
	}
}

func (m *http2Conn) sent(f *frame) {
	switch f.kind() {
	case headersFrame, dataFrame:
		if f.flags()&endStreamFlag != 0 {
			m.forget(f.stream())
		}
	case resetFrame:
		m.forget(f.stream())
	case windowUpdateFrame:
		if f.stream() != 0 {
			return
		}
		if m.widened {
			m.uploaded -= f.increment()
		}
		m.widened = true
	}
}

// count applies a frame, and ends the connection if there is no room for what it then holds.
func (m *http2Conn) count(f *frame, apply func(*frame)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	apply(f)
	size := (m.streams + m.uploaded/streamBytes) * streamBytes
	if size == m.held {
		return
	}
	if !m.hold.Grow(size - m.held) {
		m.evict()
	}
	m.held = size
}

func (m *http2Conn) evict() {
	if m.socket.ctx.Err() == nil {
		m.socket.listener.refuse(m.socket, TooManyStreams)
	}
}
