package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/lab/released"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (s *site) wantSequencerAt(want level.Level) {
	s.Helper()
	got := s.untilHealth(health.Healthy)
	for _, node := range got.Nodes {
		if strings.HasPrefix(node.Name, deploy.Sequencer) && node.State == health.Leading {
			s.check(node.Level == want, node)
			return
		}
	}
	s.Fatal("no replica leads")
}

func TestAClusterAtLevel2UpgradesUnderLoad(t *testing.T) {
	s := planSite(t)
	releases, err := released.Find(t.Context(), t.TempDir())
	s.must(err)
	oldProgram := filepath.Join(releases, released.Level2, "kestrel")
	newProgram := devnettest.Binary(t)
	for _, name := range s.named(deploy.Base, deploy.Sequencer) {
		s.entries[name] = strings.Replace(s.entries[name], "settings = {", "settings = { snapshot-after-bytes = 32768,", 1)
	}
	s.deployWith(oldProgram)
	load := s.startTraffic()
	s.waitBlocks(protocol.FinalityDepth)

	s.replaceProgram(newProgram, load, s.named(deploy.Follower, deploy.Gateway, deploy.Sequencer, deploy.Base)...)
	s.wantSequencerAt(level.Orders)
	s.replaceProgram(oldProgram, load, "sequencer:2") // on the files that the new program wrote
	refusal := s.fails(1, admin.NotUpgraded, "upgrade finalize").Error.Detail
	s.check(strings.Contains(refusal, "sequencer:2 supports only level 2"), refusal)
	s.replaceProgram(newProgram, load, "sequencer:2")

	s.untilNextStep("level of the sequencer group")
	s.run("upgrade finalize")
	load.carriesOn()
	s.wantSequencerAt(level.Newest)
	s.until("sequencer:0 to apply the level", func() bool { return s.describe("sequencer:0").GetLevel() == uint32(level.Newest) })
	s.nodes["sequencer:0"].stop()
	s.running(oldProgram).fails(1, protocol.WrongGenesis, "sequencer --dir %s", s.folder("sequencer:0"))
	s.boot("sequencer:0")
	s.check(s.untilHealth(health.Healthy).NextStep == "", "a step that is left")
	s.finish(load)
}

func TestANewChainBeginsAtTheNewestLevel(t *testing.T) {
	s := planSite(t)
	s.deployWith(devnettest.Binary(t))
	s.wantSequencerAt(level.Newest)
}
