package devnet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// hurriedLag is how many blocks an upgrade mines ahead of the sequencer's batches. With no such
// limit a queue entry could fall due before the fares that were confirmed ahead of it are posted.
const hurriedLag = 8

// Upgrade takes a running cluster that an earlier release made through the steps of an upgrade, and
// returns once version 5 runs. On a development chain it mines the blocks that it has to wait for.
func (n *Net) Upgrade(ctx context.Context, note func(format string, args ...any)) error {
	base := client.NewBase(n.file.BaseAPIs(), n.file.Trust(deploy.Base))
	defer base.Close()
	state, err := base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking for the chain's version: %w", err)
	}
	if state.FinalMandate.Version5From != protocol.Never {
		return nil
	}
	note("An earlier release made this chain. Upgrading it to protocol 5.")
	var mining sync.WaitGroup
	defer mining.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if n.params.Development {
		mining.Go(func() { n.hurry(ctx) })
	}
	appointer := admin.Appointer{File: n.file, Upgrade: true, Note: note}
	done, err := appointer.Run(ctx)
	if errors.Is(err, protocol.BadKey) { // the cold key is offline, and the command that takes it needs these nodes
		note("No tap is refused until you run `kestrel appoint --upgrade --cold-key FILE`.")
		return nil
	}
	if err != nil {
		return fmt.Errorf("sending the upgrade: %w", err)
	}
	for {
		_, tip, err := base.Chain(ctx)
		if err != nil {
			return fmt.Errorf("waiting for the rollup's clock: %w", err)
		}
		if tip.Inbox.BatchClock >= done.Mandate.Version5From {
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
