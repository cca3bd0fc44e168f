package test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P8. The gate is made as docs/gates.md says. Two of its four gateways are paused, and the others are well.
func TestAGateWithAStandbyOutlivesTwoPausedGatewaysOfFour(t *testing.T) {
	w := newWorld(t, devnet.Config{Gateways: 4}, "base", "sequencer", "gateway")
	gate := client.NewGate(w.net.File().Gateways, client.WithStandby())
	defer gate.Close()
	w.must(gate.Connect(w.ctx))
	w.do("pause", "gateway:0")
	w.do("pause", "gateway:1")
	defer w.do("resume", "gateway")
	w.tap(w.sign(protocol.KindPay, w.bob, w.metro, 275)) // a gate with no standby finds its way

	ctx, cancel := context.WithTimeout(w.ctx, 45*time.Second)
	defer cancel()
	if _, err := gate.Admit(ctx, w.sign(protocol.KindPay, w.alice, w.metro, 275).ticket(), client.NewAttempt()); err != nil {
		t.Fatalf("after 45 s: %v", err)
	}
}
