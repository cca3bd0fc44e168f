package chain

import "github.com/kestrel-transit/kestrel/internal/kit/probe"

// steadyMap is a map whose size depends only on the most that it ever held. A Go map that
// is always full, and always of other keys, doubles again after minutes (journal/decisions/301).
type steadyMap[Key, Value comparable] struct {
	slots probe.Table[keyedSlot[Key, Value]]
	count int
}

type keyedSlot[Key, Value comparable] struct {
	value Value
	hash  uint32
	key   Key
}

// find returns the zero slot for a key that is absent.
func (m *steadyMap[Key, Value]) find(key Key) (found keyedSlot[Key, Value]) {
	hash := hashOf(key)
	for slot := range m.slots.Candidates(hash) {
		if slot.hash == hash && slot.key == key {
			return slot
		}
	}
	return found
}

func (m *steadyMap[Key, Value]) has(key Key) bool { return m.find(key).hash != 0 }

func (m *steadyMap[Key, Value]) get(key Key) Value { return m.find(key).value }

func (m *steadyMap[Key, Value]) set(key Key, value Value) {
	m.delete(key)
	m.count++
	if 3*m.count > 2*len(m.slots) {
		m.double()
	}
	hash := hashOf(key)
	m.slots.Put(hash, keyedSlot[Key, Value]{value: value, hash: hash, key: key})
}

func (m *steadyMap[Key, Value]) double() {
	old := m.slots
	m.slots = make([]keyedSlot[Key, Value], max(4, 2*len(old)))
	for _, slot := range old {
		if slot.hash != 0 {
			m.slots.Put(slot.hash, slot)
		}
	}
}

func (m *steadyMap[Key, Value]) delete(key Key) {
	if slot := m.find(key); slot.hash != 0 {
		m.slots.Remove(slot, func(other keyedSlot[Key, Value]) uint32 { return other.hash })
		m.count--
	}
}
