package sequencer

import (
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The reasons for which a leader confirms nothing (P7). With any of them, a payment
// confirmed now could be dropped later.
var (
	errCatchingUp  = protocol.Unavailable.With("the sequencer is catching up with the base chain's queue")
	errNotPosting  = protocol.BacklogFull.With("the sequencer's batches are not reaching the base chain")
	errReorgHold   = protocol.Unavailable.With("the sequencer is back from an outage, and waits until no reorg can change its state")
	errLostBatches = protocol.Unavailable.With("the sequencer has lost its disks, and waits until no reorg can bring back the batches that were on them")
)

// pauseReason says why a leader that has caught up should not confirm taps just now, or is nil.
// It goes by the newest header and not by the batcher, which may be stuck.
func (s *sequencer) pauseReason() error {
	tip, _ := s.tip.get()
	progress, _ := s.progress.get()
	switch {
	case tip == nil:
		return errCatchingUp
	case s.farBehind(progress, tip):
		return errCatchingUp
	case progress.PostBy != 0 && tip.Height >= progress.PostBy:
		return errNotPosting
	case tip.Height < progress.HeldUntil:
		return errReorgHold
	case s.fixedBatch.Load() < progress.Fence:
		return errLostBatches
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
