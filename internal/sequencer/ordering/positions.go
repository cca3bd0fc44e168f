package ordering

import (
	"hash/maphash"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// generationSize is some nine seconds of payments at peak, so a full tail has 16
	// generations. With a table for each batch it had hundreds, and after an outage,
	// when most of what arrives is a second copy, searching them could not keep up.
	generationSize = 1 << placeBits
	// The first generations are smaller, so that a small chain takes little memory.
	firstGenerationSize = 1 << 8

	// indexEvery entries get their slots together, so that the cache misses overlap.
	indexEvery = firstGenerationSize

	// A slot is 0 if free. Otherwise it has an entry's place in its low bits, and
	// in the rest a tag from the hash, which spares most misses a look at the entry.
	placeBits = 18
	placeMask = 1<<placeBits - 1
)

// positions says where each request that is not yet final took effect. It is in
// generations, so that the final ones can be let go of without a tap waiting.
// Every payment is added and few are looked for, so adding is what is cheap: it
// appends to a list, and a small table catches up with that a few hundred at a time.
// The zero value is empty.
type positions struct {
	generations []generation // oldest first
	floor       protocol.Position
	stock       *stock[generation]
}

type generation struct {
	entries []applied // ascending, and never beyond their first capacity
	slots   []uint32  // twice that capacity
	indexed int       // the entries that have a slot
}

type applied struct {
	id       protocol.Hash
	position protocol.Position
}

// countBelow counts those of some ascending entries that come before a position.
func countBelow(entries []applied, position protocol.Position) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].position >= position })
}

// slotSeed keeps anyone from choosing requests that collide. No result depends on it.
var slotSeed = maphash.MakeSeed()

func hashID(id *protocol.Hash) (home, tag uint32) {
	hash := maphash.Bytes(slotSeed, id[:])
	return uint32(hash >> 32), uint32(hash)&^placeMask | 1<<placeBits
}

// add takes positions in ascending order.
func (p *positions) add(id protocol.Hash, position protocol.Position) {
	n := len(p.generations)
	if n == 0 || len(p.generations[n-1].entries) == cap(p.generations[n-1].entries) {
		p.begin()
	}
	g := &p.generations[len(p.generations)-1]
	if g.entries = append(g.entries, applied{id, position}); len(g.entries)%indexEvery == 0 {
		g.index()
	}
}

func (p *positions) begin() {
	size := firstGenerationSize
	if n := len(p.generations); n > 0 {
		size = min(2*cap(p.generations[n-1].entries), generationSize)
	}
	p.generations = append(p.generations, p.stock.take(size == generationSize, func() generation {
		return generation{entries: make([]applied, 0, size), slots: make([]uint32, 2*size)}
	}))
}

func (p *positions) find(id protocol.Hash) (protocol.Position, bool) {
	if n := len(p.generations); n > 0 {
		p.generations[n-1].index()
	}
	home, tag := hashID(&id)
	for _, g := range slices.Backward(p.generations) {
		for at := home; *g.slot(at) != 0; at++ {
			if slot := *g.slot(at); slot&^placeMask == tag && g.entries[slot&placeMask].id == id {
				// A replica that came from a snapshot has nothing below the floor, and all must agree.
				position := g.entries[slot&placeMask].position
				return position, position >= p.floor
			}
		}
	}
	return 0, false
}

func (p *positions) forgetBelow(floor protocol.Position) {
	p.floor = floor
	for len(p.generations) > 0 && countBelow(p.generations[0].entries, floor) == len(p.generations[0].entries) {
		p.generations = slices.Delete(p.generations, 0, 1)
	}
}

// cut removes everything from a position on.
func (p *positions) cut(from protocol.Position) {
	p.generations = slices.DeleteFunc(p.generations, func(g generation) bool { return countBelow(g.entries, from) == 0 })
	if n := len(p.generations); n > 0 {
		p.generations[n-1].cut(from)
	}
}

func (g *generation) slot(at uint32) *uint32 { return &g.slots[at&uint32(len(g.slots)-1)] }

func (g *generation) index() {
	for ; g.indexed < len(g.entries); g.indexed++ {
		at, tag := hashID(&g.entries[g.indexed].id)
		for *g.slot(at) != 0 {
			at++
		}
		*g.slot(at) = tag | uint32(g.indexed)
	}
}

func (g *generation) cut(from protocol.Position) {
	g.entries, g.indexed = g.entries[:countBelow(g.entries, from)], 0
	clear(g.slots)
	g.index()
}
