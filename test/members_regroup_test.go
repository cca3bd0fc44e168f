package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These follow the runbook's "Most base machines are gone", and "If the base chain has lost final blocks".

// retireAllButBase2 is step 1.
func (s *site) retireAllButBase2() {
	s.retire("base:0")
	s.retire("base:1")
	s.list("base:3")
	s.list("base:4")
	s.sendOut()
}

// replay is step 2, and leaves the node stopped. It returns the height that `kestrel status` showed.
func (s *site) replay(name string, atLeast protocol.Height) (height protocol.Height) {
	s.Helper()
	s.boot(name)
	s.untilSays(name, "to answer the restart poll")
	s.members("vouch", name)
	s.until(name+" to replay its log", func() bool {
		said := s.describe(name)
		height = protocol.Height(said.GetHeight())
		return said.GetNotReady() == "no leader is known" && height >= atLeast
	})
	s.nodes[name].stop()
	return height
}

func (s *site) regroup(name string) {
	s.Helper()
	wantExit(s.ctx, s.T, 0, "", "base", "--dir", s.folder(name), "--regroup")
}

// addNewMachines is step 4.
func (s *site) addNewMachines() {
	s.Helper()
	s.boot("base:2", "base:3", "base:4")
	for _, name := range []string{"base:3", "base:4"} {
		s.members("add", name)
		s.untilReady(name)
	}
}

func (s *site) stop(names ...string) {
	for _, name := range names {
		s.nodes[name].stop()
	}
}

// loseBlocks has base:2 miss so many blocks under traffic, and then kills its peers.
func (s *site) loseBlocks(count protocol.Height) *traffic {
	s.Helper()
	s.members("lead", "base:0")
	load := s.startTraffic()
	s.waitBlocks(protocol.FinalityDepth + 10)
	s.kill("base:2")
	s.waitBlocks(count)
	load.stop()
	load.tapping.Wait()
	s.kill("base:0", "base:1")
	return load
}

func (s *site) wantHaltsForLostBlocks(names ...string) {
	s.Helper()
	for _, name := range names {
		node := s.nodes[name]
		for ended := false; !ended; {
			select {
			case <-node.ended:
				ended = true
			case <-time.After(time.Second):
				s.vouchIfItWaitsForAHaltedPeer(name)
			case <-s.ctx.Done():
				s.Fatalf("%s goes on, and says %q", name, s.describe(name).GetNotReady())
			}
		}
		if status := node.command.ProcessState.ExitCode(); status != cli.ExitHalted || !strings.Contains(node.said(), "the base chain has lost final blocks") {
			s.Fatalf("%s ended with %d", name, status)
		}
	}
}

// A replica may halt before its peer has finished the restart poll. That one then waits, and has yet to read its log.
func (s *site) vouchIfItWaitsForAHaltedPeer(name string) {
	for _, peer := range s.named(deploy.Sequencer) {
		select {
		case <-s.nodes[peer].ended:
			if reason := s.describe(name).GetNotReady(); strings.Contains(reason, "restart poll") && strings.Contains(reason, "is "+peer) {
				s.command("members vouch %s", name).Run() // it may halt before it answers
			}
		default:
		}
	}
}

func (s *site) wantGatesToOpen() {
	s.Helper()
	s.untilHealth(health.Healthy)
	paid := s.sign(protocol.KindPay, s.alice, s.metro, 1)
	s.tap(paid)
	s.final(paid)
	for _, name := range s.named(deploy.Base, deploy.Sequencer, deploy.Follower) {
		s.wantRoot(s.api(name))
	}
}

func TestRunbookARegroupingThatLosesFinalBlocks(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("the chain has passed its old height: ", overtaken), func(t *testing.T) {
			s := newSite(t)
			s.loseBlocks(150)
			s.retireAllButBase2()
			s.replay("base:2", 1)
			operator := s.named(deploy.Sequencer, deploy.Follower)
			s.stop(operator...)
			s.regroup("base:2")
			s.addNewMachines()
			if overtaken {
				s.waitBlocks(200)
			}
			s.boot(operator...)
			s.wantHaltsForLostBlocks(operator...)

			s.empty(operator...)
			s.boot(operator...)
			s.members("restored")
			s.wantGatesToOpen()
		})
	}
}

// Here the operator's nodes run throughout.
func TestRunbookAVouchThatLosesFinalBlocks(t *testing.T) {
	s := newSite(t)
	s.loseBlocks(150)
	s.empty("base:0", "base:1")
	s.boot("base:0", "base:1", "base:2")
	s.untilSays("base:0", "vouch for it")
	s.untilSays("base:1", "vouch for it")
	s.members("vouch", "base:2")
	operator := s.named(deploy.Sequencer, deploy.Follower)
	s.wantHaltsForLostBlocks(operator...)

	s.empty(operator...)
	s.boot(operator...)
	s.members("restored")
	s.wantGatesToOpen()
}

// N1520. The gateways keep their directories, and have heard of a loss above the survivor's tip.
func TestRunbookGatewaysGoOnOnceTheChainIsBackBelowAnEarlierLoss(t *testing.T) {
	s := newSite(t)
	s.members("lead", "base:0")
	s.run("pay dave dave 1 --wait=final")
	s.kill("base:2")
	s.waitBlocks(600)
	s.members("restored")
	s.tap(s.sign(protocol.KindPay, s.bob, s.metro, 1))
	operator := s.named(deploy.Sequencer, deploy.Follower)
	s.kill(operator...)
	s.kill("base:0", "base:1")
	s.empty("base:0", "base:1")
	s.vouchBeside("base:2", "base:0", "base:1")

	s.empty(operator...)
	s.boot(operator...)
	s.members("restored")
	s.wantGatesToOpen()
}

// N333. The survivor lacks too few blocks to lose a final one, but some of those are now within 40 of its tip.
func TestRunbookNoReorgReachesBehindAVouchOrARegrouping(t *testing.T) {
	for name, goOn := range map[string]func(*site){
		"a vouch": func(s *site) {
			s.empty("base:0", "base:1")
			s.vouchBeside("base:2", "base:0", "base:1")
		},
		"a regrouping": func(s *site) {
			s.retireAllButBase2()
			s.regroup("base:2")
			s.boot("base:2", "base:3", "base:4")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.members("lead", "base:0")
			s.waitBlocks(protocol.FinalityDepth)
			had := s.tip()
			s.until("base:2 to have that block", func() bool { return s.describe("base:2").GetHeight() >= uint64(had.Height) })
			s.kill("base:2")
			s.waitBlocks(protocol.FinalityDepth - 12)
			s.kill("base:0", "base:1")
			goOn(s)

			office, err := deploy.Load(filepath.Join(s.office, "chain"))
			s.must(err)
			token, err := office.AdminToken(deploy.Base)
			s.must(err)
			survivor := client.NewBase([]string{s.api("base:2")}, client.WithToken(token))
			defer survivor.Close()
			// Orders come from the start, and go on until none can reach that block.
			for refused := true; refused; time.Sleep(pollEvery) {
				result, err := survivor.Reorg(s.ctx, client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop})
				refused = errors.Is(err, protocol.BadReorg)
				if !refused {
					s.must(err)
					if first := result.OldTip.Height - protocol.MaxReorgDepth + 1; first <= had.Height {
						t.Fatalf("a reorg replaced the blocks from %d, and the survivor had %d", first, had.Height)
					}
				}
			}
		})
	}
}

// The retired machines come back, with a majority of the old group, and might be a thief's.
func TestRunbookARegroupingBesideRetiredMachinesKeepsEveryPayment(t *testing.T) {
	s := newSite(t)
	load := s.startTraffic()
	s.waitBlocks(protocol.FinalityDepth + 10)
	load.stop()
	load.tapping.Wait()
	tip := s.tip()
	s.until("base:2 to have the tip", func() bool { return s.describe("base:2").GetHeight() >= uint64(tip.Height) })
	s.signal(syscall.SIGSTOP, "base:0", "base:1")
	s.kill("base:2")
	s.retireAllButBase2()
	operator := s.named(deploy.Sequencer, deploy.Follower)
	s.stop(operator...)
	s.signal(syscall.SIGCONT, "base:0", "base:1")
	s.until("the retired machines to go on", func() bool { return s.describe("base:0").GetHeight() > uint64(tip.Height)+20 })

	s.boot("base:3")
	s.untilSays("base:3", "to answer the restart poll")
	wantExit(s.ctx, t, 1, protocol.Forbidden, "base", "--dir", s.folder("base:2"), "--regroup") // base:3 still answers
	s.kill("base:3")
	s.regroup("base:2")
	s.addNewMachines()
	s.boot(operator...)
	s.untilHealth(health.Healthy)
	s.kill("base:0", "base:1") // the test's own clients do not refuse them
	s.final(load.confirmed...)
	s.wantGatesToOpen()
}

// Two machines of four are left, and the one that is behind has been regrouped.
func TestRunbookADiskOfTheOldGroupIsNewerThanTheSurvivor(t *testing.T) {
	s := newSite(t)
	s.list("base:3")
	s.sendOut()
	s.boot("base:3")
	s.members("add", "base:3")
	s.untilReady("base:3")
	s.kill("base:2")
	s.waitBlocks(30)
	newer := s.tip()
	s.until("base:3 to have some more", func() bool { return s.describe("base:3").GetHeight() > uint64(newer.Height)+10 })
	s.kill(s.named(deploy.Base, deploy.Sequencer, deploy.Follower)...)
	s.retire("base:0")
	s.retire("base:1")
	s.list("base:4")
	s.sendOut()
	behind := s.replay("base:2", 0)
	s.regroup("base:2")
	s.boot("base:2", "base:3", "base:4")
	s.untilSays("base:3", "formed apart")
	for _, line := range []string{"status", "members list"} {
		output, _ := s.command("%s", line).Output()
		_, row, _ := strings.Cut(string(output), "\nbase:3 ")
		if row, _, _ = strings.Cut(row, "\n"); !strings.Contains(row, " unknown ") {
			t.Errorf("`kestrel %s` shows a height for a log that has not been replayed:\n%s", line, output)
		}
	}

	s.kill("base:2", "base:3", "base:4")
	if height := s.replay("base:3", newer.Height); height <= behind {
		t.Fatalf("base:3 shows block %d, and base:2 showed %d", height, behind)
	}
	s.empty("base:2")
	s.regroup("base:3")
	s.boot("base:2", "base:3", "base:4")
	s.members("add", "base:2")
	s.untilReady("base:2")
	kept, err := s.base.Header(s.ctx, newer.Height)
	if err != nil || kept != newer {
		t.Errorf("block %d has been replaced: %v", newer.Height, err)
	}
}

func TestRunbookASurvivorLacksOldBlocksThatABackupHas(t *testing.T) {
	s := newSite(t)
	s.nodes["base:2"].stop()
	s.nodes["base:2"] = s.launch("base:2", "base", "--dir", s.folder("base:2"), "--snapshot-after-bytes=4000")
	s.untilReady("base:2")
	s.waitBlocks(200)
	s.kill(s.named(deploy.Base, deploy.Sequencer, deploy.Follower)...)
	backup := filepath.Join(t.TempDir(), "archive")
	s.must(os.Rename(filepath.Join(s.data("base:2"), "base-2", "archive"), backup))
	s.retireAllButBase2()
	height := s.replay("base:2", 1)
	s.regroup("base:2")
	s.boot("base:2", "base:3", "base:4")
	for _, name := range []string{"base:3", "base:4"} {
		s.members("add", name)
		s.untilSays(name, "indexing old blocks")
	}
	s.until("the chain to grow all the same", func() bool { return s.describe("base:4").GetHeight() > uint64(height)+50 })

	s.nodes["base:4"].stop()
	s.empty("base:4")
	s.must(os.MkdirAll(filepath.Join(s.data("base:4"), "base-4"), 0o700))
	s.must(os.Rename(backup, filepath.Join(s.data("base:4"), "base-4", "archive")))
	s.boot("base:4")
	s.untilReady("base:2", "base:3", "base:4")
	s.wantWholeArchive("base:3")
}

// A kill leaves the follower's last checkpoint, which may be from before the lost blocks.
func TestAKilledFollowerWithAnEarlierCheckpointSaysThatFinalBlocksAreLost(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		t.Run(fmt.Sprint("the chain has passed its old height: ", overtaken), func(t *testing.T) {
			s := newSite(t)
			path := filepath.Join(s.data("follower:0"), "follower-0", "state")
			s.stop("follower:0")
			checkpoint := readFile(t, path)
			s.boot("follower:0")
			s.members("lead", "base:0")
			s.waitBlocks(10)
			s.kill("base:2")
			s.waitBlocks(150)
			last := s.tip().Height
			s.until("the follower to have the tip", func() bool { return s.describe("follower:0").GetHeight() >= uint64(last) })
			s.kill("base:0", "base:1", "follower:0")
			s.must(os.WriteFile(path, []byte(checkpoint), 0o600))

			s.empty("base:0", "base:1")
			s.boot("base:0", "base:1", "base:2")
			s.untilSays("base:0", "vouch for it")
			s.untilSays("base:1", "vouch for it")
			s.members("vouch", "base:2")
			if overtaken {
				s.waitBlocks(200)
			}
			s.boot("follower:0")
			s.until("the follower to end", func() bool {
				if node := s.describe("follower:0"); node != nil && node.NotReady == "" {
					t.Fatal("the follower serves the new chain")
				}
				select {
				case <-s.nodes["follower:0"].ended:
					return true
				default:
					return false
				}
			})
			s.wantHaltsForLostBlocks("follower:0")
		})
	}
}

// The sequencer is down while the blocks are made, so they hold no batch. It reads a deposit from them, and the new chain has another.
func TestReplicasSayThatFinalBlocksAreLostThoughTheyHeldNoBatch(t *testing.T) {
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	s.members("lead", "base:0")
	s.kill(replicas...)
	s.waitBlocks(10)
	s.kill("base:2")
	s.post(s.sign(protocol.KindDeposit, s.alice, s.alice, 500).bytes)
	s.waitBlocks(protocol.FinalityDepth + 5)
	s.boot(replicas...)
	s.tap(s.sign(protocol.KindPay, s.alice, s.metro, 1))
	s.kill(replicas...)
	last := s.tip()
	s.kill("base:0", "base:1")

	s.empty("base:0", "base:1")
	s.boot("base:0", "base:1", "base:2")
	s.untilSays("base:0", "vouch for it")
	s.untilSays("base:1", "vouch for it")
	s.members("vouch", "base:2")
	s.post(s.sign(protocol.KindDeposit, s.alice, s.alice, 1).bytes)
	s.until("the chain to pass its old height", func() bool { return s.tip().Height > last.Height })
	s.boot(replicas...)
	s.wantHaltsForLostBlocks(replicas...)
}
