package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallsToAPausedNodeShareAFewSockets(t *testing.T) {
	var sockets atomic.Int64
	transport := NewTransport(func(context.Context, string) (net.Conn, error) {
		sockets.Add(1)
		<-t.Context().Done()
		return nil, net.ErrClosed
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 500 {
		calls.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:1", nil)
			_, _ = transport.RoundTrip(request) // it can only time out
		})
	}
	calls.Wait()
	if sockets.Load() > 100 {
		t.Errorf("500 calls hold %d sockets", sockets.Load())
	}
}
