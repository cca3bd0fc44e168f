package chain

import (
	"hash/maphash"
	"iter"
	"slices"
)

// seed keeps anyone from choosing keys that collide. It decides only where
// a pointer is stored, so no result depends on it.
var seed = maphash.MakeSeed()

// hashOf never returns 0, which marks a free slot.
func hashOf[Key comparable](key Key) uint32 {
	return max(uint32(maphash.Comparable(seed, key)), 1)
}

// pointerTable is a hash table with linear probing that holds no keys: its caller follows
// the pointers to compare them. A removal leaves no tombstone, so the table's size depends
// only on the most that it ever held. A Go map under the same churn goes on growing (journal/decisions/074).
//
// At most half the slots are taken, and no free slot lies between an entry's home and the entry.
type pointerTable struct {
	slots []slot // a power of two of them, or none
	count int
}

type slot struct {
	hash uint32
	to   pointer
}

func (t *pointerTable) clone() pointerTable {
	return pointerTable{slots: slices.Clone(t.slots), count: t.count}
}

// wrap turns a hash into its home slot, and any other number into a slot too.
func (t *pointerTable) wrap(at uint32) uint32 { return at & uint32(len(t.slots)-1) }

// candidates yields the pointers that were added under a hash, in no particular order.
func (t *pointerTable) candidates(hash uint32) iter.Seq[pointer] {
	return func(yield func(pointer) bool) {
		if t.count == 0 {
			return
		}
		for at := t.wrap(hash); t.slots[at].hash != 0; at = t.wrap(at + 1) {
			if t.slots[at].hash == hash && !yield(t.slots[at].to) {
				return
			}
		}
	}
}

func (t *pointerTable) add(hash uint32, to pointer) {
	t.count++
	if 2*t.count > len(t.slots) {
		old := t.slots
		t.slots = make([]slot, max(2, 2*len(old)))
		for _, entry := range old {
			if entry.hash != 0 {
				t.place(entry)
			}
		}
	}
	t.place(slot{hash: hash, to: to})
}

func (t *pointerTable) place(entry slot) {
	at := t.wrap(entry.hash)
	for t.slots[at].hash != 0 {
		at = t.wrap(at + 1)
	}
	t.slots[at] = entry
}

// remove takes out what add put in, and closes the hole with later entries that may stand there.
func (t *pointerTable) remove(hash uint32, to pointer) {
	hole := t.wrap(hash)
	for t.slots[hole] != (slot{hash: hash, to: to}) {
		if t.slots[hole].hash == 0 {
			return
		}
		hole = t.wrap(hole + 1)
	}
	for at := t.wrap(hole + 1); t.slots[at].hash != 0; at = t.wrap(at + 1) {
		fromHome := t.wrap(at - t.slots[at].hash)
		fromHole := t.wrap(at - hole)
		if fromHome >= fromHole {
			t.slots[hole] = t.slots[at]
			hole = at
		}
	}
	t.slots[hole] = slot{}
	t.count--
}
