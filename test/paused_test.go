package test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
)

// The base chain is silent for longer than the wallet waits before it turns to the operator, who is dead.
func TestTheWalletGoesBackToABaseChainThatWasSilent(t *testing.T) {
	w := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1})
	w.do("kill", "operator")
	w.do("pause", "base:0")
	transfer := w.shell().start("transfer alice bob 1 --timeout 2m")
	time.Sleep(6 * time.Second)
	w.do("resume", "base:0")
	transfer.next("the transfer was sent", func(line answer) bool { return line.ID != "" })
}

// One paused gateway and one paused follower, each the first that the wallet asks, hide no tier of a balance.
func TestTheWalletGetsPastAPausedGatewayAndFollower(t *testing.T) {
	w := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 2, Followers: 2})
	s := w.shell()
	s.run("pay alice bob 1 --wait=final")
	w.do("pause", "gateway:0")
	defer w.do("resume", "gateway:0")
	w.do("pause", "follower:0")
	defer w.do("resume", "follower:0")
	got := s.run("balance alice")
	for tier, balance := range map[string]json.RawMessage{"confirmed": got.Confirmed, "posted": got.Posted} {
		if string(balance) == "null" {
			t.Errorf("the %s balance is unknown", tier)
		}
	}
}
