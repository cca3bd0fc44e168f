package raft_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
)

// farConn delivers what is written to it after a delay, in order.
type farConn struct {
	net.Conn
	delay time.Duration
	last  chan struct{} // is closed once all that has been written is delivered
}

func (c *farConn) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	before := c.last
	delivered := make(chan struct{})
	c.last = delivered
	time.AfterFunc(c.delay, func() {
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(data) // the next read fails too
		close(delivered)
	})
	return len(data), nil
}

func TestMembersThatAreFartherApartThanStatedElectALeader(t *testing.T) {
	t.Parallel()
	const roundTrip = 250 * time.Millisecond
	g := newGroup(t, 3, func(config *raft.Config) {
		config.Measure(roundTrip)
		dial := config.Dial
		config.Dial = func(ctx context.Context, to string) (net.Conn, error) {
			conn, err := dial(ctx, to)
			if err != nil {
				return nil, err
			}
			return &farConn{Conn: conn, delay: roundTrip / 2}, nil
		}
	})
	g.commit("a")
	first := g.leader()
	g.stop(first)
	g.commit("b", g.except(first)...)
}
