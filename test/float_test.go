package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheOperatorTakesFromTheFloatOnceForEachOrder(t *testing.T) {
	s := newWorldOnVersion5(t, devnet.Config{Base: 1, Sequencers: 3, Gateways: 1, Followers: 1}).shell()
	for _, want := range []string{"confirmed", "unchanged"} {
		s.check(s.run("float take bob 400.00 --order %v", protocol.NewOrder(0, 7)).State == want, "other than "+want)
	}
	s.fails(1, protocol.NonceUsed, "float take carol 5 --order %v", protocol.NewOrder(0, 7))
	s.fails(1, "insufficient_funds", "float take bob 600.01")
	s.run("float take bob 100.00")
	s.until("both draws are final", func() bool {
		account, err := s.follower.Account(s.ctx, s.bob.Key(), s.base)
		return err == nil && account.GetFinal().GetBalance() == uint64(startRollup+500_00)
	})
	s.says("float", "held 500.00")
}
