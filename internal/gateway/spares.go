package gateway

import (
	"container/list"
	"sync"
)

// spares are the lines whose gates have another. A gateway that is short of room closes those, so that
// the listener never has to evict: that would cost some gate its only line, and that gate would dial again.
type spares struct {
	mu    sync.Mutex
	lines list.List // of *line, the newest first
}

// mark says whether a line is one.
func (s *spares) mark(l *line, isSpare bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.amongSpares != nil {
		s.lines.Remove(l.amongSpares)
		l.amongSpares = nil
	}
	if isSpare && l.ctx.Err() == nil {
		l.amongSpares = s.lines.PushFront(l)
	}
}

// closeNewest leaves the older ones be, so that a gate which dials for a spare disturbs no other.
func (s *spares) closeNewest() (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := s.lines.Front()
	if newest != nil {
		l := s.lines.Remove(newest).(*line)
		l.amongSpares = nil
		l.hangUp()
	}
	return newest != nil
}
