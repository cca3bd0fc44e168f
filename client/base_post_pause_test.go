package client

import (
	"context"
	"net"
	"testing"
	"time"
)

// With D = 192, a batch that is 28 blocks late makes the sequencer hold taps for 41. Here a block takes 100 ms.
func TestAPostLeavesAPausedBaseNodeBeforeTapsMustBeHeld(t *testing.T) {
	wantPausedNodeLeft(t, func(ctx context.Context, base *Base) { base.Post(ctx, []byte("a batch")) })
}

// A leader that hears of no block seals no batch.
func TestASubscriptionLeavesAPausedBaseNodeBeforeTapsMustBeHeld(t *testing.T) {
	wantPausedNodeLeft(t, func(ctx context.Context, base *Base) {
		_ = base.Subscribe(ctx, Subscription{FromTip: true, HeadersOnly: true}, func(Event) error { return nil })
	})
}

func TestAPacedSilenceGrowsToTheUsualOne(t *testing.T) {
	for blockTime, first := range map[time.Duration]time.Duration{0: briefSilence, time.Millisecond: time.Second, 2 * time.Second: briefSilence} {
		silence := NewBase(nil, WithBlockTime(blockTime)).pacedSilence()
		if got := silence.current(); got != first {
			t.Errorf("with blocks of %v it begins at %v", blockTime, got)
		}
		silence.reached.Store(100)
		if got := silence.current(); got != briefSilence {
			t.Errorf("with blocks of %v it ends at %v", blockTime, got)
		}
	}
}

func wantPausedNodeLeft(t *testing.T, call func(context.Context, *Base)) {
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
	base := NewBase([]string{paused.Addr().String(), well.Addr().String()}, WithBlockTime(100*time.Millisecond))
	defer base.Close()
	start := time.Now()
	call(ctx, base)
	if took := time.Since(start); took > slack {
		t.Fatalf("the second node was tried after %v", took)
	}
}
