package core

import "slices"

const slotsPerPage = 1024

// slots is a list held in pages. The log reaches a million entries, and one slice
// of them would stop every commit for tens of milliseconds each time it grew.
type slots struct {
	pages [][]slot
	skip  int // dropped from the front of the first page
	count int
}

func (s *slots) at(i int) *slot {
	i += s.skip
	return &s.pages[i/slotsPerPage][i%slotsPerPage]
}

func (s *slots) push(next slot) {
	if s.skip+s.count == len(s.pages)*slotsPerPage {
		s.pages = append(s.pages, make([]slot, slotsPerPage))
	}
	*s.at(s.count) = next
	s.count++
}

// keepFirst drops all but the first n.
func (s *slots) keepFirst(n int) {
	for ; s.count > n; s.count-- {
		*s.at(s.count - 1) = slot{}
	}
}

// dropFirst drops the first n.
func (s *slots) dropFirst(n int) {
	s.skip = s.skip + n
	s.count = s.count - n
	s.pages = slices.Delete(s.pages, 0, s.skip/slotsPerPage)
	s.skip = s.skip % slotsPerPage
	if len(s.pages) > 0 {
		clear(s.pages[0][:s.skip]) // so that their commands can be collected
	}
}
