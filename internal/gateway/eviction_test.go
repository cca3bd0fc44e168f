package gateway

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// P10. When the listener is full it closes a connection of the address that holds most. Two
// addresses take turns at pushing each other out, and hang up on all that is left at the end.
func TestAConnectionThatTheListenerEvictsIsForgotten(t *testing.T) {
	const room, rounds = 64, 100
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := node.NewEnv(socket.Addr().String(), slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return poll.Listener{Listener: socket}, nil }
	env.APIListener.Limits.Connections = room // three quarters of the open-file limit, in a real gateway
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, env, Config{Workers: 1}) }()
	defer func() { stop(); <-ended }()

	open := func(from byte, count int) (lines []*rpc.FramedConn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
		transport := rpc.NewFramedTransport(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		})
		for range count {
			line, err := rpc.DialFramed(ctx, transport, rpc.URL(env.Address)+rpc.FramedTapPath, maxMessageSize)
			if err != nil {
				continue // there is no room for this address just now
			}
			if line.Send(new(kestrelv1.TapRequest)) == nil && line.Flush() == nil {
				_ = line.Receive(new(kestrelv1.TapResponse)) // so that the gateway has set it up
			}
			lines = append(lines, line)
		}
		return lines
	}
	liveHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	streams := func() float64 {
		families, _ := env.Metrics.Gather()
		for _, family := range families {
			if family.GetName() == "kestrel_gateway_streams" {
				return family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		return -1
	}
	awaitNone := func(limit time.Duration) {
		for began := time.Now(); streams() > 0 && time.Since(began) < limit; {
			time.Sleep(time.Millisecond)
		}
	}

	for _, line := range open(2, 1) {
		_ = line.Close()
	}
	before := liveHeap()
	for range rounds {
		for _, line := range append(open(2, room), open(3, room/2-1)...) {
			_ = line.Close()
		}
		awaitNone(10 * time.Millisecond)
	}
	awaitNone(5 * time.Second)
	if left := streams(); left != 0 {
		t.Fatalf("every connection is closed, and the gateway still holds %.0f of them, with room for %d; its live heap grew by %d KiB",
			left, room, (liveHeap()-before)>>10)
	}
}
