package test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These tests change the directories themselves, since the lab's own faults would give the command.

var allReplicas = []string{"sequencer:0", "sequencer:1", "sequencer:2"}

// openedAndUnposted returns a fare that has opened a gate, with every replica dead before it could be posted.
// It calls before once no more can be posted.
func (w *world) openedAndUnposted(before func()) signed {
	w.final(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))
	fare := w.sign(protocol.KindPay, w.alice, w.metro, gateFare)
	w.do("kill", deploy.Base)
	before()
	_, err := w.gate.Admit(w.ctx, fare.ticket(), client.NewAttempt())
	w.must(err)
	w.do("kill", deploy.Sequencer)
	w.do("start", deploy.Base)
	return fare
}

// patientGenesis has the sequencer confirm through any outage of the base chain that a test makes.
func patientGenesis() *protocol.Genesis {
	genesis := testGenesis()
	genesis.Params.Deadline = protocol.DefaultDeadline
	return genesis
}

// putBack replaces a replica's directory by another.
func (w *world) putBack(name, suffix string) {
	w.must(os.RemoveAll(w.disk(name)))
	w.must(os.Rename(w.disk(name)+suffix, w.disk(name)))
}

func (w *world) copyReplicas() {
	w.do("pause", deploy.Sequencer)
	for _, name := range allReplicas {
		w.must(os.CopyFS(w.disk(name)+".copy", os.DirFS(w.disk(name))))
	}
	w.do("resume", deploy.Sequencer)
}

// No disk is lost. After a power cut the replicas start before their volumes are mounted, and are put right later.
func TestAFareOutlivesAStartWithNoVolumesMounted(t *testing.T) {
	for _, unmounted := range [][]string{allReplicas, allReplicas[:2]} {
		t.Run(fmt.Sprint(len(unmounted)), func(t *testing.T) {
			w := newWorld(t, devnet.Config{Genesis: patientGenesis()})
			fare := w.openedAndUnposted(func() {})
			for _, name := range unmounted {
				w.must(os.Rename(w.disk(name), w.disk(name)+".volume"))
			}
			w.do("start", deploy.Sequencer)
			w.waitBlocks(2 * protocol.FinalityDepth)
			w.until("status to give the remedy for each empty replica", func() bool {
				said, _ := w.shell().command("status").Output() // it ends with an error while the cluster fails
				row := regexp.MustCompile("(?m)^sequencer:\\d  .*mount them and restart; if the disks are lost, run `kestrel members restored`")
				return len(row.FindAll(said, -1)) == len(unmounted)
			})
			w.do("kill", deploy.Sequencer)
			for _, name := range unmounted {
				w.putBack(name, ".volume")
			}
			w.do("start", deploy.Sequencer)
			w.final(fare)
			w.wantFinal(w.alice, startRollup-gateFare)
			_, err := w.gate.Admit(w.briefly(), w.sign(protocol.KindPay, w.bob, w.metro, gateFare).ticket(), client.NewAttempt())
			w.must(err)
			w.wantRestoreRecorded(false)
		})
	}
}

// The copies have every batch that was posted, so no block shows what they lack. This is P11's exception, and its bound.
func TestAFareOpensAtMostOneMoreGateAfterARestore(t *testing.T) {
	for name, test := range map[string]struct {
		restored  []string
		snapshots bool // of whole volumes, which leave no sign
		declared  bool
		collected bool // by the gate that it opened
		mayOpen   int
	}{
		"all are copies":                      {restored: allReplicas, mayOpen: 1},
		"all are copies, and it is collected": {restored: allReplicas, collected: true},
		"all are snapshots":                   {restored: allReplicas, snapshots: true, declared: true, mayOpen: 1},
		"all are undeclared snapshots":        {restored: allReplicas, snapshots: true, mayOpen: 1},
		"one is a copy":                       {restored: allReplicas[:1]},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{Genesis: patientGenesis()})
			fare := w.openedAndUnposted(w.copyReplicas)
			unused := w.sign(protocol.KindPay, w.bob, w.metro, gateFare)
			for _, name := range test.restored {
				w.putBack(name, ".copy")
				if test.snapshots {
					w.must(disk.MarkOriginal(w.disk(name)))
				}
			}
			w.do("start", deploy.Sequencer)
			if test.declared {
				w.shell().run("members restored")
			}
			if test.collected {
				w.must(w.verdictOf(fare, 0))
			}
			opened := 0
			for range 3 {
				if w.verdictOf(fare, client.NewAttempt()) == nil {
					opened++
				}
			}
			if opened > test.mayOpen {
				t.Errorf("P11: the fare has opened %d more gates", opened)
			}
			w.wantCode("an unused ticket from before", w.verdictOf(unused, client.NewAttempt()), "")
			w.final(fare, unused)
			w.wantFinal(w.alice, startRollup-gateFare)
			w.wantRestoreRecorded(len(test.restored) == len(allReplicas) && test.snapshots == test.declared)
		})
	}
}

// wantRestoreRecorded goes by the logs, since the fence that follows lasts only 41 blocks.
func (w *world) wantRestoreRecorded(want bool) {
	w.Helper()
	recorded := slices.ContainsFunc(w.net.Nodes(), func(node devnet.Node) bool {
		return strings.Contains(readFile(w.T, node.Log), "recorded that the disks have gone back in time")
	})
	if recorded != want {
		w.Errorf("whether the sequencer has recorded a restore: %v", recorded)
	}
}

// N1681. The one disk that is left lacks the fare. No loss can be recorded while the base chain is away.
func TestAPowerCutHidesNoRestoreThatWasDeclared(t *testing.T) {
	w := newWorld(t, devnet.Config{Genesis: patientGenesis()})
	w.openedAndUnposted(w.copyReplicas)
	w.do("kill", deploy.Base)
	w.putBack(allReplicas[0], ".copy")
	w.must(disk.MarkOriginal(w.disk(allReplicas[0])))
	for _, name := range allReplicas[1:] {
		w.must(os.RemoveAll(w.disk(name)))
	}
	w.do("start", deploy.Sequencer)
	w.until("the empty replicas to be filled", func() bool {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, _ = admin.Restored(ctx, w.net.File()) // it cannot end
		return !slices.ContainsFunc(allReplicas, func(name string) bool {
			replica := w.describe(name).GetReplica()
			return replica.GetLeader() == 0 || replica.GetApplied() == 0
		})
	})
	w.do("kill", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	w.do("start", deploy.Base)
	w.final(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))
	w.wantRestoreRecorded(true)
}
