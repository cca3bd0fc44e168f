package follower

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// requestsPerStep is how many in a block make it worth two more cores.
	requestsPerStep = 100_000
	// blocksInFlight is the lag of a follower that keeps up: it checks one block and executes another.
	blocksInFlight = 2
)

// feeder takes one Core along the base chain, on no more cores than that needs.
type feeder struct {
	*follower
	core     *Core
	overview *overview.Tracker
	requests atomic.Int64 // in the newest block
	active   atomic.Bool  // of a provisional Core: it has taken over
}

// newFeeder takes a Core that nobody else has yet. It was loaded at full speed.
func (f *follower) newFeeder(core *Core, tracker *overview.Tracker) *feeder {
	fed := &feeder{follower: f, core: core, overview: tracker}
	core.checking = core.run.Spread(core.genesis.Params.BlockTime, func() int { return int(fed.lag()) - blocksInFlight })
	core.run = core.run.Paced(fed.urgency)
	core.final.Run = core.run
	return fed
}

// urgency counts a large block as several. Otherwise a busy chain would get the
// cores that it needs only from a follower that had fallen behind.
func (f *feeder) urgency() int {
	return int(f.lag()) + int(f.requests.Load()/requestsPerStep)
}

// executed is the Core's real tip, which is below its Progress while it replays.
func (f *feeder) executed() protocol.Height { return f.core.keysAtTip.Load().height }

func (f *feeder) lag() protocol.Height { return f.freshness.baseTip().Height.Minus(f.executed()) }

// run feeds the Core until ctx ends, and then returns nil, or until something
// fails. It calls between before each event, from the goroutine that feeds. One
// block is received while the one before is checked and the one before that
// executed, so the steps that cannot use many cores leave none idle.
func (f *feeder) run(ctx context.Context, between func() error) error {
	for _, block := range f.core.recent {
		f.overview.Recall(&block.batches.Header, block.summary)
	}
	next, known := f.core.Resume()
	stages, running := errgroup.WithContext(ctx)
	received := make(chan client.Event)
	checked := make(chan client.Event)
	pass := func(to chan<- client.Event, event client.Event) {
		select {
		case to <- event:
		case <-running.Done():
		}
	}
	stages.Go(func() error {
		defer close(received)
		err := f.base.Subscribe(running, client.Subscription{Next: next, Known: known}, func(event client.Event) error {
			pass(received, event)
			return running.Err()
		})
		if running.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("subscribing to the blocks from %d: %w", next, err)
		}
		return nil
	})
	stages.Go(func() error {
		defer close(checked)
		for event := range received {
			if running.Err() == nil {
				f.check(event)
				pass(checked, event)
			}
		}
		return nil
	})
	stages.Go(func() error {
		for event := range checked {
			if err := between(); err != nil {
				return err
			}
			if err := f.apply(event); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

func (f *feeder) check(event client.Event) {
	if event.Block == nil {
		return
	}
	requests := 0
	for _, tx := range event.Block.Txs {
		if tx.Batch != nil {
			requests += tx.Batch.Shape.Requests
		}
	}
	f.requests.Store(int64(requests))
	f.core.Check(event.Block)
}

func (f *feeder) apply(event client.Event) error {
	switch {
	case event.Reorg:
		if f == f.serving() {
			f.log.Warn("reorg", "from", f.core.Progress().Tip.Height, "to", event.ReorgTo)
			f.reorgs.Inc()
		}
		return f.core.Rewind(event.ReorgTo)
	case event.Block != nil:
		if recent := f.core.recent; len(recent) > 0 && recent[0].batches.Height == event.Block.Settled.Height {
			err := f.mark.advance(idOf(&recent[0].batches.Header))
			if err != nil {
				return err
			}
		}
		if err := f.raiseFormatFor(event.Block); err != nil {
			return err
		}
		if err := f.core.extendAndTrack(event.Block, f.overview); err != nil {
			return err
		}
		return f.core.prune(f.Keep)
	}
	return nil
}
