package office

import (
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// gap is the expiries of the tickets whose passages may be lost: a gate has deleted them, and the books that had them are gone.
type gap struct{ From, Through protocol.Height }

// noteDeleted takes in what a gate has deleted, which it says before it hands in any of its journal.
func (b *books) noteDeleted(from protocol.Key, deleted gate.Deleted) error {
	have, err := b.store.getNumber(tableSegments.key(from[:], number(deleted.Segment)))
	if err != nil || have >= uint64(deleted.Size) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	lost := gap{From: b.heard[from].Height, Through: deleted.Expiry}
	if lost.From > lost.Through {
		return nil
	}
	var apart []gap
	for _, known := range b.gaps {
		if known.Through < lost.From || lost.Through < known.From {
			apart = append(apart, known)
		} else {
			lost = gap{min(lost.From, known.From), max(lost.Through, known.Through)}
		}
	}
	b.gaps = append(apart, lost)
	c := b.store.begin()
	c.setState("gaps", b.gaps)
	return c.commit()
}

// mayLackPassage is called within update.
func (b *books) mayLackPassage(f *fare) bool {
	return slices.ContainsFunc(b.gaps, func(g gap) bool { return g.From <= f.expiry && f.expiry <= g.Through })
}
