// Package probe has hash tables with linear probing, for millions of small entries. A Table holds no
// keys and never grows: its owner compares what the slots stand for, and keeps one free. A removal
// leaves no tombstone, where a Go map under the same churn goes on growing (journal/decisions/074).
package probe

import (
	"iter"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
)

// Table may have any size. The zero Slot marks a free one, and none lies between an entry's home and the entry.
type Table[Slot comparable] []Slot

// home goes by the hash's top bits.
func (t Table[Slot]) home(hash uint32) int { return int(uint64(hash) * uint64(len(t)) >> 32) }

func (t Table[Slot]) next(at int) int {
	if at+1 == len(t) {
		return 0
	}
	return at + 1
}

// Prefetch asks for the memory where a search for a hash begins. The table must have some slots.
func (t Table[Slot]) Prefetch(hash uint32) { warm.Value(&t[t.home(hash)]) }

// Candidates yields all that was put under a hash, and perhaps others.
func (t Table[Slot]) Candidates(hash uint32) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		var free Slot
		for at := t.home(hash); at < len(t) && t[at] != free && yield(t[at]); at = t.next(at) {
		}
	}
}

// Put adds a slot, even if it is there already.
func (t Table[Slot]) Put(hash uint32, slot Slot) {
	var free Slot
	at := t.home(hash)
	for t[at] != free {
		at = t.next(at)
	}
	t[at] = slot
}

// Has reports whether Put has added a slot.
func (t Table[Slot]) Has(hash uint32, slot Slot) bool { return t.find(hash, slot) >= 0 }

func (t Table[Slot]) find(hash uint32, slot Slot) int {
	var free Slot
	for at := t.home(hash); at < len(t) && t[at] != free; at = t.next(at) {
		if t[at] == slot {
			return at
		}
	}
	return -1
}

// Remove takes out a slot if it is there, and closes the hole with later ones that may stand in it.
func (t Table[Slot]) Remove(slot Slot, hashOf func(Slot) uint32) (found bool) {
	var free Slot
	hole := t.find(hashOf(slot), slot)
	if hole < 0 {
		return false
	}
	for at := t.next(hole); t[at] != free; at = t.next(at) {
		if t.distance(t.home(hashOf(t[at])), at) >= t.distance(hole, at) {
			t[hole] = t[at]
			hole = at
		}
	}
	t[hole] = free
	return true
}

func (t Table[Slot]) distance(from, to int) int {
	if to < from {
		return to + len(t) - from
	}
	return to - from
}
