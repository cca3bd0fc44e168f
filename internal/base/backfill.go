package base

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// fetchTimeout is for one block that has the link to itself.
	fetchTimeout = 30 * time.Second
	// scanPause keeps a block that nobody has from costing a scan for every read of it.
	scanPause = time.Second
	// So many old blocks share a round trip and a sync, or so many bytes of them.
	maxBackfillBlocks = 128
	maxBackfillBytes  = 32 << 20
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
	// preview finds the sizes of blocks, and the small blocks themselves. Without it, as
	// in a simulation, blocks are fetched one at a time.
	preview func(context.Context, []oldBlock)
}

// oldBlock is a block that the archive lacks.
type oldBlock struct {
	height protocol.Height
	size   int             // of its encoding, or 0 if that is not known
	block  *protocol.Block // nil until it has come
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
		if err := b.settler.results.compare(b.findRecorded); err != nil {
			return err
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

// backfill makes one pass over the archive. It fails only if the disk does, or holds another chain.
func (b *backfiller) backfill(ctx context.Context) (filled, left int, err error) {
	fixed := b.fixedView()
	if err := b.history.linkSeams(fixed); err != nil {
		return 0, 0, err
	}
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
	for run := range b.runs(fixed) {
		if ctx.Err() != nil {
			break
		}
		b.noteMissing(missing - filled)
		stored, err := b.fill(ctx, fixed, run)
		filled += stored
		left += len(run) - stored
		if err != nil {
			return filled, left, err
		}
	}
	return filled, left, b.history.archive.Sync()
}

// runs yields the blocks that the archive lacks, from the newest down, in runs of consecutive ones.
func (b *backfiller) runs(v *view) iter.Seq[[]oldBlock] {
	return func(yield func([]oldBlock) bool) {
		var run []oldBlock
		end := func() bool {
			ended := run
			run = nil
			return len(ended) == 0 || yield(ended)
		}
		for height := range b.history.archive.Holes(v.fixed.Height) {
			if !b.lacks(v, height) {
				continue
			}
			if len(run) > 0 && run[len(run)-1].height != height+1 && !end() {
				return
			}
			run = append(run, oldBlock{height: height})
			if (len(run) == maxBackfillBlocks || b.preview == nil) && !end() {
				return
			}
		}
		end()
	}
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

// fill stores a run's blocks, down to the first that cannot be had or checked for now.
func (b *backfiller) fill(ctx context.Context, v *view, run []oldBlock) (stored int, err error) {
	want := v.fixed.Hash()
	if run[0].height < v.fixed.Height {
		child, err := b.history.header(v, run[0].height+1)
		if err != nil {
			return 0, nil
		}
		want = child.Parent
	}
	if len(run) > 1 {
		b.preview(ctx, run)
	}
	for stored < len(run) {
		batch := nextBatch(run[stored:])
		b.fetchAll(ctx, batch)
		var linked []*protocol.Block
		for _, old := range batch {
			if old.block != nil && old.block.Hash() != want {
				b.log.Warn("a peer sent the wrong old block", "height", old.height, "hash", old.block.Hash(), "want", want)
				old.block = b.fetch(ctx, old.height, 1) // it may have been the peer that was asked for previews
			}
			if old.block == nil || old.block.Hash() != want {
				break
			}
			linked = append(linked, old.block)
			want = old.block.Parent
		}
		top := min(batch[0].height, v.fixed.Height-1) // a seam at v's fixed block is a later snapshot's, and v cannot speak for it
		if err := b.history.link(top, batch[0].height-protocol.Height(len(linked)), want); err != nil {
			return stored, err
		}
		if err := b.history.archive.Put(linked...); err != nil {
			return stored, fmt.Errorf("storing the blocks from %d down: %w", batch[0].height, err)
		}
		stored += len(linked)
		if len(linked) < len(batch) {
			break
		}
		clear(batch) // which lets go of the blocks
	}
	return stored, nil
}

// nextBatch returns as many blocks as fit in maxBackfillBytes, and at least one. One of unknown size goes alone.
func nextBatch(run []oldBlock) []oldBlock {
	size := 0
	for i, old := range run {
		size += cmp.Or(old.size, maxBackfillBytes)
		if i > 0 && size > maxBackfillBytes {
			return run[:i]
		}
	}
	return run
}

// fetchAll fetches at once those blocks that did not come whole in their previews.
func (b *backfiller) fetchAll(ctx context.Context, batch []oldBlock) {
	sharing := 0
	for _, old := range batch {
		if old.block == nil {
			sharing++
		}
	}
	var fetches sync.WaitGroup
	for i := range batch {
		fetch := func() { batch[i].block = b.fetch(ctx, batch[i].height, sharing) }
		switch {
		case batch[i].block != nil:
		case len(batch) == 1: // a simulation has no goroutines
			fetch()
		default:
			fetches.Go(fetch)
		}
	}
	fetches.Wait()
}

// fetch returns a block that has yet to be checked, or nil if it cannot be had for now. Blocks
// that share a link end together, so each has the time of all: otherwise a slow link would bring none.
func (b *backfiller) fetch(ctx context.Context, height protocol.Height, sharing int) *protocol.Block {
	fetching, cancel := context.WithTimeout(ctx, time.Duration(sharing)*fetchTimeout)
	defer cancel()
	block, err := b.peers.Block(checkingHashes(fetching), height)
	if err != nil && ctx.Err() == nil {
		b.log.Warn("cannot fetch an old block", "height", height, "error", err)
	}
	return block
}
