package door

import "sync"

// addressShares is how many addresses it takes to fill all of some Seats.
const addressShares = 8

// Seats bounds something that callers may hold for as long as they like, such as a
// subscription. One remote address gets only a share of them.
type Seats struct {
	Count int

	mu    sync.Mutex
	taken int
	by    map[*source]int
}

// Take reports whether there was a seat for the caller, who must then leave it.
func (s *Seats) Take(c *Caller) (leave func(), seated bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken == s.Count || c.source != nil && s.by[c.source] >= s.Count/addressShares {
		return nil, false
	}
	if s.by == nil {
		s.by = map[*source]int{}
	}
	s.taken++
	s.by[c.source]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.taken--
		if s.by[c.source]--; s.by[c.source] == 0 {
			delete(s.by, c.source)
		}
	}, true
}
