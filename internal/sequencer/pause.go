package sequencer

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The reasons for which a leader confirms nothing (P7). With any of them, a payment
// confirmed now could be dropped later.
var (
	errCatchingUp  = protocol.Unavailable.With("the sequencer is catching up with the base chain's queue")
	errNotPosting  = protocol.BacklogFull.With("the sequencer's batches are not reaching the base chain")
	errNoKey       = protocol.Unavailable.With("the sequencer lacks the key that must sign its batches")
	errReorgHold   = protocol.Unavailable.With("the sequencer is back from an outage, and some taps wait until no reorg can undo them")
	errLostBatches = protocol.Unavailable.With("the sequencer has lost its disks, and waits until no reorg can bring back the batches that were on them")
)

// pauseReason says why a leader that has caught up should not confirm taps just now, or is nil.
// It goes by the newest header and not by the batcher, which may be stuck.
func (s *sequencer) pauseReason() error {
	tip, _ := s.tip.get()
	progress, _ := s.progress.get()
	if tip == nil {
		return errCatchingUp
	}
	if _, lacked := s.lackedKey(); lacked {
		return errNoKey
	}
	known := *tip
	known.Height = max(tip.Height, protocol.Height(s.unreadTip.Load()))
	switch {
	case tip.Height < s.params.Eligible(known.Height).Minus(s.params.Depths.Finality):
		return errCatchingUp // a block that has not been read may hold an entry
	case s.farBehind(progress, &known):
		return errCatchingUp
	case progress.PostBy != 0 && known.Height >= progress.PostBy:
		return errNotPosting
	case s.awaitsFence(progress):
		return errLostBatches
	case tip.Height < progress.HeldUntil: // last, since some taps pass it
		return errReorgHold
	}
	return nil
}

func (s *sequencer) awaitsFence(progress ordering.Progress) bool {
	return s.fixedBatch.Load() < progress.Fence
}

// watchFence checks the fence on standbys too, since one that is elected while the base chain has no majority can read no header.
func (s *sequencer) watchFence(ctx context.Context) {
	for ctx.Err() == nil {
		tip, tipChanged := s.tip.get()
		if tip != nil {
			checking, cancel := context.WithTimeout(ctx, headerTimeout)
			_ = s.checkFence(checking, tip) // the next tip brings another try, and a leader's batcher reports its own failures
			cancel()
		}
		s.await(ctx, tipChanged)
	}
}

// checkFence finds the newest batch that no reorg can reach, while taps wait for that.
func (s *sequencer) checkFence(ctx context.Context, tip *protocol.Header) error {
	progress, _ := s.progress.get()
	if s.fixedBatch.Load() >= progress.Fence || tip.Inbox.Batch.Number < progress.Fence {
		return nil
	}
	height := tip.Height.Minus(s.params.Depths.Reorg)
	fixed, err := s.base.Header(ctx, height)
	if err != nil {
		return fmt.Errorf("fetching header %d: %w", height, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The batch of that number may be a lost one, which the machine has yet to adopt.
	if view := s.machine.View(); view.Holds(fixed.Inbox.Batch) {
		s.fixedBatch.Store(max(s.fixedBatch.Load(), fixed.Inbox.Batch.Number))
	}
	return nil
}

// farBehind reports whether an unprocessed entry may have been eligible for 64 blocks. A header
// does not say when an entry was queued, so one that has not been read is taken to be old.
func (s *sequencer) farBehind(progress ordering.Progress, tip *protocol.Header) bool {
	return progress.MayLack(s.params.Eligible(tip.Height).Minus(s.params.Depths.Finality), tip)
}

// unlessOverruled returns a reason to pause, unless a drill has made this sequencer one that ignores it.
func (s *sequencer) unlessOverruled(reason error) error {
	if reason == nil || s.FaultHooks == nil {
		return reason
	}
	return s.FaultHooks.WrapPauseReason(reason)
}
