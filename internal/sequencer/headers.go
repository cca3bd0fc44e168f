package sequencer

import (
	"context"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keptHeaders reach from a tip to its final block, with room for as many newer ones.
const keptHeaders = 128

// recentHeaders keeps what a replica that has just started would need to check its queue
// in a base outage (N411). A header counts only as an ancestor of a tip, found by
// parent hashes, so it does no harm to keep one of another fork or of a lost history.
type recentHeaders struct {
	mu       sync.Mutex
	byHeight [keptHeaders]protocol.Header // modulo its length
}

func (r *recentHeaders) add(header *protocol.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byHeight[header.Height%keptHeaders] = *header
}

// descend follows parent hashes from a header down to a height, and returns the lowest that it reaches.
func (r *recentHeaders) descend(from protocol.Header, to protocol.Height) protocol.Header {
	r.mu.Lock()
	defer r.mu.Unlock()
	for from.Height > to {
		parent := r.byHeight[(from.Height-1)%keptHeaders]
		if parent.Hash() != from.Parent {
			break
		}
		from = parent
	}
	return from
}

// lastingInbox returns how far the queue has been processed by batches that no reorg of some depth can take back.
func (r *recentHeaders) lastingInbox(tip *protocol.Header, depth protocol.Height) protocol.Inbox {
	floor := tip.Height.Minus(depth)
	if header := r.descend(*tip, floor); header.Height == floor {
		return header.Inbox
	}
	return protocol.Inbox{Clock: tip.Settled.Clock} // which gives no count, so no entry is sure
}

// processedThrough returns a height up to which an inbox has every entry: the greatest, if the headers reach it.
func (r *recentHeaders) processedThrough(tip *protocol.Header, inbox protocol.Inbox) protocol.Height {
	header := *tip
	for header.Queue.Length > inbox.Processed {
		parent := r.descend(header, header.Height.Minus(1))
		if parent.Height == header.Height {
			return inbox.Clock
		}
		header = parent
	}
	return header.Height
}

// fetchRecentHeaders reads the headers that are missing between a tip and its final block.
// It stops once the log is replayed, since taps then wait for the check itself.
func (s *sequencer) fetchRecentHeaders(ctx context.Context, tip *protocol.Header) {
	ctx, cancel := context.WithTimeout(ctx, headerTimeout)
	defer cancel()
	final := s.params.Eligible(tip.Height)
	lowest := s.headers.descend(*tip, final)
	for lowest.Height > final && !s.replayed.Load() {
		parent, err := s.base.Header(ctx, lowest.Height-1)
		if err != nil || parent.Hash() != lowest.Parent {
			return
		}
		s.headers.add(&parent)
		lowest = s.headers.descend(parent, final)
	}
}

// tipProvesQueue reports whether the tip, or an ancestor no lower than the machine's clock, has just the
// entries that the machine has processed. A lower one would not show an entry that the machine has missed.
func (s *sequencer) tipProvesQueue(tip *protocol.Header, view *ordering.View) bool {
	return s.headers.descend(*tip, view.Clock).Queue == view.Processed
}
