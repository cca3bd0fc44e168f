package test

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Until a batch is beyond a reorg's reach, only the replicas can post it again.
func TestRunbookEmptyTheReplicasForAnUpgrade(t *testing.T) {
	_, section, _ := strings.Cut(readFile(t, "../docs/runbook.md"), "\n## Upgrade")
	section, _, _ = strings.Cut(section, "\n## ")
	s := newSite(t)
	follow := func(step string) { s.check(strings.Contains(section, step), "the runbook does not say: "+step) }
	s.waitBlocks(protocol.MaxReorgDepth)
	load := s.startTraffic()
	load.stop()
	load.tapping.Wait()

	follow("Stop every gateway, and nothing else")
	s.stop(s.named(deploy.Gateway)...)
	stopped := s.tip().Height
	follow("ten more blocks, with `posted` at most 2 behind")
	noted := s.untilStatus("the last batch", func(o *health.Report) bool {
		return o.Chain != nil && o.Chain.Height >= stopped+10 && o.Chain.PostingLag <= 2
	})
	follow("until `final` has reached that block")
	s.untilStatus("it to be final", func(o *health.Report) bool { return o.Chain != nil && o.Chain.FinalHeight >= noted.Chain.Height })
	s.stop(s.named(deploy.Sequencer)...)
	s.empty(s.named(deploy.Sequencer)...)

	s.reorg(client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop})
	s.boot(s.named(deploy.Sequencer, deploy.Gateway)...)
	s.untilHealth(health.Healthy)
	load.finish()
}
