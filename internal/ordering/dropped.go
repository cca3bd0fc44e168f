package ordering

import "github.com/kestrel-transit/kestrel/protocol"

// maxDropped bounds how many dropped confirmations are remembered.
const maxDropped = 1 << 20

// drop is a confirmed request that failed when a rebase ran it again (P7).
type drop struct {
	id      protocol.Hash
	failure protocol.Code
	instead uint64 // the number of the batch that took the place of its own
}

// dropList remembers the latest drops. The zero value is empty.
type dropList struct {
	byID  map[protocol.Hash]drop
	order []drop // oldest first; it may hold some that byID no longer does
}

func (l *dropList) add(d drop) {
	if l.byID == nil {
		l.byID = map[protocol.Hash]drop{}
	}
	l.byID[d.id], l.order = d, append(l.order, d)
	if len(l.order) > maxDropped {
		if oldest := l.order[0]; l.byID[oldest.id] == oldest {
			delete(l.byID, oldest.id)
		}
		l.order = l.order[1:]
	}
}

func (l *dropList) remove(id protocol.Hash) { delete(l.byID, id) }

// current returns the drops that still stand, oldest first.
func (l *dropList) current() []drop {
	var drops []drop
	for _, d := range l.order {
		if l.byID[d.id] == d {
			drops = append(drops, d)
		}
	}
	return drops
}
