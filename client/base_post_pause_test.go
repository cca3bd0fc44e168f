package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

// With D = 192, a batch that is 28 blocks late makes the sequencer hold taps for 41. Here a block takes 100 ms.
func TestAPostLeavesAPausedBaseNodeBeforeTapsMustBeHeld(t *testing.T) {
	knownbug.Open(t, "N170")
	const slack = 28 * 100 * time.Millisecond
	listen := func() net.Listener {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	paused := listen() // the kernel takes the connection, and nobody reads it
	well := listen()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		defer cancel()
		if conn, err := well.Accept(); err == nil {
			_ = conn.Close()
		}
	}()
	base := NewBase([]string{paused.Addr().String(), well.Addr().String()})
	defer base.Close()
	start := time.Now()
	base.Post(ctx, []byte("a batch"))
	if took := time.Since(start); took > slack {
		t.Fatalf("the second node was tried after %v", took)
	}
}
