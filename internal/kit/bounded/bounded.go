// Package bounded has a map for replicated machines to remember recent things in.
package bounded

import (
	"hash/maphash"
	"slices"
)

const pageSize = 1 << 8 // writes

// seed keeps anyone from choosing keys that collide. No result depends on it.
var seed = maphash.MakeSeed()

// Map forgets its oldest writes beyond a limit. Pushing its History into a new
// Map rebuilds it exactly, so a replica that came from a snapshot forgets in step
// with the others.
//
// Strangers can fill one, so a full Map takes little more than its writes, however many pass through (journal/bugs/N583).
type Map[K, V comparable] struct {
	limit  int
	writes History[K, V]

	// Each bucket is a chain of its keys' latest writes, newest first. It ends at any number that is forgotten, so forgetting
	// changes no link. Both have the same length, which is a power of two and no less than writes.Len().
	buckets []int
	older   []int // by the low bits of a write's number
}

// Write is one change to a Map.
type Write[K, V any] struct {
	Key   K
	Value V
}

// History is the writes that are numbered above forgotten and up to last. None ever moves or changes.
type History[K, V any] struct {
	pages           [][]Write[K, V]
	forgotten, last int
}

// Len returns how many writes there are.
func (h History[K, V]) Len() int { return h.last - h.forgotten }

// All yields the writes, oldest first.
func (h History[K, V]) All(yield func(Write[K, V]) bool) {
	for number := h.forgotten + 1; number <= h.last; number++ {
		if !yield(*h.at(number)) {
			return
		}
	}
}

func (h *History[K, V]) at(number int) *Write[K, V] {
	return &h.pages[(number-1)/pageSize-h.forgotten/pageSize][(number-1)%pageSize]
}

func (h *History[K, V]) add(write Write[K, V]) {
	if h.last%pageSize == 0 {
		h.pages = append(h.pages, make([]Write[K, V], pageSize))
	}
	h.last++
	*h.at(h.last) = write
}

func (h *History[K, V]) forgetOldest() {
	h.forgotten++
	if h.forgotten%pageSize == 0 {
		h.pages[0] = nil
		h.pages = h.pages[1:]
	}
}

// NewMap returns a Map that remembers the last limit writes. The limit is at least 1.
func NewMap[K, V comparable](limit int) Map[K, V] { return Map[K, V]{limit: limit} }

// Limit returns how many writes are remembered.
func (m *Map[K, V]) Limit() int { return m.limit }

// Len returns how many are so far.
func (m *Map[K, V]) Len() int { return m.writes.Len() }

// Grow raises the limit, unless it is that high already.
func (m *Map[K, V]) Grow(limit int) { m.limit = max(m.limit, limit) }

// Get returns the zero value for a key that is not remembered.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.writes.Len() == 0 {
		return value
	}
	if number := *m.linkTo(key, m.bucket(key)); number > m.writes.forgotten {
		value = m.writes.at(number).Value
	}
	return value
}

// Set writes a value, unless Get returns it already.
func (m *Map[K, V]) Set(key K, value V) {
	if m.Get(key) != value {
		m.Push(key, value)
	}
}

// Push writes a value.
func (m *Map[K, V]) Push(key K, value V) {
	if m.writes.Len() == m.limit {
		m.writes.forgetOldest()
	}
	if m.writes.Len() == len(m.buckets) {
		m.widen()
	}
	m.writes.add(Write[K, V]{key, value})
	m.chain(m.writes.last)
}

// NextToGo returns the write that the next one will push out, if the Map is full.
func (m *Map[K, V]) NextToGo() (oldest Write[K, V], full bool) {
	if m.writes.Len() < m.limit {
		return oldest, false
	}
	return *m.writes.at(m.writes.forgotten + 1), true
}

// History returns the remembered writes. Later ones do not change it, so any goroutine may read it.
func (m *Map[K, V]) History() History[K, V] {
	captured := m.writes
	captured.pages = slices.Clone(captured.pages)
	return captured
}

func (m *Map[K, V]) bucket(key K) *int {
	return &m.buckets[maphash.Comparable(seed, key)&uint64(len(m.buckets)-1)]
}

func (m *Map[K, V]) linkFrom(number int) *int { return &m.older[number&(len(m.older)-1)] }

// linkTo follows a chain to the link that has the number of a key's write, or else to its end.
func (m *Map[K, V]) linkTo(key K, link *int) *int {
	for *link > m.writes.forgotten && m.writes.at(*link).Key != key {
		link = m.linkFrom(*link)
	}
	return link
}

// chain puts a write first in its bucket, and takes out the one that it replaces.
func (m *Map[K, V]) chain(number int) {
	key := m.writes.at(number).Key
	bucket := m.bucket(key)
	if link := m.linkTo(key, bucket); *link > m.writes.forgotten {
		*link = *m.linkFrom(*link)
	}
	*m.linkFrom(number) = *bucket
	*bucket = number
}

func (m *Map[K, V]) widen() {
	m.buckets = make([]int, max(1, 2*len(m.buckets)))
	m.older = make([]int, len(m.buckets))
	for number := m.writes.forgotten + 1; number <= m.writes.last; number++ {
		m.chain(number)
	}
}
