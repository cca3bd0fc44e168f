package probe

import (
	"hash/maphash"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
)

// Map is a map whose size depends only on the most that it has held. A Go map that is always full, and always of other keys,
// doubles again after minutes (journal/decisions/301). A large one also misses the cache three times where this does once,
// and cannot be asked ahead (journal/decisions/660). The zero value is empty. Any number of goroutines may read one that nobody changes.
type Map[Key, Value comparable] struct {
	slots Table[keyedSlot[Key, Value]]
	count int
}

type keyedSlot[Key, Value comparable] struct {
	value Value
	hash  uint32 // 0 if it is free
	key   Key
}

// seed keeps anyone from choosing keys that collide.
var seed = maphash.MakeSeed()

func hashOf[Key comparable](key Key) uint32 { return max(uint32(maphash.Comparable(seed, key)), 1) }

// place returns where a key is, or else the free slot where it would go. The map must have some slots.
func (m *Map[Key, Value]) place(key Key, hash uint32) int {
	at := m.slots.home(hash)
	for m.slots[at].hash != 0 && (m.slots[at].hash != hash || m.slots[at].key != key) {
		at = m.slots.next(at)
	}
	return at
}

// Len returns the number of keys.
func (m *Map[Key, Value]) Len() int { return m.count }

// Find returns a key's value, which is good until the next change, or nil.
func (m *Map[Key, Value]) Find(key Key) *Value {
	if m.count == 0 {
		return nil
	}
	if slot := &m.slots[m.place(key, hashOf(key))]; slot.hash != 0 {
		return &slot.value
	}
	return nil
}

// Has reports whether a key is there.
func (m *Map[Key, Value]) Has(key Key) bool { return m.Find(key) != nil }

// Get returns the zero value for a key that is absent.
func (m *Map[Key, Value]) Get(key Key) (value Value) {
	if found := m.Find(key); found != nil {
		return *found
	}
	return value
}

// Prefetch asks for the memory where a search for a key begins.
func (m *Map[Key, Value]) Prefetch(key Key) {
	if m.count > 0 {
		at := m.slots.home(hashOf(key))
		warm.Value(&m.slots[at])
		warm.Value(&m.slots[m.slots.next(at)])
	}
}

// Set adds a key, or replaces its value.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if 3*(m.count+1) > 2*len(m.slots) && !m.Has(key) {
		m.resize(max(4, 2*len(m.slots)))
	}
	hash := hashOf(key)
	slot := &m.slots[m.place(key, hash)]
	if slot.hash == 0 {
		m.count++
	}
	*slot = keyedSlot[Key, Value]{value: value, hash: hash, key: key}
}

// Shrink gives back most of the memory of a map that is nearly empty.
func (m *Map[Key, Value]) Shrink() {
	if 16*(m.count+1) < len(m.slots) {
		m.resize(len(m.slots) / 4)
	}
}

func (m *Map[Key, Value]) resize(slots int) {
	old := m.slots
	m.slots = make([]keyedSlot[Key, Value], slots)
	for i := range old {
		if slot := &old[i]; slot.hash != 0 {
			m.slots[m.place(slot.key, slot.hash)] = *slot
		}
	}
}

// Delete takes a key out, if it is there.
func (m *Map[Key, Value]) Delete(key Key) {
	if m.count == 0 {
		return
	}
	if slot := m.slots[m.place(key, hashOf(key))]; slot.hash != 0 {
		m.slots.Remove(slot, func(other keyedSlot[Key, Value]) uint32 { return other.hash })
		m.count--
	}
}

// All yields the keys in an order that differs from one process to the next. Only the values may be changed meanwhile.
func (m *Map[Key, Value]) All(yield func(Key, *Value) bool) {
	for i := range m.slots {
		if slot := &m.slots[i]; slot.hash != 0 && !yield(slot.key, &slot.value) {
			return
		}
	}
}

// Clear empties the map. It keeps its memory only if it was using a fair part of it.
func (m *Map[Key, Value]) Clear() {
	if 8*m.count < len(m.slots) {
		m.slots = nil
	}
	clear(m.slots)
	m.count = 0
}

// Clone returns a map that is independent of m.
func (m *Map[Key, Value]) Clone() Map[Key, Value] {
	if m.count == 0 {
		return Map[Key, Value]{}
	}
	return Map[Key, Value]{slots: slices.Clone(m.slots), count: m.count}
}
