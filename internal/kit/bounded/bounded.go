// Package bounded has a map for replicated machines to remember recent things in.
package bounded

import "slices"

// Map forgets its oldest writes beyond a limit. Pushing its History into a new
// Map rebuilds it exactly, so a replica that came from a snapshot forgets in step
// with the others.
type Map[K, V comparable] struct {
	limit  int
	byKey  map[K]int // the number of the key's latest write
	writes []Write[K, V]
	first  int // the number of writes[0]
}

// Write is one change to a Map.
type Write[K, V any] struct {
	Key   K
	Value V
}

// NewMap returns a Map that remembers the last limit writes.
func NewMap[K, V comparable](limit int) Map[K, V] {
	return Map[K, V]{limit: limit, byKey: map[K]int{}}
}

// Limit returns how many writes are remembered.
func (m *Map[K, V]) Limit() int { return m.limit }

// Grow raises the limit, unless it is that high already.
func (m *Map[K, V]) Grow(limit int) { m.limit = max(m.limit, limit) }

// Get returns the zero value for a key that is not remembered.
func (m *Map[K, V]) Get(key K) (value V) {
	if number, found := m.byKey[key]; found {
		value = m.writes[number-m.first].Value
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
	m.byKey[key] = m.first + len(m.writes)
	m.writes = append(m.writes, Write[K, V]{key, value})
	if len(m.writes) > m.limit {
		if oldest := m.writes[0].Key; m.byKey[oldest] == m.first {
			delete(m.byKey, oldest)
		}
		m.writes = m.writes[1:]
		m.first = m.first + 1
	}
}

// History returns the remembered writes, oldest first. Later ones do not change it.
func (m *Map[K, V]) History() []Write[K, V] { return slices.Clip(m.writes) }
