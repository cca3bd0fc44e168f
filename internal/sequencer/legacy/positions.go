package legacy

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// generationSize is some nine seconds of payments at peak, so all that is not final
	// fills 16 generations. With a table for each batch it had hundreds, and after an outage,
	// when most of what arrives is a second copy, searching them could not keep up.
	generationSize = 1 << 18
	// The first generations are smaller, so that a small chain takes little memory.
	firstGenerationSize = 1 << 8
)

// positions says where each request that is not yet final took effect. It is in
// generations, so that the final ones can be let go of without a tap waiting.
// The zero value is empty.
type positions struct {
	generations []generation      // oldest first
	forgotten   protocol.Position // entries below it count as absent

}

// applied is a request that has taken effect.
type applied struct {
	id       protocol.Hash
	position protocol.Position
	// admittedBy is the one attempt whose admits are confirmed, or noAttempt if there is none.
	admittedBy uint64
}

// row is what a generation keeps of that.
type row struct {
	id         shortID
	distance   uint32 // from the generation's first position
	admittedBy uint64
}

func (r *row) hash() uint64 { return binary.LittleEndian.Uint64(r.id[:]) }

// generation has its entries in ascending order.
type generation struct {
	indexed[row]
	first protocol.Position
}

func newGeneration(size int) generation { return generation{indexed: newIndexed(size, (*row).hash)} }

func (g *generation) countBelow(position protocol.Position) int {
	return sort.Search(len(g.entries), func(i int) bool { return g.first+protocol.Position(g.entries[i].distance) >= position })
}

// add takes positions in ascending order.
func (p *positions) add(entry applied) {
	n := len(p.generations)
	if n == 0 || p.generations[n-1].isFull() || entry.position-p.generations[n-1].first > math.MaxUint32 {
		p.begin(entry.position)
	}
	g := &p.generations[len(p.generations)-1]
	g.add(row{id: shorten(entry.id), distance: uint32(entry.position - g.first), admittedBy: entry.admittedBy})
}

func (p *positions) begin(first protocol.Position) {
	size := firstGenerationSize
	if n := len(p.generations); n > 0 {
		p.generations[n-1].catchUp()
		size = min(2*cap(p.generations[n-1].entries), generationSize)
	}
	g := newGeneration(size)
	g.first = first
	p.generations = append(p.generations, g)
}

func (p *positions) find(id protocol.Hash) (applied, bool) {
	from := p.findFrom(shorten(id))
	if from.rows == nil {
		return applied{}, false
	}
	return applied{id: id, position: from.position(0), admittedBy: from.rows[0].admittedBy}, true
}

// findFrom returns a request's entry and those after it in its generation, or none.
func (p *positions) findFrom(id shortID) entryRun {
	if n := len(p.generations); n > 0 {
		p.generations[n-1].catchUp()
	}
	hash := (&row{id: id}).hash()
	for n := len(p.generations) - 1; n >= 0; n-- {
		g := &p.generations[n]
		for place := range g.candidates(hash) {
			if g.entries[place].id != id {
				continue
			}
			// A replica that came from a snapshot has nothing below that position, and all must agree.
			from := entryRun{g.entries[place:], g.first}
			if from.position(0) < p.forgotten {
				return entryRun{}
			}
			return from
		}
	}
	return entryRun{}
}

// entries returns those that are not forgotten. Whatever p does later leaves them as they are.
func (p *positions) entries() entryRuns { return p.between(p.forgotten, math.MaxUint64) }

// between returns the entries from one position up to another.
func (p *positions) between(from, to protocol.Position) (runs entryRuns) {
	for _, g := range slices.Backward(p.generations) {
		skipped := g.countBelow(from)
		runs = append(runs, entryRun{g.entries[skipped:g.countBelow(to)], g.first})
		if skipped > 0 {
			break
		}
	}
	slices.Reverse(runs)
	return runs
}

// entryRun is a part of a generation.
type entryRun struct {
	rows  []row
	first protocol.Position
}

func (r entryRun) position(i int) protocol.Position {
	return r.first + protocol.Position(r.rows[i].distance)
}

// entryRuns is a list of entries, in as many pieces as it has generations.
type entryRuns []entryRun

func (runs entryRuns) count() int {
	count := 0
	for _, run := range runs {
		count += len(run.rows)
	}
	return count
}

func (runs entryRuns) all(yield func(protocol.Position, *row) bool) {
	for _, run := range runs {
		for i := range run.rows {
			if !yield(run.position(i), &run.rows[i]) {
				return
			}
		}
	}
}

func (p *positions) forgetBelow(forgotten protocol.Position) {
	p.forgotten = forgotten
	for len(p.generations) > 0 && p.generations[0].countBelow(forgotten) == len(p.generations[0].entries) {
		p.generations = slices.Delete(p.generations, 0, 1)
	}
}

// below returns the entries that come before a position. Adding to the result does not change p.
func (p *positions) below(end protocol.Position) positions {
	kept := positions{forgotten: p.forgotten}
	for _, g := range p.generations {
		if g.first < end {
			kept.generations = append(kept.generations, g)
		}
	}
	if n := len(kept.generations); n > 0 { // the others take no more, and can be shared
		kept.generations[n-1] = kept.generations[n-1].copyBelow(end)
	}
	return kept
}

func (g *generation) copyBelow(end protocol.Position) generation {
	copied := newGeneration(cap(g.entries))
	copied.first = g.first
	copied.entries = append(copied.entries, g.entries[:g.countBelow(end)]...)
	copied.catchUp()
	return copied
}
