package sequencer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Disks that have gone back in time look just as they would after a power cut, unless a block holds a batch
// that they lack. So the machine is told: by the administrator, or by the restart poll if that finds
// most directories empty or copied. The reasons are in journal/decisions/117.

// unknownBatch stands for whatever lost disks may have sealed. No machine has held it, so one that is shown it records a loss.
var unknownBatch = protocol.BatchRef{Number: math.MaxUint64}

// recordRestore has the machine doubt every answer that it may have given and forgotten.
func (s *sequencer) recordRestore(ctx context.Context, commit func(context.Context, []byte) error) error {
	// The height bounds what is doubted, so a tip that was heard some time ago will not do.
	_, header, err := s.base.Chain(ctx)
	if err != nil {
		return fmt.Errorf("asking for the base chain's tip: %w", err)
	}
	for {
		view := s.view()
		tip := ordering.TipOf(&header)
		if tip.Before(view.Seen) {
			tip = view.Seen
		}
		err = commit(ctx, ordering.Encode(view.Revision, tip, &ordering.Step{Header: header, Orphaned: unknownBatch}))
		if errors.Is(err, ordering.ErrOvertaken) {
			continue
		}
		if err != nil {
			return fmt.Errorf("recording a restore: %w", err)
		}
		s.env.Log.Warn("recorded that the disks have gone back in time", "height", tip.Height)
		return nil
	}
}

// recordWentBack is the first thing that a leader does once the restart poll has found a loss.
func (b *batcher) recordWentBack(ctx context.Context) error {
	err := b.recordRestore(ctx, b.commit)
	if err == nil {
		b.replica.LossRecorded()
	}
	return err
}

// watchRestore lets a standby forget a loss that the leader has recorded, or it would record it again when it
// is elected. Every member is told of a loss, so any command that is committed later follows the record.
func (s *sequencer) watchRestore(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.replica.Changed()
		if !s.replica.Status().WentBack {
			s.await(ctx, changed)
			continue
		}
		if s.replica.ReadIndex(ctx) != nil {
			await.Sleep(ctx, retryPause)
			continue
		}
		for revision := s.view().Revision; s.view().Revision == revision; {
			if !await.Sleep(ctx, retryPause) {
				return
			}
		}
		s.replica.LossRecorded()
	}
}

// markOriginal follows catching up. A copy stays one until any loss is recorded, so that a crash cannot hide that.
func (s *sequencer) markOriginal(ctx context.Context) error {
	for s.replica.Status().WentBack {
		if !await.Sleep(ctx, heartbeat) {
			return nil
		}
	}
	return disk.MarkOriginal(s.Dir)
}

// watchFirstBatch lets empty replicas form a group unasked until the chain shows that there has been one.
func (s *sequencer) watchFirstBatch(ctx context.Context) {
	for ctx.Err() == nil {
		tip, tipChanged := s.tip.get()
		if tip != nil {
			isNew := !s.hasSeenBatch(tip)
			s.replica.AllowNewGroup(isNew)
			if !isNew {
				return
			}
		}
		s.await(ctx, tipChanged)
	}
}

// hasSeenBatch reports whether any fork has held a sequencer's batch.
func (s *sequencer) hasSeenBatch(tip *protocol.Header) bool {
	forks := s.endedForks.Load()
	heldBatch := func(ended client.EndedFork) bool { return ended.LastBatch.Number > 0 }
	return tip.Inbox.Batch.Number > 0 || forks != nil && slices.ContainsFunc(*forks, heldBatch)
}

// Restored implements kestrelv1.RestoreServiceHandler.
func (s *service) Restored(ctx context.Context, _ *kestrelv1.RestoredRequest) (*kestrelv1.RestoredResponse, error) {
	if s.replica.Status().Polling { // or an empty disk that this lets in would pass for a kept one after a crash
		if err := disk.MarkCopy(s.Dir); err != nil {
			return nil, protocol.Unavailable.With("noting the restore on its disk: %v", err)
		}
	}
	s.replica.Restored()
	if !s.replica.Status().Leading {
		return &kestrelv1.RestoredResponse{}, nil
	}
	if err := s.recordRestore(ctx, s.commit); err != nil {
		return nil, membership.Err(err)
	}
	return &kestrelv1.RestoredResponse{Recorded: true}, nil
}
