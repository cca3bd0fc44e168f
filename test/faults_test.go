package test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// frequentSnapshots makes a node that returns catch up from a snapshot, as it
// would on a chain of any age.
const frequentSnapshots = 32 << 10

func TestDeepestReorgLosesNoConfirmation(t *testing.T) {
	t.Parallel()
	for name, orphans := range map[string]client.Orphans{
		"remine": client.OrphansRemine, "shuffle": client.OrphansShuffle, "drop": client.OrphansDrop,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{})
			load := w.startTraffic()
			w.waitBlocks(protocol.MaxReorgDepth)
			if done := w.reorg(client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: orphans, Seed: 1}); done.Orphaned == 0 {
				t.Fatal("the reorg removed no batch, so it shows nothing")
			}
			load.flows()
			load.finish()
		})
	}
}

// Each drill injects a fault into the leader of a group under payments, lets the others carry
// on, and brings it back. Then another node is killed, so that the group can go
// on only if the one that came back really takes part (P7, P8).
func TestLosingALeaderLosesNothing(t *testing.T) {
	t.Parallel()
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		for _, drill := range [][2]string{{"kill", "start"}, {"pause", "resume"}, {"isolate", "heal"}, {"wipe", "start"}, {"restore", "start"}} {
			t.Run(role+" "+drill[0], func(t *testing.T) {
				w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
				load := w.startTraffic()
				carriesOn := func() { load.flows(); w.waitBlocks(10) }
				if drill[0] == "restore" {
					w.do("backup", role)
				}
				carriesOn()

				victim := w.do(drill[0], role+":leader")[0]
				carriesOn()
				w.do(drill[1], victim)
				w.must(w.net.WaitReady(w.ctx))
				carriesOn()

				other := role + ":0"
				if other == victim {
					other = role + ":1"
				}
				w.do("kill", other)
				carriesOn()
				load.finish()
			})
		}
	}
}

func TestKillingEveryNodeLosesNothing(t *testing.T) {
	w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
	load := w.startTraffic()
	w.waitBlocks(protocol.FinalityDepth + 10)
	w.do("kill", "all")
	w.do("start", "all")
	load.flows()
	load.finish()
}

func TestGatesMoveToAnotherGateway(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	load := w.startTraffic()
	w.do("kill", "gateway:0")
	load.flows()
	w.do("start", "gateway:0")
	w.do("isolate", "gateway:1")
	load.flows()
	load.stop()
	load.tapping.Wait() // each rider has had its answer, so none was left at the silent gateway
	w.do("heal", "gateway")
	load.finish()
}

// The drills above would pass just as well if the faults did nothing.
func TestFaultsTakeEffect(t *testing.T) {
	w := newWorld(t, devnet.Config{}, "base")
	const victim = "base:2"
	address := w.net.File().Base[2].API
	answers := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(w.ctx, timeout)
		defer cancel()
		_, err := client.Describe(ctx, address)
		return err == nil
	}
	for _, step := range []struct {
		actions string
		answers bool
	}{
		{"pause", false}, {"resume", true}, {"isolate", false}, {"kill start", false}, {"pause heal resume", true},
		{"backup", true}, {"restore", false}, {"start isolate", false}, {"heal", true}, {"wipe", false},
	} {
		for action := range strings.FieldsSeq(step.actions) {
			w.do(action, victim)
		}
		if step.answers {
			w.until("an answer after "+step.actions, func() bool { return answers(testTimeout) })
		} else if answers(500 * time.Millisecond) {
			t.Fatalf("%s answered after %s", victim, step.actions)
		}
	}
	if _, err := w.net.Do(w.ctx, "resume", victim); err == nil {
		t.Error("a node that is not running was resumed")
	}
	if started := w.do("start", "base"); len(started) != 1 || started[0] != victim {
		t.Errorf("starting the role started %v", started)
	}
	if used := w.net.Usage()[deploy.Base]; used.CPU == 0 || used.PeakRSS == 0 {
		t.Errorf("the base nodes used %+v", used)
	}
}
