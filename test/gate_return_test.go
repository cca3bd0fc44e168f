package test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// writeCounter counts the writes to a connection.
type writeCounter struct {
	net.Conn
	writes *atomic.Int64
}

func (c writeCounter) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// N422.
func TestAGateWithNoStandbyGoesBackToARestartedGateway(t *testing.T) {
	w := newWorld(t, devnet.Config{}, "base", "sequencer", "gateway")
	gateways := w.net.File().Gateways
	var toSecond atomic.Int64
	gate := client.NewGate(gateways, client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && strings.HasSuffix(gateways[1], address) {
			conn = writeCounter{Conn: conn, writes: &toSecond}
		}
		return conn, err
	}))
	defer gate.Close()
	admit := func() (bySecond bool) {
		before := toSecond.Load()
		_, err := gate.Admit(w.ctx, w.sign(protocol.KindPay, w.alice, w.metro, 1).ticket(), client.NewAttempt())
		w.must(err)
		return toSecond.Load() != before
	}
	admit()
	w.do("kill", "gateway:0")
	if !admit() {
		t.Fatal("it has not turned to its second gateway")
	}
	w.do("start", "gateway:0")
	began := time.Now()
	for admit() {
		if time.Since(began) > 90*time.Second {
			t.Fatal("after 90 s it is still on its second gateway")
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Logf("it went back after %v", time.Since(began))
}
