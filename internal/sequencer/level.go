package sequencer

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/sequencer/replica"
)

// directoryFormats has one for each level. A higher number keeps an older program out of a log that it
// would halt at. The machine converts itself as its level rises, and the next snapshot replaces the old one.
var directoryFormats = disk.Formats{Oldest: 6, Newest: replica.DirectoryFormat}

// memberSurveyTimeout is how long a new group waits for its members' APIs. They have all just answered its poll.
const memberSurveyTimeout = 10 * time.Second

// Level returns the group's, as far as this replica has applied the log.
func (s *sequencer) Level() level.Level {
	return max(level.Level(s.level.Load()), level.Released)
}

// RaiseLevel takes the group to the newest level. Only the leader can, and every member must support it.
func (s *sequencer) RaiseLevel(ctx context.Context) error {
	return membership.Err(s.commit(ctx, ordering.RaiseLevel(level.Newest)))
}

// raiseForAppointment is for a group that began afresh on a chain with an appointment. The released program cannot follow that chain.
func (b *batcher) raiseForAppointment(ctx context.Context) error {
	if b.Level() >= level.Orders {
		return nil
	}
	err := b.commit(ctx, ordering.RaiseLevel(level.Orders))
	if err != nil {
		return fmt.Errorf("raising the group's level: %w", err)
	}
	b.env.Log.Info("raised the group's level, since the chain has an appointment")
	return nil
}

// raiseNewGroup comes before a group's first command. Such a group has no older program to go back to, so it takes
// the newest level unasked. One on a chain with no appointment, or with an older member, is in the middle of an upgrade.
func (b *batcher) raiseNewGroup(ctx context.Context) error {
	if b.Level() == level.Newest || b.view().Revision > 0 {
		return nil
	}
	state, err := b.base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking whether the chain has an appointment: %w", err)
	}
	if state.Mandate.Epoch == 0 {
		return nil
	}
	if !b.allSupportNewest(ctx) {
		b.env.Log.Warn("not every member says that it supports the newest level; once all do, run `kestrel upgrade finalize`")
		return ctx.Err()
	}
	return b.RaiseLevel(ctx)
}

// allSupportNewest asks the other members, for a short while.
func (s *sequencer) allSupportNewest(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, memberSurveyTimeout)
	defer cancel()
	for _, member := range s.group.Status().Members {
		if member.ID == s.ID {
			continue
		}
		address, listed := s.MemberAPIs[member.ID]
		if !listed {
			return false
		}
		said, err := client.Describe(ctx, address, client.WithDial(s.env.Dial))
		for err != nil && await.Sleep(ctx, retryPause) {
			said, err = client.Describe(ctx, address, client.WithDial(s.env.Dial))
		}
		if level.Level(said.GetMaxLevel()) < level.Newest {
			return false
		}
	}
	return true
}

// publishLevel marks the directory before any snapshot of the new level can be taken. The caller holds the lock.
func (s *sequencer) publishLevel() {
	now := s.machine.Level()
	if now == s.Level() {
		return
	}
	if s.directory != nil {
		err := s.directory.Raise(directoryFormats.Oldest + int(now-level.Released))
		if err != nil {
			s.haltBecause(err)
			return
		}
	}
	s.level.Store(uint32(now))
}
