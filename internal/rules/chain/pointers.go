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

// shardBits is how many of a hash's top bits choose its shard.
const shardBits = 5

// pointerTable is a hash table that holds no keys: its caller follows the pointers to compare them.
// A removal leaves no tombstone, so its size depends only on the most that it ever held. A Go map
// under the same churn goes on growing (journal/decisions/074).
//
// A block waits while a shard doubles. They all fill at one pace, so each does that at a different load.
type pointerTable [1 << shardBits]shard

func (t *pointerTable) clone() pointerTable {
	clone := *t
	for i := range clone {
		clone[i].slots = slices.Clone(clone[i].slots)
	}
	return clone
}

func shardOf(hash uint32) int { return int(hash >> (32 - shardBits)) }

// candidates yields the pointers that were added under a hash, in no particular order.
func (t *pointerTable) candidates(hash uint32) iter.Seq[pointer] {
	return t[shardOf(hash)].candidates(hash)
}

func (t *pointerTable) add(hash uint32, to pointer) {
	number := shardOf(hash)
	s := &t[number]
	// The highest load runs from a third in the first shard to nearly two thirds in the last.
	if (s.count+1)*3*len(t) > len(s.slots)*(len(t)+number) {
		s.double()
	}
	s.place(slot{hash: hash, to: to})
	s.count++
}

// remove takes out what add put in.
func (t *pointerTable) remove(hash uint32, to pointer) {
	t[shardOf(hash)].remove(hash, to)
}

// shard uses linear probing. It always has a free slot, and none lies between an entry's home and the entry.
type shard struct {
	slots []slot // a power of two of them, or none
	count int
}

type slot struct {
	hash uint32
	to   pointer
}

// wrap turns a hash into its home slot, and any other number into a slot too.
func (s *shard) wrap(at uint32) uint32 { return at & uint32(len(s.slots)-1) }

func (s *shard) candidates(hash uint32) iter.Seq[pointer] {
	return func(yield func(pointer) bool) {
		if s.count == 0 {
			return
		}
		for at := s.wrap(hash); s.slots[at].hash != 0; at = s.wrap(at + 1) {
			if s.slots[at].hash == hash && !yield(s.slots[at].to) {
				return
			}
		}
	}
}

func (s *shard) double() {
	old := s.slots
	s.slots = make([]slot, max(4, 2*len(old)))
	for _, entry := range old {
		if entry.hash != 0 {
			s.place(entry)
		}
	}
}

func (s *shard) place(entry slot) {
	at := s.wrap(entry.hash)
	for s.slots[at].hash != 0 {
		at = s.wrap(at + 1)
	}
	s.slots[at] = entry
}

// remove closes the hole with later entries that may stand there.
func (s *shard) remove(hash uint32, to pointer) {
	if s.count == 0 {
		return
	}
	hole := s.wrap(hash)
	for s.slots[hole] != (slot{hash: hash, to: to}) {
		if s.slots[hole].hash == 0 {
			return
		}
		hole = s.wrap(hole + 1)
	}
	for at := s.wrap(hole + 1); s.slots[at].hash != 0; at = s.wrap(at + 1) {
		fromHome := s.wrap(at - s.slots[at].hash)
		fromHole := s.wrap(at - hole)
		if fromHome >= fromHole {
			s.slots[hole] = s.slots[at]
			hole = at
		}
	}
	s.slots[hole] = slot{}
	s.count--
}
