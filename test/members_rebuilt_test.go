package test

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
)

func TestAReplicaOnABackupFromBeforeARebuildCatchesUp(t *testing.T) {
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	backup := t.TempDir()
	s.kill(replicas...)
	s.must(os.CopyFS(backup, os.DirFS(s.data("sequencer:1"))))
	s.empty(replicas...)
	s.boot(replicas...)
	s.untilHealth(health.Healthy)

	s.kill("sequencer:1")
	s.empty("sequencer:1")
	s.must(os.CopyFS(s.data("sequencer:1"), os.DirFS(backup)))
	s.boot("sequencer:1")
	s.untilReady("sequencer:1")
	s.kill("sequencer:2")
	s.boot("sequencer:2")
	s.untilHealth(health.Healthy)
}

func TestWhatReplaceAdvisesForARetiredMemberThatStillRunsWorks(t *testing.T) {
	s := newSite(t)
	s.members("lead", "base:0")
	s.retire("base:1")
	s.list("base:3")
	s.sendOut()
	s.boot("base:3")
	s.untilSays("base:3", "to answer the restart poll")
	replace := s.command("members replace base:1 base:3")
	replace.Stderr = nil
	if said, _ := replace.CombinedOutput(); !strings.Contains(string(said), "remove base:1, and then add base:3") {
		t.Fatalf("replace said %q", said)
	}
	s.members("remove", "base:1")
	s.members("add", "base:3")
	s.untilReady("base:3")
}
