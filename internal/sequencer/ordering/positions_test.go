package ordering

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestPositionsAreFoundUntilFinalOrCut(t *testing.T) {
	id := func(position protocol.Position) (id protocol.Hash) {
		binary.BigEndian.PutUint64(id[:], uint64(position))
		return id
	}
	const forgotten, cut, end = generationSize + 10, 2*generationSize - 10, 2*generationSize + 10
	p := positions{pool: pool[generation]{takeReady: func() any { return newGeneration(generationSize) }}}
	for position := range protocol.Position(end) {
		p.add(applied{id: id(position), position: position})
	}
	p.forgetBelow(forgotten)
	if len(p.generations) != 2 {
		t.Errorf("%d generations are kept, not 2", len(p.generations))
	}
	before := p
	p = p.below(cut)
	p.add(applied{id: id(end - 1), position: cut}) // run again, and now earlier
	for position := range protocol.Position(end - 1) {
		if got, found := p.find(id(position)); found != (forgotten <= position && position < cut) || found && got.position != position {
			t.Fatalf("position %d is found (%v) at %d", position, found, got.position)
		}
	}
	if got, found := p.find(id(end - 1)); !found || got.position != cut {
		t.Errorf("a request that was run again is found (%v) at %d", found, got.position)
	}
	for position := protocol.Position(forgotten); position < end; position++ {
		got, found := before.find(id(position))
		if !found || got.position != position {
			t.Fatalf("in the table from before the cut, position %d is found (%v) at %d", position, found, got.position)
		}
	}

	// Generations that come after a cut know nothing of what came before.
	p.forgetBelow(cut)
	for position := protocol.Position(end); position < end+2*generationSize; position++ {
		p.add(applied{id: id(position), position: position})
	}
	for position := range protocol.Position(end + 2*generationSize) {
		if got, found := p.find(id(position)); position != end-1 && (found != (position >= end) || found && got.position != position) {
			t.Fatalf("position %d is later found (%v) at %d", position, found, got.position)
		}
	}
}

func TestPositionsTellApartIDsThatDifferInOneByteHoweverFarApartTheyAre(t *testing.T) {
	const used = len(protocol.Hash{})
	entry := func(i int) applied {
		entry := applied{position: protocol.Position(i) << 31, admittedBy: uint64(i)}
		entry.id[i] = 1
		return entry
	}
	var p positions
	for i := range used {
		p.add(entry(i))
	}
	for i := range used {
		if got, _ := p.find(entry(i).id); got != entry(i) {
			t.Errorf("entry %d comes back as %+v", i, got)
		}
	}
	if got, found := p.find(protocol.Hash{}); found {
		t.Errorf("an ID that was never added is found: %+v", got)
	}
}
