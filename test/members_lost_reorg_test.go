package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The runbook says that with fewer than 64 blocks missing the sequencer posts its payments again.
func TestRunbookASurvivorThatMissedOnlyASmallReorgKeepsEveryPayment(t *testing.T) {
	s := newSite(t)
	s.members("lead", "base:0")
	s.waitBlocks(10)
	s.kill("base:2")
	s.waitBlocks(3)
	s.reorg(client.Reorg{Depth: 1, Growth: 1})
	s.waitBlocks(5)
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	last := s.tip()
	operator := s.named(deploy.Sequencer, deploy.Follower)
	s.kill("base:0", "base:1")
	s.kill(operator...)
	s.empty("base:0", "base:1")
	s.boot("base:0", "base:1", "base:2")
	s.untilSays("base:0", "vouch for it")
	s.untilSays("base:1", "vouch for it")
	s.members("vouch", "base:2")
	s.until("the chain to pass its old height", func() bool { return s.tip().Height > last.Height })
	s.boot(operator...)

	s.waitBlocks(protocol.FinalityDepth + 30)
	for _, name := range s.named(deploy.Sequencer) {
		select {
		case <-s.nodes[name].ended:
			t.Fatalf("%s has ended with %d, though no final block was lost", name, s.nodes[name].command.ProcessState.ExitCode())
		default:
		}
	}
	s.final(paid)
}
