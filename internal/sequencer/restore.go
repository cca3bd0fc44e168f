package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Disks that have gone back in time look just as they would after a power cut, unless a block holds a batch
// that they lack. So the machine is told: by the administrator, or by the restart poll if that finds
// most directories empty or copied. The reasons are in journal/decisions/117.

// recordRestore has the machine raise a fence.
func (s *replica) recordRestore(ctx context.Context) error {
	for {
		progress, _ := s.progress.get()
		err := s.commit(ctx, machine.Encode(progress.Revision, &machine.Fence{Salt: s.salt()}))
		if errors.Is(err, machine.ErrOvertaken) {
			continue
		}
		if err != nil {
			return fmt.Errorf("recording a restore: %w", err)
		}
		s.env.Log.Warn("recorded that the disks have gone back in time", "height", s.height())
		return nil
	}
}

// watchRestore lets a standby forget a loss that the leader has recorded, or it would record it again when it
// is elected. Every member is told of a loss, so any command that is committed later follows the record.
func (s *replica) watchRestore(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.raft.Changed()
		if !s.raft.Status().WentBack {
			s.await(ctx, changed)
			continue
		}
		if s.raft.ReadIndex(ctx) != nil {
			await.Sleep(ctx, retryPause)
			continue
		}
		for revision := s.view().Revision; s.view().Revision == revision; {
			if !await.Sleep(ctx, retryPause) {
				return
			}
		}
		s.raft.LossRecorded()
	}
}

// markOriginal follows catching up. A copy stays one until any loss is recorded, so that a crash cannot hide that.
func (s *replica) markOriginal(ctx context.Context) error {
	for s.raft.Status().WentBack {
		if !await.Sleep(ctx, heartbeat) {
			return nil
		}
	}
	return disk.MarkOriginal(s.Dir)
}

// hasSeenBatch reports whether any fork has held a sequencer's batch.
func (s *replica) hasSeenBatch(tip *protocol.Header) bool {
	forks := s.endedForks.Load()
	heldBatch := func(ended client.EndedFork) bool { return ended.LastBatch.Number > 0 }
	return tip.Inbox.Batch.Number > 0 || forks != nil && slices.ContainsFunc(*forks, heldBatch)
}

// Restored implements kestrelv1.RestoreServiceHandler.
func (s *service) Restored(ctx context.Context, _ *kestrelv1.RestoredRequest) (*kestrelv1.RestoredResponse, error) {
	if s.raft.Status().Polling { // or an empty disk that this lets in would pass for a kept one after a crash
		if err := disk.MarkCopy(s.Dir); err != nil {
			return nil, protocol.Unavailable.With("noting the restore on its disk: %v", err)
		}
	}
	s.raft.Restored()
	if !s.raft.Status().Leading {
		return &kestrelv1.RestoredResponse{}, nil
	}
	if err := s.recordRestore(ctx); err != nil {
		return nil, membership.Err(err)
	}
	return &kestrelv1.RestoredResponse{Recorded: true}, nil
}
