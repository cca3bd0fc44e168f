package sequencer

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A batch that the machine never held is a thief's, or was sealed on disks that are lost. A group loses nothing
// while most of its members keep running, and seals no batch whose clock is not yet eligible. So if most have run
// since the chain was at some height, a batch with a clock that became eligible later is a thief's. He cannot choose
// an earlier clock than that of the batch he builds on (journal/decisions/385).

// maxMeetings is ample. To forget one errs towards doubt.
const maxMeetings = 256

// meetings dates the values of raft.Status.Meetings by the base chain.
type meetings struct {
	mu    sync.Mutex
	dated []meeting // oldest first
}

type meeting struct {
	number uint64
	by     protocol.Height // a tip that was asked for afterwards
}

func (m *meetings) date(newest meeting) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.dated); n == 0 || m.dated[n-1].number < newest.number {
		m.dated = append(m.dated[max(0, n+1-maxMeetings):], newest)
	}
}

// heightBy returns one that the chain had not passed at a meeting.
func (m *meetings) heightBy(number uint64) (height protocol.Height, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, each := range m.dated {
		if each.number >= number {
			return each.by, true
		}
	}
	return 0, false
}

// lastLostClock returns the highest clock that a lost batch can have, of those that are posted by now, or protocol.Never.
func (s *sequencer) lastLostClock(ctx context.Context) (protocol.Height, error) {
	if s.Level() < level.Newest {
		return protocol.Never, nil
	}
	// A leader that was paused has yet to hear what became of the others.
	if err := s.group.ReadIndex(ctx); err != nil {
		return protocol.Never, fmt.Errorf("finding out which replicas have kept running: %w", err)
	}
	status := s.group.Status()
	height, known := s.meetings.heightBy(status.MostRunSince)
	if !known || status.WentBack {
		return protocol.Never, nil
	}
	return s.params.Eligible(height), nil
}
