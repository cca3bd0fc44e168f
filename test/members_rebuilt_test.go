package test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAReplicaOnABackupFromBeforeARebuildCatchesUp(t *testing.T) {
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	backup := t.TempDir()
	s.kill(replicas...)
	s.must(os.CopyFS(backup, os.DirFS(s.data("sequencer:1"))))
	s.empty(replicas...)
	s.boot(replicas...)
	s.members("restored")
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
	s.untilNewcomerWaits("base:3")
	replace := s.command("members replace base:1 base:3")
	replace.Stderr = nil
	if said, _ := replace.CombinedOutput(); !strings.Contains(string(said), "remove base:1, and then add base:3") {
		t.Fatalf("replace said %q", said)
	}
	s.members("remove", "base:1")
	s.members("add", "base:3")
	s.untilReady("base:3")
}

func TestAnExcusedReplicaThatWakesWithTheOldLogIsAddedOnlyAfterARestart(t *testing.T) {
	s := newSite(t)
	s.members("lead", "sequencer:1")
	s.untilHealth(health.Healthy)
	s.signal(syscall.SIGSTOP, "sequencer:0")
	others := []string{"sequencer:1", "sequencer:2"}
	s.kill(others...)
	s.empty(others...)
	s.boot(others...)
	for _, name := range others {
		s.untilSays(name, "to answer the restart poll")
	}
	s.members("excuse", "sequencer:0")
	s.members("restored")
	s.untilReady(others[0])
	s.untilReady(others[1])
	wantRefusal := func(phrase string) {
		s.until("add to say "+phrase, func() bool {
			add := s.command("members add sequencer:0")
			add.Stderr = nil
			said, err := add.CombinedOutput()
			if err == nil {
				t.Fatalf("add said %q", said)
			}
			return strings.Contains(string(said), phrase)
		})
	}
	wantRefusal("does not answer")
	s.signal(syscall.SIGCONT, "sequencer:0")
	wantRefusal("restart it")
	s.untilStatus("the advice to restart it", func(report *health.Report) bool {
		return slices.ContainsFunc(report.Nodes, func(node health.Node) bool {
			return node.Name == "sequencer:0" && strings.Contains(node.Reason, "restart it")
		})
	})

	s.kill("sequencer:0")
	s.boot("sequencer:0")
	s.members("add", "sequencer:0")
	s.untilHealth(health.Healthy)
	s.members("lead", "sequencer:0")
	s.tap(s.sign(protocol.KindPay, s.alice, s.metro, 1))
}

// N250.
func TestAnExcusedLeaderThatWakesLeavesTheNewGroupAlone(t *testing.T) {
	s := newSite(t)
	for _, next := range []string{"1", "2", "1", "2", "0"} { // so that its term is the higher
		s.members("lead", "sequencer:"+next)
	}
	s.untilHealth(health.Healthy)
	s.signal(syscall.SIGSTOP, "sequencer:0")
	others := []string{"sequencer:1", "sequencer:2"}
	s.kill(others...)
	s.empty(others...)
	s.boot(others...)
	for _, name := range others {
		s.untilSays(name, "to answer the restart poll")
	}
	s.members("excuse", "sequencer:0")
	s.members("restored")
	s.untilReady(others...)
	s.tap(s.sign(protocol.KindPay, s.alice, s.metro, 1))

	s.signal(syscall.SIGCONT, "sequencer:0")
	s.until("the old leader to step down", func() bool {
		woken := s.describe("sequencer:0").GetReplica()
		return woken != nil && woken.GetLeader() == 0
	})
	fare := s.sign(protocol.KindPay, s.bob, s.metro, 1)
	s.tap(fare)
	s.final(fare)
}

func TestEmptyReplicasCopyTheCurrentDiskAfterOneHasHeardOfAnObsoleteOne(t *testing.T) {
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	backup := t.TempDir()
	s.kill(replicas...)
	s.must(os.CopyFS(backup, os.DirFS(s.data("sequencer:1"))))
	s.empty(replicas...)
	s.boot(replicas...)
	s.members("restored")
	s.untilHealth(health.Healthy)

	s.kill(replicas...)
	s.empty("sequencer:1", "sequencer:2")
	s.must(os.CopyFS(s.data("sequencer:1"), os.DirFS(backup)))
	s.boot("sequencer:1", "sequencer:2")
	s.untilSays("sequencer:2", "[1] to answer the restart poll")
	s.boot("sequencer:0")
	s.untilSays("sequencer:0", "formed apart")

	s.kill("sequencer:1")
	s.empty("sequencer:1")
	s.boot("sequencer:1")
	s.members("restored")
	serves := func() bool {
		node := s.describe("sequencer:2")
		return node != nil && node.NotReady == ""
	}
	if !holdsWithin(25*time.Second, serves) {
		t.Errorf("beside one current disk, an empty replica says %q", s.describe("sequencer:2").GetNotReady())
	}
}
