package sequencer

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/sequencer/replica"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrUpgraded ends Run once the chain is on protocol 5 for good. The directory is then for [replica.Run].
var ErrUpgraded = errors.New("the chain has been upgraded to protocol 5")

// The upgrade is fixed 24 blocks before the clock reaches it. In that time the members hand over one by one, and
// the leader last, so that most are always running. Meanwhile this machine is given no more of the queue.
const (
	turnBlocks  protocol.Height = 4
	leadersTurn protocol.Height = 5
)

// awaitHandover takes word that the upgrade is fixed, and returns once ctx has ended.
func (s *sequencer) awaitHandover(ctx context.Context, from protocol.Height) error {
	s.handingOver.Store(true)
	for ctx.Err() == nil {
		_, tipChanged := s.tip.get()
		turn := protocol.Height(s.ID) % leadersTurn
		if s.group.Status().Leading {
			turn = leadersTurn
		}
		if s.height() >= from+s.params.Depths.Reorg+turn*turnBlocks {
			s.halt(ErrUpgraded)
		}
		s.await(ctx, tipChanged)
	}
	return ctx.Err()
}

// handOver takes why a run has ended, and marks the directory if that is an upgrade. A member that
// has missed one may fail at its group's newest snapshot first, so the chain is asked after any failure.
func handOver(ctx context.Context, lock *disk.Locked, base *client.Base, cause error) error {
	if cause == nil || errors.Is(cause, ErrHalted) {
		return cause // as it is: it says why
	}
	if !errors.Is(cause, ErrUpgraded) {
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		defer cancel()
		if state, err := base.State(ctx); err != nil || state.FinalMandate.Version5From == protocol.Never {
			return cause // as it is: it says what failed
		}
	}
	if err := lock.Raise(replica.DirectoryFormat); err != nil {
		return fmt.Errorf("marking the directory as upgraded: %w", err)
	}
	return ErrUpgraded
}
