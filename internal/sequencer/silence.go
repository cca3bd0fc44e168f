package sequencer

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

var errOutOfDate = protocol.Unavailable.With("a fallback may have run entries that the sequencer has not")

func (c *Config) now() time.Time {
	if c.Now == nil {
		return time.Now()
	}
	return c.Now()
}

// hear takes a header from the subscription.
func (s *sequencer) hear(header *protocol.Header) {
	old, _ := s.tip.get()
	// A reorg's blocks come one by one, and those below the old tip were never a tip.
	if old == nil || header.Height >= old.Height {
		s.tip.set(header)
	}
	if old == nil || header.Height > old.Height {
		s.tipRoseAt.Store(new(s.now()))
	}
}

// whyOutOfDate is nil unless a fallback could by now have overtaken the machine. A chain that has stopped
// and one that is out of reach are equally silent, so it supposes that blocks have come at their usual pace.
// This is no reason to stop confirming (P7), only to stop saying that a request is unpaid (journal/bugs/N473).
func (s *sequencer) whyOutOfDate() error {
	var missed protocol.Height
	if roseAt := s.tipRoseAt.Load(); roseAt != nil {
		missed = protocol.Height(s.now().Sub(*roseAt) / s.params.BlockTime)
	}
	// The tip may have been one reorg's growth behind when it was heard, and another may have come since.
	highest := s.height() + missed + 2*s.params.Depths.Growth
	if progress, _ := s.progress.get(); progress.Clock < s.params.FallbackLimit(highest) {
		return errOutOfDate
	}
	return nil
}
