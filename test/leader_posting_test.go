package test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/internal/sequencer"
	"github.com/kestrel-transit/kestrel/protocol"
)

// postingFault is a sequencer.FaultHooks that holds up a replica's posts while it is on, and nothing else.
type postingFault struct {
	sequencer.Base
	on       atomic.Bool
	hangNext atomic.Bool // one post hangs until it is cancelled
}

func (f *postingFault) WrapOrder(honest sequencer.Order) sequencer.Order { return honest }
func (f *postingFault) IgnoresQueue() bool                               { return false }
func (f *postingFault) Serve(*node.Server)                               {}

func (f *postingFault) WrapBase(honest sequencer.Base) sequencer.Base {
	f.Base = honest
	return f
}

func (f *postingFault) Post(ctx context.Context, txs ...[]byte) []client.Result {
	if f.hangNext.Swap(false) {
		<-ctx.Done()
	}
	for f.on.Load() && ctx.Err() == nil {
		await.Sleep(ctx, pollEvery)
	}
	return f.Base.Post(ctx, txs...)
}

// startSequencerHere runs a replica inside the test's process.
func (w *world) startSequencerHere(number int, hooks sequencer.FaultHooks) {
	file := w.net.File()
	env := node.NewEnv(file.SequencerAPIs()[number], slog.New(slog.DiscardHandler))
	w.must(file.Secure(env, pki.Name{Role: deploy.Sequencer, Number: number}, nil))
	genesis, err := node.LoadGenesis(file.GenesisPath())
	w.must(err)
	members := file.Members(deploy.Sequencer)
	config := sequencer.Config{
		Genesis: genesis, Dir: file.DataDir(deploy.Sequencer, number), Signers: file.SequencerSigners, Base: file.BaseAPIs(), Workers: 2,
		ID: members[number].ID, Members: members, PeerListen: members[number].Address, FaultHooks: hooks,
	}
	var running sync.WaitGroup
	w.Cleanup(running.Wait)
	running.Go(func() {
		if err := sequencer.Run(w.Context(), env, config); err != nil {
			w.Errorf("sequencer:%d has stopped: %v", number, err)
		}
	})
}

func worldWithPostingFaults(t *testing.T) (w *world, faults []*postingFault, leader int) {
	w = newWorld(t, devnet.Config{}, "base")
	faults = []*postingFault{{}, {}, {}}
	for number, fault := range faults {
		w.startSequencerHere(number, fault)
	}
	w.do("start", "gateway")
	w.do("start", "follower")
	w.untilReady("sequencer:0", "sequencer:1", "sequencer:2")
	w.until("a leader", func() bool {
		leader = int(w.describe("sequencer:0").GetReplica().GetLeader()) - 1
		return leader >= 0
	})
	return w, faults, leader
}

// P8. The leader waits for one post that is never answered, and posts nothing else. The same batch would get through in another call.
func TestALeaderWhoseOnePostHangsGivesWay(t *testing.T) {
	w, faults, leader := worldWithPostingFaults(t)
	faults[leader].hangNext.Store(true)
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	w.tap(fare)
	w.until("another leader", func() bool {
		now := int(w.describe("sequencer:0").GetReplica().GetLeader()) - 1
		return now >= 0 && now != leader
	})
	faults[leader].hangNext.Store(false) // in case it lost the lead before it posted
	w.final(fare)
	w.untilReady("sequencer:0", "sequencer:1", "sequencer:2")
}

// P8. Two replicas hear every header, and nothing that they post gets through. A standby
// cannot know that of itself, so each may have to lead before the one that can post does.
func TestALeaderThatHearsHeadersAndCannotPostGivesWay(t *testing.T) {
	w, faults, leader := worldWithPostingFaults(t)
	faults[leader].on.Store(true)
	faults[(leader+1)%3].on.Store(true)

	fare := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	w.tap(fare)
	w.final(fare)
	w.until("a replica that cannot post to say so", func() bool {
		for number := range faults {
			if strings.Contains(w.describe(fmt.Sprint("sequencer:", number)).GetNotReady(), "does not answer for its batches") {
				return true
			}
		}
		return false
	})

	for _, fault := range faults {
		fault.on.Store(false)
	}
	w.untilReady("sequencer:0", "sequencer:1", "sequencer:2")
}
