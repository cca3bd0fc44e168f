package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// countedConn says when it is closed.
type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return c.Conn.Close()
}

func TestAbandonedHandshakesDoNotPileUp(t *testing.T) {
	var open atomic.Int32
	transport := NewFramedTransport(func(context.Context, string) (net.Conn, error) {
		ours, silent := net.Pipe()
		t.Cleanup(func() { _ = silent.Close() })
		open.Add(1)
		return countedConn{ours, &open}, nil
	})
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := DialFramed(ctx, transport, "https://gateway:1", 1)
		cancel()
		if err == nil || open.Load() > 1 {
			t.Fatalf("a dial to a silent gateway gave %v, and %d sockets are open", err, open.Load())
		}
	}
}
