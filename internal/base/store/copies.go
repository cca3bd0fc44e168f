package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// archiveRetry is how often an archive is looked for while nothing has been moved there.
const archiveRetry = 10 * time.Second

// curator keeps the copies in one archive sound. Each archive has its own, so that none waits for another.
type curator struct {
	*pruner
	place   int // among the archives
	writing sync.Mutex

	unsound, unwritten, unfilled prometheus.Gauge

	// The scrub's own.
	unrepaired []protocol.Height // the damaged segments that it could not write again, the longest ago first
	warned     time.Time
}

func (p *pruner) newCurator(place int) *curator {
	failing := p.store.metrics.failingArchives.MustCurryWith(prometheus.Labels{"archive": p.Archives[place].String()})
	c := &curator{pruner: p, place: place}
	c.unsound = failing.WithLabelValues("read")
	c.unwritten = failing.WithLabelValues("write")
	c.unfilled = failing.WithLabelValues("fill")
	c.unfilled.Set(1) // it may be another archive than at the last start
	return c
}

func setFlag(gauge prometheus.Gauge, on bool) {
	if on {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}

// secure returns once every archive has a sound copy of a height's segment.
func (p *pruner) secure(ctx context.Context, height protocol.Height) error {
	failures := make([]error, len(p.curators))
	var all sync.WaitGroup
	for i, c := range p.curators {
		all.Go(func() {
			failures[i] = c.mend(ctx, height)
			setFlag(c.unwritten, failures[i] != nil)
		})
	}
	all.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	return p.checkMounted(p.Archives...) // a volume may have gone meanwhile
}

// mend returns once the archive has a sound copy of a height's segment.
func (c *curator) mend(ctx context.Context, height protocol.Height) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	copies, err := c.store.History.copiesOf(height)
	if err := cmp.Or(err, c.checkMounted(c.Archives[c.place])); err != nil {
		return err
	}
	own := copies[c.place]
	blocks := c.store.History.fixedBlocks()
	headerAt := untilDone(ctx, blocks.Header)
	if err = own.Check(headerAt); cold.MayLack(err) {
		err = cmp.Or(own.Write(untilDone(ctx, blocks.Block)), own.Check(headerAt))
	}
	if err != nil {
		return fmt.Errorf("in %s: %w", own.Archive, err)
	}
	return nil
}

func untilDone[T any](ctx context.Context, read func(protocol.Height) (T, error)) func(protocol.Height) (T, error) {
	return func(height protocol.Height) (T, error) {
		value, err := read(height)
		return value, cmp.Or(err, ctx.Err())
	}
}

// scrub reads the archive's copies of the pruned blocks round and round, and makes a damaged one again from the others.
func (c *curator) scrub(ctx context.Context) error {
	rest := scrubRest * c.store.genesis.Params.BlockTime
	c.fill(ctx)
	for pause := time.Duration(0); await.Sleep(ctx, pause); {
		pruned, err := c.store.local.Pruned()
		if len(pruned) == 0 {
			if c.Keep > 0 && err == nil { // the first write may be weeks and many reboots away
				c.note(ctx, c.probe())
			}
			pause = min(rest, archiveRetry)
			continue
		}
		start := rand.N(len(pruned)) // or a node that restarts often would never reach the end
		for _, first := range slices.Concat(pruned[start:], pruned[:start]) {
			if c.isDamaged(ctx, first) {
				c.unfilled.Set(1) // the others may have gone with it
				c.repair(ctx, first)
				c.fill(ctx)
			} else if len(c.unrepaired) > 0 {
				c.repair(ctx, c.unrepaired[0])
			}
		}
		pause = rest
	}
	return nil
}

// probe fails unless the archive is there, and can say that it lacks a file. A directory must take one too.
func (c *curator) probe() error {
	absent := cold.Segment{Archive: c.Archives[c.place], Last: protocol.Header{Height: archive.SegmentBlocks - 1}}
	if err := absent.Find(); err != nil && !cold.MayLack(err) {
		return err // as it is: the note names the archive
	}
	err := c.checkMounted(absent.Archive)
	if directory, is := absent.Archive.(cold.Directory); is && err == nil {
		return directory.CheckWritable()
	}
	return err
}

// fill looks for every moved segment, and writes those that are absent. Until
// then the archive counts as failing, so that nobody gives up another for it.
func (c *curator) fill(ctx context.Context) {
	retry := min(c.store.genesis.Params.BlockTime, prunePoll)
	pruned, err := c.store.local.Pruned()
	for err != nil && await.Sleep(ctx, retry) {
		pruned, err = c.store.local.Pruned()
	}
	for len(pruned) > 0 && ctx.Err() == nil {
		switch err := c.find(pruned[0]); {
		case err == nil, slices.Contains(c.unrepaired, pruned[0]):
		case cold.MayLack(err):
			c.repair(ctx, pruned[0])
		default:
			if !errors.Is(err, protocol.Unavailable) {
				c.note(ctx, err)
			}
			await.Sleep(ctx, retry)
			continue
		}
		pruned = pruned[1:]
	}
	c.note(ctx, nil)
	c.unfilled.Set(0)
}

// find says that a segment is absent only once this node could write it, which it cannot while it starts.
func (c *curator) find(first protocol.Height) error {
	copies, err := c.store.History.copiesOf(first)
	if err == nil {
		err = copies[c.place].Find()
	}
	if cold.MayLack(err) {
		return cmp.Or(c.store.History.fixedBlocks().checkHas(first+archive.SegmentBlocks-1), err)
	}
	return err // as it is: the note names the archive
}

// isDamaged reads a segment slowly, a block at a time.
func (c *curator) isDamaged(ctx context.Context, first protocol.Height) bool {
	start := rand.N[protocol.Height](archive.SegmentBlocks)
	for i := protocol.Height(0); i < archive.SegmentBlocks && await.Sleep(ctx, c.store.genesis.Params.BlockTime/scrubsPerBlock); i++ {
		header, headerErr := c.store.History.fixedBlocks().Header(first + (start+i)%archive.SegmentBlocks)
		copies, err := c.store.History.copiesOf(first)
		if headerErr != nil || err != nil {
			continue // the node's own damage, which the backfiller mends
		}
		_, err = copies[c.place].Block(&header)
		if cold.MayLack(err) {
			return true
		}
		c.note(ctx, cmp.Or(err, copies[c.place].Lasts()))
	}
	return false
}

func (c *curator) repair(ctx context.Context, first protocol.Height) {
	if ctx.Err() != nil {
		return
	}
	c.unrepaired = slices.DeleteFunc(c.unrepaired, func(each protocol.Height) bool { return each == first })
	err := c.mend(ctx, first)
	c.note(ctx, err)
	if err != nil {
		c.unrepaired = append(c.unrepaired, first)
		await.Sleep(ctx, scrubRest*c.store.genesis.Params.BlockTime) // a try may read a whole segment
	}
}

// note takes what came of the scrub's last use of the archive.
func (c *curator) note(ctx context.Context, err error) {
	setFlag(c.unsound, err != nil || len(c.unrepaired) > 0)
	if err != nil && ctx.Err() == nil && time.Since(c.warned) > time.Minute {
		c.warned = time.Now()
		c.store.log.Warn("an archive cannot be used", "archive", c.Archives[c.place].String(), "error", err)
	}
}
