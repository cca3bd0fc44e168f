package base

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	fetchTimeout = 30 * time.Second
	// scanPause keeps a block that nobody has from costing a scan for every read of it.
	scanPause = time.Second
)

// Peers are the other base nodes. *client.Base provides it.
type Peers interface {
	Block(context.Context, protocol.Height) (*protocol.Block, error)
}

// backfiller fetches from peers the blocks that the archive lacks. It works from the
// newest down, because each header says which parent to accept.
type backfiller struct {
	*machine
	peers Peers
}

func (b *backfiller) run(ctx context.Context) error {
	for {
		if _, stopped := receive(ctx, b.history.damaged); stopped != nil {
			return nil
		}
		filled, left, err := b.backfill(ctx)
		if err != nil {
			return fmt.Errorf("backfilling the archive: %w", err)
		}
		b.noteMissing(left)
		if filled+left > 0 {
			b.log.Info("fetched old blocks from peers", "blocks", filled, "still_missing", left)
		}
		if left > 0 {
			await.Wake(b.history.damaged)
		}
		await.Sleep(ctx, scanPause)
	}
}

// backfill makes one pass over the archive. It fails only if the disk does.
func (b *backfiller) backfill(ctx context.Context) (filled, left int, err error) {
	fixed := b.fixedView()
	missing := 0
	for height := range b.history.archive.Holes(fixed.fixed.Height) {
		if b.lacks(fixed, height) {
			missing++
			b.noteMissing(max(missing, int(b.history.missing.Load()))) // at once, since the search may take long
		}
	}
	if missing == 0 {
		return 0, 0, nil
	}
	for height := range b.history.archive.Holes(fixed.fixed.Height) {
		if ctx.Err() != nil {
			break
		}
		b.noteMissing(missing - filled)
		if !b.lacks(fixed, height) {
			continue
		}
		block := b.fetch(ctx, fixed, height)
		if block == nil {
			left++
			continue
		}
		if err := b.history.archive.Put(block); err != nil {
			return filled, left, fmt.Errorf("storing block %d: %w", height, err)
		}
		filled++
	}
	return filled, left, b.history.archive.Sync()
}

func (b *backfiller) noteMissing(blocks int) {
	b.history.missing.Store(int64(blocks))
	b.metrics.missingBlocks.Set(float64(blocks))
}

// lacks tells a hole from a block that was only on its way to the disk.
func (b *backfiller) lacks(v *view, height protocol.Height) bool {
	if b.history.inMemory(v, height) != nil {
		return false
	}
	_, err := b.history.archive.Header(height)
	return err != nil
}

// fetch returns a block, or nil if it cannot be had or checked for now.
func (b *backfiller) fetch(ctx context.Context, v *view, height protocol.Height) *protocol.Block {
	want := v.fixed.Hash()
	if height < v.fixed.Height {
		child, err := b.history.header(v, height+1)
		if err != nil {
			return nil
		}
		want = child.Parent
	}
	fetching, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	block, err := b.peers.Block(fetching, height)
	if err == nil && block.Hash() != want {
		err = fmt.Errorf("a peer sent %v instead of %v", block.Hash(), want)
		block = nil
	}
	if err != nil && ctx.Err() == nil {
		b.log.Warn("cannot fetch an old block", "height", height, "error", err)
	}
	return block
}
