package years

import (
	"context"
	"math"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

type chore struct {
	what string
	do   func()
}

// doChores spreads them evenly over the chain, one at a time. Blocks are asked for only up to the next one's height.
func (w *world) doChores(t *traffic) {
	chores := []chore{
		w.replace("base:0"), w.replace("sequencer:0"), w.replace("follower:0"), w.appoint("changing the sequencer's key"),
		w.replace("base:1"), w.replace("gateway:0"), w.replace("sequencer:1"),
		w.appoint("changing that key and the cold key", "--new-cold-key", filepath.Join(w.Dir, "second-cold.key")),
		w.replace("base:2"), w.replace("follower:1"), w.replace("gateway:1"), w.replace("sequencer:2"),
	}
	due := func(i int) protocol.Height { return w.Blocks * protocol.Height(i+1) / protocol.Height(len(chores)+1) }
	t.limit.Store(uint64(due(0)))
	for i, next := range chores {
		w.check("waiting for a chore's time", w.witness.awaitHeight(w.ctx, due(i)))
		t.limit.Store(uint64(due(i + 1)))
		w.step(next.what, next.do)
	}
	t.limit.Store(math.MaxUint64)
	w.check("waiting for the last block", w.witness.awaitHeight(w.ctx, w.Blocks))
}

// replace kills a node, and starts one with an empty disk at its address. It is done once that lacks nothing.
func (w *world) replace(name string) chore {
	nodes := w.net.Nodes()
	node := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })]
	return chore{what: "replacing " + name, do: func() {
		w.do("wipe", name)
		w.do("start", name)
		w.awaitWhole(node, w.witness.height())
		if w.going() {
			w.report.Replaced++
		}
	}}
}

// awaitWhole returns once a node is ready at a height or above, with the right root and all of its history.
func (w *world) awaitWhole(node devnet.Node, height protocol.Height) {
	w.await(node.Name+" to be whole", func(ctx context.Context) bool {
		found := w.describe(ctx, node)
		if found == nil || found.NotReady != "" || node.Role != deploy.Gateway && protocol.Height(found.Height) < height {
			return false
		}
		metrics := scrape(ctx, node)
		return metrics != nil && metrics["kestrel_follower_backfill_remaining_blocks"] == 0
	})
}

func (w *world) appoint(what string, flags ...string) chore {
	return chore{what: what, do: func() {
		ctx, cancel := w.patiently()
		defer cancel()
		before, err := w.base.State(ctx)
		w.check("asking for the mandate", err)
		w.kestrel(append([]string{"appoint", "--new-sequencer-key"}, flags...)...)
		after, err := w.base.State(ctx)
		w.check("asking for the mandate", err)
		if w.going() && after.FinalMandate.Sequencer != before.Mandate.Sequencer {
			w.report.Epochs++
		}
	}}
}

// awaitPruning returns once every base node and follower has given up the first half of the chain.
func (w *world) awaitPruning() {
	half := w.Blocks / 2
	for number := range w.net.File().BaseAPIs() {
		w.await("a base node to prune", func(context.Context) bool {
			held, err := filepath.Glob(filepath.Join(w.net.File().DataDir(deploy.Base, number), store.ArchiveDir, "*.bodies"))
			return err == nil && len(held) > 0 && filepath.Base(held[0]) >= archive.BodiesName(half)
		})
	}
	followers := client.NewFollower(w.net.File().APIs(deploy.Follower))
	defer followers.Close()
	for _, follower := range followers.Each() {
		w.await("a follower to prune", func(ctx context.Context) bool {
			status, err := follower.Status(ctx, protocol.Hash{})
			return err == nil && protocol.Height(status.PrunedHeight) >= half
		})
	}
}
