package test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A stolen machine cannot be stopped. It is the first that the operator's nodes call.
func TestARetiredBaseNodeThatStillRunsStopsNobody(t *testing.T) {
	s := newSite(t)
	s.list("base:3")
	s.sendOut()
	s.boot("base:3")
	s.untilSays("base:3", "waiting for a leader")
	s.members("add", "base:3")
	s.untilReady("base:3")
	s.members("remove", "base:0")
	s.retire("base:0")
	s.sendOut()
	s.untilHealth(health.Healthy)

	others := s.named(deploy.Follower, deploy.Sequencer)
	s.kill(others...)
	s.boot(others...)
	s.until("the restarted nodes to be ready", func() bool {
		ready := true
		for _, name := range others {
			select {
			case <-s.nodes[name].ended:
				t.Fatalf("%s has ended: %s", name, s.nodes[name].said())
			default:
			}
			node := s.describe(name)
			ready = ready && node != nil && node.NotReady == ""
		}
		return ready
	})
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	s.final(paid)

	// No command may turn to it either: beyond loopback its certificate is refused, and the command would fail.
	s.kill("base:1")
	file, err := deploy.Load(filepath.Join(s.office, "chain"))
	s.must(err)
	told, err := admin.Apply(s.ctx, file, admin.Excuse, "base:1")
	if err != nil || slices.Contains(told, "base:0") {
		t.Errorf("an excuse went to %v: %v", told, err)
	}
}
