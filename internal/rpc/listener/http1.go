package listener

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// MaxFields is how many header fields a request may have. One of four bytes takes over
// a hundred once it is parsed, so a limit on a head's size alone bounds too little.
const MaxFields = 128

var errTooManyFields = errors.New("the request has too many header fields")

// http1Conn is an untrusted client's connection of HTTP/1.1, inside its TLS if it has any. It ends
// one whose head has too many lines, which net/http would keep until the head was complete.
// Its reads are paid for, since a body can come a byte to each record or chunk.
type http1Conn struct {
	net.Conn
	socket *socket

	hijacked atomic.Bool // it is a gate's framed connection, which is paced by the gateway and must never wait here
	pastHead atomic.Bool
	lines    atomic.Int32 // read since the last call ended
}

func (c *http1Conn) Read(p []byte) (int, error) {
	if c.hijacked.Load() {
		return c.Conn.Read(p)
	}
	inHead := !c.pastHead.Load()
	// What was read last may have run into a body, but not if more of the head is wanted.
	if inHead && c.lines.Load() > MaxFields {
		return 0, errTooManyFields
	}
	n, err := c.Conn.Read(p)
	lines := bytes.Count(p[:n], []byte("\n"))
	if inHead {
		c.lines.Add(int32(lines))
	}
	if n > 0 && !c.socket.chargeCPU(readCost+time.Duration(lines)*lineCost) {
		return 0, net.ErrClosed
	}
	return n, err // as it is: net/http compares and type-asserts a net.Conn's errors
}

// NetConn returns the connection underneath, which closes without TLS's close_notify.
func (c *http1Conn) NetConn() net.Conn { return c.socket }

// TrackConnState must be the ConnState of an http.Server behind a Listener.
func TrackConnState(conn net.Conn, state http.ConnState) {
	c, isHTTP1 := conn.(*http1Conn)
	if !isHTTP1 {
		return
	}
	switch state {
	case http.StateActive: // net/http reports this once it has read a head
		c.pastHead.Store(true)
	case http.StateHijacked:
		c.hijacked.Store(true)
	case http.StateIdle:
		c.lines.Store(0)
		c.pastHead.Store(false)
	}
}
