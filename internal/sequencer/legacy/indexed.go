package legacy

import (
	"hash/maphash"
	"iter"

	"github.com/kestrel-transit/kestrel/internal/kit/probe"
)

// indexEvery entries get their slots together, so that the cache misses overlap.
const indexEvery = 1 << 8

// slotSeed keeps anyone from choosing requests that collide. No result depends on it.
var slotSeed = maphash.MakeSeed()

// indexed is a list that can be searched by hash. Every payment is added and few are looked for, so adding
// is what is cheap: it appends, and a small table catches up with that a few hundred at a time.
type indexed[Entry any] struct {
	entries []Entry // never beyond their first capacity, which is a power of two; none is ever overwritten
	// A slot has an entry's place in its low bits, and in the rest a tag from the hash, which spares most misses a look at the entry.
	slots   probe.Table[uint32]
	slotted int // the entries that have one
	hashOf  func(*Entry) uint64
}

func newIndexed[Entry any](size int, hashOf func(*Entry) uint64) indexed[Entry] {
	return indexed[Entry]{entries: make([]Entry, 0, size), slots: make([]uint32, 2*size), hashOf: hashOf}
}

func (l *indexed[Entry]) isFull() bool { return len(l.entries) == cap(l.entries) }

func (l *indexed[Entry]) add(entry Entry) {
	l.entries = append(l.entries, entry)
	if len(l.entries)%indexEvery == 0 || l.isFull() {
		l.catchUp()
	}
}

func (l *indexed[Entry]) catchUp() {
	var room [indexEvery / 4]uint64
	for l.slotted < len(l.entries) {
		hashes := room[:min(len(room), len(l.entries)-l.slotted)]
		for i := range hashes {
			hashes[i] = l.hashOf(&l.entries[l.slotted+i])
			l.slots.Prefetch(uint32(hashes[i] >> 32))
		}
		for _, hash := range hashes {
			l.slots.Put(uint32(hash>>32), l.tag(hash)|uint32(l.slotted))
			l.slotted++
		}
	}
}

// tag is never 0, which marks a free slot.
func (l *indexed[Entry]) tag(hash uint64) uint32 {
	size := uint32(cap(l.entries))
	return uint32(hash)&^(size-1) | size
}

// candidates yields the places of the entries that may have a hash. The list must have caught up, as a full one has.
func (l *indexed[Entry]) candidates(hash uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for slot := range l.slots.Candidates(uint32(hash >> 32)) {
			if place := slot ^ l.tag(hash); place < uint32(cap(l.entries)) && !yield(place) {
				return
			}
		}
	}
}
