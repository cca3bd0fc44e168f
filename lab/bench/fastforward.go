package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// topSpeed is how many times its usual pace a chain is fast-forwarded, at most. Between
	// blocks, the rows that have fallen due need time to reach the pool.
	topSpeed = 100
	// fastForwardLead is how far a fast-forwarded chain may get ahead of a node that follows it.
	fastForwardLead = 2
)

// FastForward makes blocks early for as long as more says so, and has the clock skip
// ahead as though each had taken its full time. It leaves nobody behind: before
// each block it waits for the audit, the followers and the sequencer, though never
// for longer than the block would have taken anyway. Only the hook may call it.
func (s *Stage) FastForward(ctx context.Context, more func() bool) error {
	blockTime := s.History.BlockTime()
	began := s.Now()
	return s.makeBlocks(ctx, more, func(made protocol.Height) {
		s.skipTo(began + time.Duration(made+1)*blockTime)
		await.Sleep(ctx, blockTime/topSpeed)
	})
}

// MineEarly is FastForward for a stretch in which rows and faults are to keep their times.
// It makes a block every interval, at best, and leaves the clock alone.
func (s *Stage) MineEarly(ctx context.Context, interval time.Duration, more func() bool) error {
	ticks := time.Tick(interval)
	return s.makeBlocks(ctx, more, func(protocol.Height) {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	})
}

// makeBlocks calls pause before each block, with how many there have been so far.
func (s *Stage) makeBlocks(ctx context.Context, more func() bool, pause func(made protocol.Height)) error {
	_, from, err := s.Base.Chain(ctx)
	if err != nil {
		return fmt.Errorf("asking the base chain for its tip: %w", err)
	}
	s.fastForwarding.Store(true)
	defer s.fastForwarding.Store(false)
	height := from.Height
	for {
		for s.Auditor.Status().Tip.Height < height && more() && await.Sleep(ctx, time.Millisecond) {
		}
		if ctx.Err() != nil || !more() {
			break
		}
		pause(height - from.Height)
		s.awaitNodes(ctx, height.Minus(fastForwardLead))
		if height, err = s.Base.Mine(ctx, height+1); err != nil {
			return fmt.Errorf("mining a block early: %w", err)
		}
	}
	// The miner has kept its own rhythm, so the next block comes early too.
	for early := from.Height + 1; early <= height+1 && height > from.Height; early++ {
		s.fastForwarded[early] = true
	}
	return ctx.Err()
}

// awaitNodes gives each node that follows the chain up to one block's time to reach a height.
func (s *Stage) awaitNodes(ctx context.Context, height protocol.Height) {
	if s.Net == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.History.BlockTime())
	defer cancel()
	for _, node := range s.Net.Nodes() {
		if !node.Reachable() || node.Role != deploy.Follower && node.Role != deploy.Sequencer {
			continue
		}
		for protocol.Height(s.probe(ctx, node).GetHeight()) < height && await.Sleep(ctx, time.Millisecond) {
		}
	}
}
