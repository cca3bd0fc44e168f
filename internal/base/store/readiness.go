package store

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// dayOf returns the blocks of a day, and never fewer than at the usual pace.
func dayOf(params *protocol.Params) protocol.Height {
	return protocol.Height(24 * time.Hour / min(params.BlockTime, protocol.DefaultBlockTime))
}

// Refilling names a gap, or is empty if the store has none, for all that it knows.
func (s *Store) Refilling() string {
	return cmp.Or(s.Indexer.WhyNotReady(), s.History.whyNotReady(), s.Receipts.whyNotReady())
}

// WhyNotReady names a gap in what riders and followers need today: the burns, and the last day's blocks. So the time
// until a node is ready does not grow with the older blocks, nor with the index and the receipts, which
// go back to the genesis. On a chain's first day nothing is older (journal/decisions/662).
func (s *Store) WhyNotReady() string {
	v := s.History.fixedBlocks()
	gap := s.Refilling()
	if gap == "" || v.Fixed.Height <= s.Day {
		return gap
	}
	older := v.Fixed.Height - s.Day
	switch lacking := s.History.newestLacking(); {
	case lacking > older:
		return fmt.Sprintf("fetching the old blocks of the last day, up to %d to go", min(lacking, v.Fixed.Height)-older)
	case !s.History.isLinked():
		return notLinked
	}
	return s.Indexer.whyNoBurns()
}

// search is how far a pass of the backfiller has come.
type search struct {
	from    protocol.Height // the fixed block when it began
	lacking protocol.Height // the archive has every block above this one, up to from
}

// newestLacking returns a height above which the archive has every fixed block, for all that the node knows.
func (h *History) newestLacking() protocol.Height {
	restoredAt := protocol.Height(h.restoredAt.Load())
	if found := h.searched.Load(); found != nil && found.from >= restoredAt {
		return found.lacking
	}
	return restoredAt
}
