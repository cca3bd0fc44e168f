package door

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
)

// MaxFields is how many header fields a request may have. One of four bytes takes over
// a hundred once it is parsed, so a limit on a head's size alone bounds too little.
const MaxFields = 128

var errTooManyFields = errors.New("the request has too many header fields")

// sequential is a stranger's connection of HTTP/1.1, inside its TLS if it has any. It ends
// one whose head has too many lines, which net/http would keep until the head was complete.
type sequential struct {
	net.Conn
	socket *socket

	pastHead atomic.Bool
	lines    atomic.Int32 // read since the last call ended
}

func (c *sequential) Read(p []byte) (int, error) {
	if c.pastHead.Load() {
		return c.Conn.Read(p)
	}
	// What was read last may have run into a body, but not if more of the head is wanted.
	if c.lines.Load() > MaxFields {
		return 0, errTooManyFields
	}
	n, err := c.Conn.Read(p)
	c.lines.Add(int32(bytes.Count(p[:n], []byte("\n"))))
	return n, err
}

// NetConn returns the connection underneath, which closes without a farewell.
func (c *sequential) NetConn() net.Conn { return c.socket }

// NoteState must be the ConnState of an http.Server behind a door.
func NoteState(conn net.Conn, state http.ConnState) {
	c, isSequential := conn.(*sequential)
	if !isSequential {
		return
	}
	switch state {
	case http.StateActive: // net/http reports this once it has read a head
		c.pastHead.Store(true)
	case http.StateIdle:
		c.lines.Store(0)
		c.pastHead.Store(false)
	}
}
