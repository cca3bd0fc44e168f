package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/protocol"
)

// replaceThenEmpty follows two procedures of the runbook: it replaces so many of the sequencer's
// machines, and then starts all replicas empty. Nobody has to excuse those that were replaced.
func replaceThenEmpty(s *site, replaced int) {
	for number := range replaced {
		dead := fmt.Sprint(deploy.Sequencer, ":", number)
		newcomer := fmt.Sprint(deploy.Sequencer, ":", number+3)
		s.kill(dead)
		s.retire(dead)
		s.list(newcomer)
		s.sendOut()
		s.boot(newcomer)
		s.untilNewcomerWaits(newcomer)
		s.members("replace", dead, newcomer)
		s.untilHealth(health.Healthy)
	}
	replicas := s.named(deploy.Sequencer)
	s.kill(replicas...)
	s.empty(replicas...)
	s.boot(replicas...)
	for _, name := range replicas {
		s.until(name+" to answer", func() bool { return s.describe(name) != nil })
	}
	s.members("restored")
}

func wantATap(s *site, when string) {
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	if _, err := s.gate.Tap(ctx, s.sign(protocol.KindPay, s.alice, s.metro, 1).bytes); err != nil {
		s.Errorf("%s, no tap was confirmed in 20 s: %v", when, err)
		for _, name := range s.named(deploy.Sequencer) {
			if node := s.describe(name); node != nil {
				s.Errorf("%s has %d members, and says %q", name, len(node.GetReplica().GetMembers()), node.NotReady)
			}
		}
	}
}

// The new group counts the retired machine as a fourth member, so it needs all three of the others.
func TestARebuiltSequencerOutlivesOneMachineAfterAReplacement(t *testing.T) {
	s := newSite(t)
	replaceThenEmpty(s, 1)
	s.untilHealth(health.Healthy)
	s.kill(s.named(deploy.Sequencer)[0])
	wantATap(s, "with kestrel status healthy, and then one replica of three killed")
}

// The new group would have six members, three of them retired, so it never has a majority.
func TestTheSequencerRebuildsOnceEveryMachineHasBeenReplaced(t *testing.T) {
	s := newSite(t)
	replaceThenEmpty(s, 3)
	wantATap(s, "with three empty replicas running, and three retired")
}
