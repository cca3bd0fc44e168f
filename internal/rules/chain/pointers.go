package chain

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/probe"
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
// Its size depends only on the most that it ever held.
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
	return func(yield func(pointer) bool) {
		for entry := range t[shardOf(hash)].slots.Candidates(slot{hash: hash}.hashInShard()) {
			if entry.hash == hash && !yield(entry.to) {
				return
			}
		}
	}
}

func (t *pointerTable) prefetch(hash uint32) {
	if s := &t[shardOf(hash)]; s.count > 0 {
		s.slots.Prefetch(slot{hash: hash}.hashInShard())
	}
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
	if s := &t[shardOf(hash)]; s.slots.Remove(slot{hash: hash, to: to}, slot.hashInShard) {
		s.count--
	}
}

type shard struct {
	slots probe.Table[slot]
	count int
}

type slot struct {
	hash uint32
	to   pointer
}

func (s slot) hashInShard() uint32 { return s.hash << shardBits }

func (s *shard) double() {
	old := s.slots
	s.slots = make([]slot, max(4, 2*len(old)))
	for _, entry := range old {
		if entry.hash != 0 {
			s.place(entry)
		}
	}
}

func (s *shard) place(entry slot) { s.slots.Put(entry.hashInShard(), entry) }
