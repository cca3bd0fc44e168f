package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

// A node times a call from when it reads it, so it cannot see the wait of one that came while it was not running.
// A timer that fires late shows that (journal/bugs/N1526).
const (
	stallTick = 50 * time.Millisecond
	// leastStall is how late the timer must be.
	leastStall = 75 * time.Millisecond
	// A node keeps stalling if it has done so repeatedStalls times within stallWindow. One long pause is over once it can be seen.
	stallWindow    = 10 * time.Second
	repeatedStalls = 8
)

// stalls are the recent times at which the process did not run.
type stalls struct {
	mu     sync.Mutex
	recent []stall
}

type stall struct {
	ended  time.Time
	length time.Duration
}

func (s *stalls) watch(ctx context.Context) {
	for last := time.Now(); await.Sleep(ctx, stallTick); last = time.Now() {
		if late := time.Since(last) - stallTick; late >= leastStall {
			s.mu.Lock()
			s.recent = append(s.current(), stall{time.Now(), late})
			s.mu.Unlock()
		}
	}
}

// current drops the stalls that are out of the window. The caller holds the lock.
func (s *stalls) current() []stall {
	s.recent = slices.DeleteFunc(s.recent, func(old stall) bool { return time.Since(old.ended) > stallWindow })
	return s.recent
}

// share returns the part of the time since the first recent stall that they have taken, or 0 if there were few.
func (s *stalls) share() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := s.current()
	if len(recent) < repeatedStalls {
		return 0
	}
	var lost time.Duration
	for _, each := range recent[1:] {
		lost += each.length
	}
	return lost.Seconds() / time.Since(recent[0].ended).Seconds()
}
