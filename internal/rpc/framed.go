package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/rpc/layers"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// FramedTapPath is where a gateway offers GatewayService.Tap as a FramedConn.
	FramedTapPath = "/kestrel.v1.GatewayService/Tap/line"
	// FramedOrderPath is where a sequencer replica takes a gateway's checked taps. Its number must rise whenever
	// their encoding changes, so that nodes which cannot work together get no stream, and say so.
	FramedOrderPath = "/kestrel.v1.SequencerService/Order/line/2"

	framedProtocol = "kestrel-line/1"
	// The buffers are small because a gateway has two for each of its gates.
	readSize      = 256
	keptWriteSize = 4 << 10
)

// FramedConn carries a stream's messages over a connection of its own, each preceded
// by its length as a varint. It starts as an HTTP/1.1 upgrade, so it shares the
// API's port and its TLS. A message costs one system call at each end, where an
// HTTP/2 stream also passes it through several goroutines.
//
// One goroutine may receive while another sends.
type FramedConn struct {
	conn    io.ReadWriteCloser
	in      []byte // what has been read, of which taken bytes have been received
	taken   int
	last    int // the size of the last message that was received, with its length
	out     []byte
	maxSize int
	forget  func() bool // makes its context let go of a FramedConn that was dialled
}

// DialFramed opens a FramedConn that takes messages of up to maxSize bytes, and is closed when
// ctx ends. The transport must speak HTTP/1.1.
func DialFramed(ctx context.Context, transport http.RoundTripper, url string, maxSize int) (*FramedConn, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, fmt.Errorf("making the upgrade request: %w", err)
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", framedProtocol)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("upgrading %s: %w", url, err)
	}
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		code := protocol.Unavailable
		if response.StatusCode == http.StatusForbidden {
			code = protocol.Forbidden
		}
		return nil, errors.Join(code.With("%s answered %s", url, Plain(response.Status)), response.Body.Close())
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &FramedConn{conn: conn, maxSize: maxSize, forget: stop}, nil
}

// AcceptFramed takes over a request's connection. If it fails, it has answered the request.
func AcceptFramed(w http.ResponseWriter, r *http.Request, maxSize int) (*FramedConn, error) {
	w.Header().Set("Upgrade", framedProtocol)
	if r.ProtoMajor != 1 || r.Header.Get("Upgrade") != framedProtocol {
		http.Error(w, "this path is for an HTTP/1.1 upgrade to "+framedProtocol, http.StatusUpgradeRequired)
		return nil, protocol.Malformed
	}
	w.Header().Set("Connection", "Upgrade")
	w.WriteHeader(http.StatusSwitchingProtocols)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, fmt.Errorf("taking over the connection: %w", err)
	}
	BoundBackoff(conn)
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // they are there
	return &FramedConn{conn: conn, in: bytes.Clone(early), maxSize: maxSize}, conn.SetDeadline(time.Time{})
}

// BoundBackoff is for both ends of a connection on a tap's path. Left alone, TCP waits at least 200 ms before it sends
// a lost packet again, and doubles that for each further loss, up to two minutes. See journal entry 154.
func BoundBackoff(conn net.Conn) { controlSocket(conn, boundBackoff) }

// ExpectBursts is for both ends of a connection between nodes, which may be idle
// until a failover sends it megabytes that riders wait for. See journal entry 248.
func ExpectBursts(conn net.Conn) { controlSocket(conn, expectBursts) }

// controlSocket calls f on the socket under conn, if the layers in between let it be seen.
func controlSocket(conn net.Conn, f func(fd uintptr)) {
	if tcp, found := layers.Find[*net.TCPConn](conn); found {
		if socket, err := tcp.SyscallConn(); err == nil {
			_ = socket.Control(f) // if it has been closed, the first read will say so
		}
	}
}

// NetConn returns the connection of a FramedConn that was accepted.
func (c *FramedConn) NetConn() net.Conn { return c.conn.(net.Conn) }

// Receive reads the next message. It returns io.EOF if the other end has finished.
// If reading fails nothing is lost, so after a timeout it may be called again.
func (c *FramedConn) Receive(into proto.Message) error {
	for {
		unread := c.in[c.taken:]
		size, prefix := binary.Uvarint(unread)
		switch {
		case prefix < 0:
			return protocol.Malformed.With("a message's length is not a varint")
		case size > uint64(c.maxSize):
			return protocol.TooLarge.With("a message has %d bytes, and may have %d", size, c.maxSize)
		case prefix > 0 && len(unread) >= prefix+int(size):
			c.last = prefix + int(size)
			c.taken += c.last
			if err := proto.Unmarshal(unread[prefix:][:size], into); err != nil {
				return protocol.Malformed.With("%v", err)
			}
			return nil
		}
		c.in = slices.Grow(append(c.in[:0], unread...), max(int(size), readSize))
		c.taken = 0
		n, err := c.conn.Read(c.in[len(c.in):cap(c.in)])
		c.in = c.in[:len(c.in)+n]
		if n == 0 && err != nil {
			return err // as it is: callers look for io.EOF and timeouts, once in every poll
		}
	}
}

// LastSize returns how many bytes of the stream the last message that was received took.
func (c *FramedConn) LastSize() int { return c.last }

// Send queues a message for the next Flush.
func (c *FramedConn) Send(message proto.Message) (err error) {
	c.out = protowire.AppendVarint(c.out, uint64(proto.Size(message)))
	c.out, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(c.out, message)
	if err != nil {
		return fmt.Errorf("encoding a message: %w", err)
	}
	return nil
}

// Flush writes the queued messages.
func (c *FramedConn) Flush() error {
	if len(c.out) == 0 {
		return nil
	}
	_, err := c.conn.Write(c.out)
	c.out = c.out[:0]
	if cap(c.out) > keptWriteSize {
		c.out = nil // a burst must not leave every gate with a large buffer
	}
	return err // as it is: it is a net.Conn's, on the path of every tap
}

// Close ends the FramedConn, and any call that is waiting on it.
func (c *FramedConn) Close() error {
	if c.forget != nil {
		c.forget()
	}
	return c.conn.Close()
}
