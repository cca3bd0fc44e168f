package sequencer

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// headerTimeout outlasts one silent base node. The next try may be for a later header, which more of them have.
const headerTimeout = 5 * time.Second

// watchFinality halts the replica if the base chain loses what the machine holds as final. That happens
// when base nodes go on from a disk that was behind, and no rebase leads back from it.
func (s *sequencer) watchFinality(ctx context.Context) {
	for ctx.Err() == nil {
		_, tipChanged := s.tip.get()
		_, fed := s.feed.changes.get() // as it is by every Command
		s.checkFinality(ctx)
		if !s.queueUnchecked.Load() {
			s.await(ctx, tipChanged)
			continue
		}
		select { // taps are waiting
		case <-tipChanged:
		case <-fed:
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
	}
}

// checkFinality compares the machine with the newest tip.
func (s *sequencer) checkFinality(ctx context.Context) {
	replayed := s.replayed.Load()
	tip, _ := s.tip.get()
	if tip == nil {
		return
	}
	view := s.view()
	if missingFrom(tip, &view) != "" {
		s.haltIfFinalityIsLost(ctx) // or this replica has yet to hear of the newest blocks
		return
	}
	if !replayed && view.Processed != tip.Queue {
		s.fetchRecentHeaders(ctx, tip)
	}
	if s.queueMatches(ctx, tip, &view) && replayed && view.Clock == view.Known.Through {
		s.queueUnchecked.Store(false)
	}
}

// queueMatches reports whether the entries that the machine has processed are known to be the chain's, and
// halts the replica if they are not. Their block is final, so any base node's header will do.
func (s *sequencer) queueMatches(ctx context.Context, tip *protocol.Header, view *ordering.View) bool {
	if view.Processed == tip.Queue {
		return true
	}
	// Base nodes may lack so old a header, and no tap is confirmed until the machine has caught up.
	if s.farBehind(ordering.Progress{Clock: view.Clock, Processed: view.Processed.Length}, tip) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, headerTimeout)
	defer cancel()
	header, err := s.base.Header(ctx, view.Clock)
	if err != nil {
		// A refusal or a newer tip is no outage, and the chain may since have lost the tip that would be the proof.
		newest, _ := s.tip.get()
		outage := protocol.CodeOf(err).Class() != protocol.Refused && newest == tip
		return outage && s.tipProvesQueue(tip, view)
	}
	if header.Queue != view.Processed {
		s.haltBecause(fmt.Errorf("the base chain has lost final blocks: its queue up to block %d is not the one that this replica has processed", view.Clock))
		return false
	}
	return true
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
