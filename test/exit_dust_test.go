package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Her withdrawal leaves her exit nothing to burn. The dust is more than two listings.
func TestAnExitTakesHerOwnWithdrawalFromBehindDust(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	for range 200 {
		w.tap(w.sign(protocol.KindBurn, w.bob, w.alice, 1))
	}
	w.tap(w.sign(protocol.KindBurn, w.alice, w.alice, protocol.Everything))
	s := w.shell()
	got := s.run("exit alice")
	s.check(got.Complete && got.Claimed >= startRollup, got)
}
