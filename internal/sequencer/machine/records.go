package machine

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// generationSize is some nine seconds of payments at peak, so all that is not final fills 16 generations.
	generationSize = 1 << 18
	// The first generations are smaller, so that a small chain takes little memory.
	firstGenerationSize = 1 << 8

	guaranteedBit = 1 << 31
)

// records finds a confirmed request in the batches that are not final. It follows from those alone, and so is in no snapshot.
// It is in generations, so that the final ones can be let go of without a tap waiting.
type records struct {
	generations []generation // oldest first
	dropped     map[protocol.Position]protocol.Code
	forgotten   protocol.Position // those below it are final, and count as absent
	pool        pool[generation]
}

// record is what became of a request that a batch holds, in the order of events that the chain has now.
type record struct {
	position   protocol.Position
	attempt    protocol.EncryptedAttempt // 0 unless an admit ran it
	guaranteed bool
	dropped    protocol.Code // why its payee is not paid, if she is not
}

// row is what a generation keeps of a record.
type row struct {
	id       shortID
	distance uint32 // from the generation's first position, and the guaranteedBit
	attempt  protocol.EncryptedAttempt
}

func (r *row) hash() uint64 { return binary.LittleEndian.Uint64(r.id[:]) }

// generation has its rows in ascending order.
type generation struct {
	indexed[row]
	first, last protocol.Position
}

func newGeneration(size int) generation { return generation{indexed: newIndexed(size, (*row).hash)} }

func (r *records) clear(forgotten protocol.Position) {
	*r = records{forgotten: forgotten, pool: r.pool, dropped: map[protocol.Position]protocol.Code{}}
}

// add takes each request as it runs.
func (r *records) add(id protocol.Hash, op *protocol.Op, receipt *rollup.Receipt) {
	if op.Mode == protocol.Void || op.Mode == protocol.Draw {
		return
	}
	if receipt.Failure != "" {
		if _, found := r.find(id); found || mayRunLater(receipt.Failure) {
			return
		}
		if !receipt.Covered {
			r.dropped[receipt.Position] = receipt.Failure
		}
	}
	n := len(r.generations)
	if n == 0 || r.generations[n-1].isFull() || receipt.Position-r.generations[n-1].first >= guaranteedBit {
		r.begin(receipt.Position)
	}
	g := &r.generations[len(r.generations)-1]
	distance := uint32(receipt.Position - g.first)
	if op.Mode == protocol.Covered {
		distance |= guaranteedBit
	}
	g.add(row{id: shorten(id), distance: distance, attempt: op.Attempt})
	g.last = receipt.Position
}

// mayRunLater reports whether an operation that failed so has not been judged. Only a foreign batch has any.
func mayRunLater(failure protocol.Code) bool {
	return failure == protocol.UnknownAccount || failure == protocol.UnknownPayee || failure == protocol.Overflow
}

func (r *records) begin(first protocol.Position) {
	size := firstGenerationSize
	if n := len(r.generations); n > 0 {
		r.generations[n-1].catchUp()
		size = min(2*cap(r.generations[n-1].entries), generationSize)
	}
	g := r.pool.take(size == generationSize, func() generation { return newGeneration(size) })
	g.first = first
	r.generations = append(r.generations, g)
}

func (r *records) find(id protocol.Hash) (_ record, found bool) {
	if n := len(r.generations); n > 0 {
		r.generations[n-1].catchUp()
	}
	wanted := row{id: shorten(id)}
	for n := len(r.generations) - 1; n >= 0; n-- {
		g := &r.generations[n]
		for place := range g.candidates(wanted.hash()) {
			row := &g.entries[place]
			position := g.first + protocol.Position(row.distance&^guaranteedBit)
			if row.id == wanted.id && position >= r.forgotten {
				return record{position: position, attempt: row.attempt, guaranteed: row.distance&guaranteedBit != 0, dropped: r.dropped[position]}, true
			}
		}
	}
	return record{}, false
}

func (r *records) forgetBelow(forgotten protocol.Position) {
	r.forgotten = forgotten
	r.generations = slices.DeleteFunc(r.generations, func(g generation) bool { return g.last < forgotten })
	maps.DeleteFunc(r.dropped, func(position protocol.Position, _ protocol.Code) bool { return position < forgotten })
}
