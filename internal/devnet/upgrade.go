package devnet

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

// hurriedLag is how many blocks an upgrade mines ahead of the sequencer's batches. With no such
// limit a queue entry could fall due before the fares that were confirmed ahead of it are posted.
const hurriedLag = 8

// Upgrade takes a running cluster that an earlier release made through the steps of an upgrade, and
// returns once orders are on. On a development chain it mines the blocks that it has to wait for.
func (n *Net) Upgrade(ctx context.Context, note func(format string, args ...any)) error {
	base := client.NewBase(n.file.BaseAPIs(), n.file.Trust(deploy.Base))
	defer base.Close()
	state, err := base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking whether orders are on: %w", err)
	}
	if state.FinalMandate.Epoch > 0 {
		return n.finalize(ctx) // it may be at level 2
	}
	note("An earlier release made this chain. Upgrading it, and turning orders on.")
	if err := n.finalize(ctx); err != nil {
		return err
	}
	var mining sync.WaitGroup
	defer mining.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if n.params.Development {
		mining.Go(func() { n.hurry(ctx) })
	}
	appointer := admin.Appointer{File: n.file, Note: note}
	done, err := appointer.Run(ctx)
	if err != nil {
		return fmt.Errorf("making the first appointment: %w", err)
	}
	for {
		_, tip, err := base.Chain(ctx)
		if err != nil {
			return fmt.Errorf("waiting for the rollup's clock: %w", err)
		}
		if tip.Inbox.Clock >= done.Mandate.OrdersFrom {
			return nil
		}
		await.Sleep(ctx, pollInterval)
	}
}

// hurry mines until ctx ends. If it fails, blocks still come at their usual pace.
func (n *Net) hurry(ctx context.Context) {
	token, err := n.file.AdminToken(deploy.Base)
	if err != nil {
		return
	}
	base := client.NewBase(n.file.ServingAPIs(deploy.Base), n.file.Trust(deploy.Base), client.WithToken(token))
	defer base.Close()
	for await.Sleep(ctx, pollInterval) {
		if _, tip, err := base.Chain(ctx); err == nil && n.params.PostingLag(&tip) < hurriedLag {
			_, _ = base.Mine(ctx, tip.Height+1)
		}
	}
}

// finalize asks nothing of a cluster whose sequencer is raised already.
func (n *Net) finalize(ctx context.Context) error {
	cluster := health.Check(ctx, health.Cluster{Layout: &n.file.Layout, Chain: n.file.Chain, Retired: n.file.Revoked, Trust: n.file.Trust})
	if !cluster.Unraised() {
		return nil
	}
	if _, err := admin.Finalize(ctx, n.file); err != nil {
		return fmt.Errorf("finalizing: %w", err)
	}
	return nil
}
