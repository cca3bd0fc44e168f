package sequencer

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// watchFinality halts the replica if the base chain loses what the machine holds as final. That happens
// when base nodes go on from a disk that was behind, and no rebase leads back from it.
func (s *sequencer) watchFinality(ctx context.Context) {
	for ctx.Err() == nil {
		tip, changed := s.tip.get()
		if view := s.view(); tip != nil && missingFrom(tip, &view) != "" {
			s.haltIfFinalityIsLost(ctx) // or this replica has yet to hear of the newest blocks
		}
		s.await(ctx, changed)
	}
}

// haltIfFinalityIsLost goes by a tip that is newer than all that the machine has seen (P8).
func (s *sequencer) haltIfFinalityIsLost(ctx context.Context) {
	view := s.view()
	params, tip, err := s.base.Chain(ctx)
	if err != nil || params.Chain() != s.Genesis.Chain {
		return
	}
	if missing := missingFrom(&tip, &view); missing != "" {
		s.haltBecause(fmt.Errorf("the base chain has lost final blocks: %s", missing))
	}
}

// missingFrom says what the machine relies on that the chain up to tip lacks, or is empty.
func missingFrom(tip *protocol.Header, view *ordering.View) string {
	posted := tip.Inbox.Batch
	switch {
	case tip.Height < view.Known.Through:
		return fmt.Sprintf("it ends at block %d, and this replica has read its queue up to block %d", tip.Height, view.Known.Through)
	case posted.Number <= view.Final.Number && posted != view.Final:
		return fmt.Sprintf("it lacks batch %d, which this replica has seen final", view.Final.Number)
	case tip.Queue.Length < view.Known.Next:
		return fmt.Sprintf("its queue has %d entries, and this replica has read %d", tip.Queue.Length, view.Known.Next)
	}
	return ""
}
