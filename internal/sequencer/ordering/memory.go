package ordering

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxDropped  = 1 << 20
	maxDeclined = 1 << 18
)

// drop is why a confirmed request failed when a rebase ran it again (P7). The
// zero value says that it has since succeeded after all.
type drop struct {
	failure protocol.Code
	instead uint64 // the number of the batch that took the place of its own
}

// attempt is one presentation of a request, however many copies retries make of it.
type attempt struct {
	request protocol.Hash
	number  uint64
}

// memory is a map that forgets its oldest writes beyond a limit. Pushing its
// history again rebuilds it exactly, which is how it goes through a snapshot.
type memory[K, V comparable] struct {
	limit  int
	byKey  map[K]int // the number of the key's latest write
	writes []write[K, V]
	first  int // the number of writes[0]
}

type write[K, V any] struct {
	key   K
	value V
}

func newMemory[K, V comparable](limit int) memory[K, V] {
	return memory[K, V]{limit: limit, byKey: map[K]int{}}
}

// get returns the zero value for a key that is not remembered.
func (m *memory[K, V]) get(key K) (value V) {
	if number, found := m.byKey[key]; found {
		value = m.writes[number-m.first].value
	}
	return value
}

func (m *memory[K, V]) set(key K, value V) {
	if m.get(key) != value {
		m.push(key, value)
	}
}

func (m *memory[K, V]) push(key K, value V) {
	m.byKey[key], m.writes = m.first+len(m.writes), append(m.writes, write[K, V]{key, value})
	if len(m.writes) > m.limit {
		if oldest := m.writes[0].key; m.byKey[oldest] == m.first {
			delete(m.byKey, oldest)
		}
		m.writes, m.first = m.writes[1:], m.first+1
	}
}

// history returns the remembered writes, oldest first. Later ones do not change it.
func (m *memory[K, V]) history() []write[K, V] { return slices.Clip(m.writes) }
