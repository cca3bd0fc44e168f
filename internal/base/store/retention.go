package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// minCopies is how many archives must have a block before a node deletes its own.
	minCopies = 2
	// prunePoll is how often a node looks for a segment that has become old. After a failure that doubles, up to maxPruneRetry.
	prunePoll     = time.Second
	maxPruneRetry = 10 * time.Minute
)

// Retention says where old blocks go. The zero value keeps them all on the node. journal/decisions/196 has the argument.
type Retention struct {
	Keep     protocol.Height // the fixed blocks that stay on the node; 0 for all
	Archives []cold.Archive
	Dir      string // the node's own
}

// Check fails unless it is safe to prune a chain like this.
func (r *Retention) Check(params *protocol.Params) error {
	// A node serves every entry until it is final, and on a real chain each receipt for as long as its request can be sent again.
	least := params.Deadline + 2*params.Depths.Finality
	if !params.Development {
		least += protocol.DefaultLifetime
	}
	switch {
	case r.Keep == 0:
		return nil
	case r.Keep < least:
		return fmt.Errorf("a node of this chain must keep at least %v of blocks", time.Duration(least)*params.BlockTime)
	case len(r.Archives) < minCopies:
		return fmt.Errorf("a node deletes no block unless it is given %d archives", minCopies)
	}
	return r.checkBucketsApart(params.Development)
}

func (r *Retention) checkBucketsApart(development bool) error {
	var seen []*cold.Bucket
	for _, each := range r.Archives {
		bucket, isBucket := each.(*cold.Bucket)
		if !isBucket {
			continue
		}
		for _, other := range seen {
			if bucket.String() == other.String() || !development && bucket.Host() == other.Host() {
				return fmt.Errorf("%v and %v are at the same host, and so are not independent copies", other, bucket)
			}
		}
		seen = append(seen, bucket)
	}
	return nil
}

func (r *Retention) directories() (directories []cold.Directory) {
	for _, each := range r.Archives {
		if directory, isDirectory := each.(cold.Directory); isDirectory {
			directories = append(directories, directory)
		}
	}
	return directories
}

// checkIndependent fails unless each directory has a file system of its own: not the node's, the system's or another's.
func (r *Retention) checkIndependent(development bool) error {
	paths := []string{r.Dir, "/"}
	firstArchive := len(paths)
	for _, directory := range r.directories() {
		paths = append(paths, directory.String())
	}
	var seen []os.FileInfo
	for place, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return fmt.Errorf("looking for an archive: %w", err)
		}
		for i, other := range seen {
			shared := os.SameFile(info, other) || !development && info.Sys().(*syscall.Stat_t).Dev == other.Sys().(*syscall.Stat_t).Dev
			if shared && place >= firstArchive {
				return fmt.Errorf("%s and %s are on the same file system, and so are not independent copies", paths[i], path)
			}
		}
		seen = append(seen, info)
	}
	return nil
}

// pruner moves old segments to the archives.
//
// Invariant: a segment is pruned only after every archive has been read back against this node's headers, and
// only below the fixed block of a durable snapshot. So a start needs no archive.
type pruner struct {
	Retention
	store *Store

	covered atomic.Uint64 // that block's height; 0 at level 1
	horizon atomic.Uint64 // while a pass is under way, the height below which it prunes
	writing sync.Mutex
}

// Covered is told of the fixed block of a durable snapshot, at level 2.
func (s *Store) Covered(fixed protocol.Height) {
	s.unpinThrough(fixed)
	s.pruner.covered.Store(uint64(fixed))
}

// run never fails: while it cannot prune, the node only keeps more.
func (p *pruner) run(ctx context.Context) error {
	if p.Keep > 0 { // the first write may be weeks and many reboots away
		p.writing.Lock()
		if err := p.checkMounted(); err != nil {
			p.store.log.Warn("an archive cannot be used", "error", err)
		}
		p.writing.Unlock()
	}
	done := protocol.Height(math.MaxUint64) // the first pass finds what earlier processes pruned
	for pause := time.Duration(0); await.Sleep(ctx, pause); {
		var horizon protocol.Height
		if p.Keep > 0 {
			horizon = min(p.store.History.fixedBlocks().Fixed.Height.Minus(p.Keep), protocol.Height(p.covered.Load()))
			horizon -= horizon % archive.SegmentBlocks
		}
		if horizon == done {
			continue
		}
		left, err := p.pass(ctx, horizon)
		p.store.metrics.unprunedBlocks.Set(float64(left * archive.SegmentBlocks))
		switch {
		case err != nil && ctx.Err() == nil:
			p.store.log.Warn("cannot move old blocks to the archives, and keeps them", "error", err)
			pause = min(2*pause+prunePoll, maxPruneRetry)
			continue
		case left == 0:
			done = horizon
		}
		pause = prunePoll
	}
	return nil
}

// pass returns how many segments below the horizon are still on the node, or have yet to come.
func (p *pruner) pass(ctx context.Context, horizon protocol.Height) (left int, err error) {
	p.horizon.Store(uint64(horizon))
	defer p.horizon.Store(0)
	pruned, err := p.store.local.Pruned()
	if err == nil && len(pruned) > 0 {
		err = p.forgetReceipts(pruned[len(pruned)-1])
	}
	whole := true
	for end := horizon; end > 0; end -= archive.SegmentBlocks { // from the top, as a refill brings them
		first := end - archive.SegmentBlocks
		if _, found := slices.BinarySearch(pruned, first); found {
			continue
		}
		whole = whole && p.isWhole(first)
		if whole && err == nil {
			err = p.prune(ctx, first)
		}
		if !whole || err != nil {
			left++
		}
	}
	return left, err
}

func (p *pruner) isWhole(first protocol.Height) bool {
	for height := max(first, 1); height < first+archive.SegmentBlocks; height++ {
		if _, err := p.store.History.fixedBlocks().Header(height); err != nil {
			return false
		}
	}
	return true
}

func (p *pruner) prune(ctx context.Context, first protocol.Height) error {
	if err := p.secure(ctx, first); err != nil {
		return err
	}
	flushing, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := p.store.Indexer.disk.Sync(flushing); err != nil { // or after a crash it would want these blocks again
		return err // as it is: it says what was being done
	}
	if err := p.store.local.Prune(first); err != nil {
		return fmt.Errorf("pruning the blocks from %d: %w", first, err)
	}
	p.store.log.Info("moved old blocks to the archives", "from", first, "to", first+archive.SegmentBlocks-1)
	return p.forgetReceipts(first)
}

// secure returns once every archive has a sound copy of a height's segment.
func (p *pruner) secure(ctx context.Context, height protocol.Height) error {
	p.writing.Lock()
	defer p.writing.Unlock()
	blocks := p.store.History.fixedBlocks()
	copies, err := p.store.History.copiesOf(height)
	if err := cmp.Or(err, p.checkMounted()); err != nil {
		return err
	}
	headerAt := untilDone(ctx, blocks.Header)
	for _, each := range copies {
		err := each.Check(headerAt)
		if errors.Is(err, cold.ErrMissing) {
			err = cmp.Or(each.Write(untilDone(ctx, blocks.Block)), each.Check(headerAt))
		}
		if err != nil {
			return fmt.Errorf("in %s: %w", each.Archive, err)
		}
	}
	return p.checkMounted() // a volume may have gone meanwhile
}

// checkMounted fails unless the directories are the archives that they should be. The caller holds writing.
func (p *pruner) checkMounted() error {
	if err := p.checkIndependent(p.store.genesis.Params.Development); err != nil {
		return err
	}
	pruned, err := p.store.local.Pruned()
	var oldest *cold.Segment
	if err == nil && len(pruned) > 0 {
		oldest = &cold.Segment{}
		oldest.Last, err = p.store.local.Header(pruned[0] + archive.SegmentBlocks - 1)
	}
	if err != nil {
		return fmt.Errorf("finding what has been moved: %w", err)
	}
	return cold.Recognize(p.directories(), oldest)
}

func untilDone[T any](ctx context.Context, read func(protocol.Height) (T, error)) func(protocol.Height) (T, error) {
	return func(height protocol.Height) (T, error) {
		value, err := read(height)
		return value, cmp.Or(err, ctx.Err())
	}
}

// forgetReceipts gives up those that were final at the end of a segment.
func (p *pruner) forgetReceipts(first protocol.Height) error {
	last, err := p.store.local.Header(first + archive.SegmentBlocks - 1)
	if err != nil {
		return fmt.Errorf("finding the receipts of pruned blocks: %w", err)
	}
	tables := p.store.Receipts
	return errors.Join(tables.ByPosition.Forget(uint64(last.Settled.Position)), tables.ByQueueIndex.Forget(uint64(last.Inbox.Processed)))
}

// scrub reads each copy of a pruned block, and makes a damaged one again from the others.
func (p *pruner) scrub(ctx context.Context, height protocol.Height) error {
	header, headerErr := p.store.History.fixedBlocks().Header(height)
	copies, err := p.store.History.copiesOf(height)
	if err := cmp.Or(headerErr, err); err != nil {
		return err
	}
	for _, each := range copies {
		if _, err := each.Block(&header); err != nil {
			return p.secure(ctx, height)
		}
	}
	return nil
}
