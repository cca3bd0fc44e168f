package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// north is a site of two members in each group, as in deploy/topology.toml.
var north = []string{"base:0", "base:3", "sequencer:0", "sequencer:3", "gateway:0", "follower:0"}

// newFiveAtThreeSites deploys both groups as 2, 2 and 1.
func newFiveAtThreeSites(t *testing.T) *site {
	s := planSite(t)
	for _, name := range []string{"base:3", "base:4", "sequencer:3", "sequencer:4"} {
		s.list(name)
	}
	for _, name := range s.listed {
		_, number := splitName(name)
		s.entries[name] += fmt.Sprintf("site = %q\n", []string{"north", "middle", "south"}[number%3])
	}
	s.deployWith(devnettest.Binary(t))
	return s
}

func (s *site) untilIsReady(names ...string) {
	s.Helper()
	for _, name := range names {
		s.until(name+" to be ready", func() bool { node := s.describe(name); return node != nil && node.NotReady == "" })
	}
}

// D3. With one member of each group dead, the leaders are lost too, and come back on each kind of disk.
func TestAnyTwoMachinesOfFiveNeedNoPerson(t *testing.T) {
	s := newFiveAtThreeSites(t)
	load := s.startTraffic()
	dead := []string{"base:4", "sequencer:4"}
	s.kill(dead...)
	for number, disk := range []string{"its own", "an old", "an empty"} {
		second := []string{fmt.Sprint("base:", number), fmt.Sprint("sequencer:", number)}
		backups := t.TempDir()
		for _, name := range second {
			s.members("lead", name)
			s.signal(syscall.SIGSTOP, name)
			s.must(os.CopyFS(backups+"/"+name, os.DirFS(s.data(name))))
			s.signal(syscall.SIGCONT, name)
		}
		load.flows()
		s.kill(second...)
		load.flows()
		for _, name := range second {
			if disk != "its own" {
				s.empty(name)
			}
			if disk == "an old" {
				s.must(os.CopyFS(s.data(name), os.DirFS(backups+"/"+name)))
			}
		}
		s.boot(second...)
		s.untilIsReady(second...)
	}
	s.boot(dead...)
	s.finish(load)
}

func TestTheSiteWithBothLeadersIsLostAndReturns(t *testing.T) {
	s := newFiveAtThreeSites(t)
	load := s.startTraffic()
	s.members("lead", "base:0")
	s.members("lead", "sequencer:3")
	load.flows()
	s.kill(north...)
	load.flows()
	s.untilStatus("the lost site", func(o *health.Report) bool {
		return o.Health == health.Degraded && strings.Contains(strings.Join(o.Problems, "\n"), "site north is lost")
	})
	s.boot(north...)
	s.finish(load)
}

func TestALostSiteAndThenACrashTakeOneCommand(t *testing.T) {
	s := newFiveAtThreeSites(t)
	load := s.startTraffic()
	s.kill(slices.DeleteFunc(slices.Clone(north), func(name string) bool { return name == "follower:0" })...)
	load.flows()
	crashed := []string{"base:1", "sequencer:2"}
	s.kill(crashed...)
	s.boot("base:1")
	s.untilSays("base:1", "to answer the restart poll")
	s.fails(1, protocol.Forbidden, "members excuse north")
	s.kill("follower:0")
	s.until("the sequencer to lose its leader", func() bool {
		return s.describe("sequencer:1").GetReplica().GetLeader() == 0 && s.describe("sequencer:4").GetReplica().GetLeader() == 0
	})
	s.fails(3, protocol.Unavailable, "members excuse north")
	s.boot("sequencer:2")
	s.untilSays("sequencer:2", "to answer the restart poll")
	s.untilStatus("the remedy", func(o *health.Report) bool {
		return slices.ContainsFunc(o.Findings, func(f health.Finding) bool { return strings.Contains(f.Remedy, "kestrel members excuse north") })
	})

	s.members("excuse", "north")
	s.untilIsReady(crashed...)
	load.flows()
	s.run("exit dave")
	s.boot(north...)
	s.finish(load)
}

// The bound of the limit of three: the group stands still, whether or not the restart was clean, and loses nothing.
// It goes on as soon as the dead member is back.
func TestOfThreeARestartWaitsForADeadMemberAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		t.Run(role, func(t *testing.T) {
			s := newSite(t)
			backup := s.backUpAndReplace(role, 0)
			s.kill(role + ":0")
			paid := s.tapped(s.sign(protocol.KindPay, s.alice, s.metro, 1))
			s.waitBlocks(5)
			s.stop(role + ":2")
			s.empty(role + ":2")
			s.must(os.CopyFS(s.data(role+":2"), os.DirFS(backup)))
			s.boot(role + ":2")
			s.untilSays(role+":2", "(1 is "+role+":0)")
			s.boot(role + ":0")
			s.untilHealth(health.Healthy)
			s.final(paid)
			s.must(s.tapAndCount(time.Minute))
		})
	}
}
