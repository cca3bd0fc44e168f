package ordering

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// generationSize is some nine seconds of payments at peak, so a full tail has 16
// generations. With a map for each batch it had hundreds, and after an outage,
// when most of what arrives is a second copy, searching them could not keep up.
const generationSize = 256 << 10

// positions says where each request that is not yet final took effect. It is in
// generations, so that the final ones can be let go of without a tap waiting.
// The zero value is empty.
type positions struct {
	generations []generation // oldest first
	floor       protocol.Position
}

type generation struct {
	byID applied
	end  protocol.Position // above all that it holds
}

// applied holds the position of each payment and burn that took effect.
type applied map[protocol.Hash]protocol.Position

// add takes positions in ascending order.
func (p *positions) add(id protocol.Hash, position protocol.Position) {
	if n := len(p.generations); n == 0 || len(p.generations[n-1].byID) >= generationSize {
		p.generations = append(p.generations, generation{byID: applied{}})
	}
	newest := &p.generations[len(p.generations)-1]
	newest.byID[id], newest.end = position, position+1
}

func (p *positions) find(id protocol.Hash) (protocol.Position, bool) {
	for _, g := range slices.Backward(p.generations) {
		if position, found := g.byID[id]; found {
			// A replica that came from a snapshot has nothing below the floor, and all must agree.
			return position, position >= p.floor
		}
	}
	return 0, false
}

func (p *positions) forgetBelow(floor protocol.Position) {
	p.floor = floor
	p.generations = slices.DeleteFunc(p.generations, func(g generation) bool { return g.end <= floor })
}

// cut removes and returns everything from a position on.
func (p *positions) cut(from protocol.Position) applied {
	removed := applied{}
	for i := range p.generations {
		g := &p.generations[i]
		if g.end <= from {
			continue
		}
		for id, position := range g.byID {
			if position >= from {
				removed[id] = position
				delete(g.byID, id)
			}
		}
		g.end = from
	}
	return removed
}
