package test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N411. One replica hears the chain, but cannot replay its log until its peers start, and that is in the outage.
// Meanwhile one deposit has become eligible, and another still waits.
func TestAReplicaThatReplaysItsLogInABaseOutageConfirms(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = time.Second
	w := newWorld(t, devnet.Config{Genesis: genesis}, "base", "sequencer", "gateway")
	w.tap(w.sign(protocol.KindPay, w.bob, w.metro, 1))
	w.do("kill", deploy.Sequencer)
	w.post(w.sign(protocol.KindDeposit, w.alice, w.alice, 1).bytes)
	_, err := w.base.Mine(w.ctx, w.tip().Height+70)
	w.must(err)
	w.post(w.sign(protocol.KindDeposit, w.alice, w.alice, 1).bytes)
	w.do("start", "sequencer:0")
	w.until("the replica to hear a tip", func() bool { return w.describe("sequencer:0").GetHeight() > 0 })
	heard := uint64(w.tip().Height) + 5
	w.until("it to hear some more", func() bool { return w.describe("sequencer:0").GetHeight() >= heard })

	w.do("kill", "base:1")
	w.do("kill", "base:2")
	w.do("start", "sequencer:1")
	w.do("start", "sequencer:2")
	ctx, cancel := context.WithTimeout(w.ctx, 45*time.Second)
	defer cancel()
	began := time.Now()
	_, err = w.gate.Tap(ctx, w.sign(protocol.KindPay, w.bob, w.metro, 1).bytes)
	w.must(err)
	t.Logf("it confirmed after %v", time.Since(began))
}
