package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// G3.
func TestATicketInDoubtRidesAtRiskOnlyWhileNewOnesAreInDoubtToo(t *testing.T) {
	a := newWorld(t, devnet.Config{}).localAgency()
	g := a.startGate(t.TempDir())
	used := a.fare(a.alice)
	_, err := a.gate.Admit(a.ctx, used.ticket(), client.NewAttempt())
	a.must(err)
	a.final(used)
	unused := a.fare(a.alice)
	a.waitBlocks(protocol.FinalityDepth) // so that a checkpoint hides the first one's attempt
	a.do("wipe", deploy.Sequencer)
	a.do("start", deploy.Sequencer)
	a.tap(a.sign(protocol.KindPay, a.bob, a.metro, 1))
	a.waitBlocks(protocol.MaxTapLifetime - protocol.RideLifetime)

	g.want(a.fare(a.bob), false, "")
	g.want(unused, false, protocol.OutcomeUnknown)
	g.want(used, false, protocol.OutcomeUnknown)
	g.want(a.fare(a.bob), false, "")

	a.do("pause", deploy.Follower)
	hasty := a.startGateWith("2s", t.TempDir()) // a gateway waits for longer than that for followers
	hasty.want(a.fare(a.bob), false, "")
	hasty.want(used, false, protocol.OutcomeUnknown)
	hasty.want(a.fare(a.bob), false, "")
	a.do("resume", deploy.Follower)
}
