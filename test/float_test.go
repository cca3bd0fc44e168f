package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARunningChainGoesToVersion5AndGetsAFloat(t *testing.T) {
	s := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}).shell()
	s.says("float", "held 0.00")
	s.run("float add alice 7.50")

	s.do("kill", "follower:0")
	s.fails(1, "not_upgraded", "appoint --upgrade")
	s.check(s.chainState().Mandate.Epoch == 1, "an upgrade while a node might be old")
	s.do("start", "follower:0")
	s.must(s.net.WaitReady(s.ctx))

	for _, want := range []string{"final", "unchanged"} {
		s.check(s.run("appoint --upgrade").State == want, "other than "+want)
	}
	final := s.chainState().FinalMandate
	s.check(final.Epoch == 2 && final.Version5From == final.Height+1 && final.Sequencer == s.net.Params().Sequencer, final)
	s.until("the float is open", func() bool {
		float, err := s.base.RollupAccount(s.ctx, protocol.FloatKey)
		return err == nil && float.Open
	})
	s.says("float", "held 7.50")
	s.until("batches go on", func() bool { return s.tip().Inbox.BatchClock > final.Version5From })
}

func TestTheOperatorTakesFromTheFloatOnceForEachOrder(t *testing.T) {
	s := newWorldOnVersion5(t, devnet.Config{Base: 1, Sequencers: 3, Gateways: 1, Followers: 1}).shell()
	for _, want := range []string{"confirmed", "unchanged"} {
		s.check(s.run("float take bob 400.00 --order %v", protocol.NewOrder(0, 7)).State == want, "other than "+want)
	}
	s.fails(1, "insufficient_funds", "float take bob 600.01")
	s.run("float take bob 100.00")
	s.until("both draws are final", func() bool {
		account, err := s.follower.Account(s.ctx, s.bob.Key(), s.base)
		return err == nil && account.GetFinal().GetBalance() == uint64(startRollup+500_00)
	})
	s.says("float", "held 500.00")
}
