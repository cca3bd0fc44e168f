package office

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// gap is the expiries of the tickets whose passages may be lost: a gate has deleted them, and the books that had them are gone.
type gap struct{ From, Through protocol.Height }

// noteDeleted takes in what a gate has deleted, which it says before it hands in any of its journal.
func (b *books) noteDeleted(from protocol.Key, deleted gate.Deleted) error {
	have, err := b.store.getNumber(tableSegments.key(from[:], number(deleted.Segment)))
	if err == nil && have == 0 {
		have, err = b.store.haveOfLastSender(deleted.Segment)
	}
	if err != nil || have >= uint64(deleted.Size) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	lost := gap{From: b.heard[from].Sealed, Through: deleted.Expiry}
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

// keptBlocks is a little less than the time for which every gate keeps a record.
const keptBlocks = 44_900

// absence is over a day that the books have not seen. If lost books saw it, those may have heard gates
// that have since been retired or emptied, and which cannot say what they have deleted.
type absence struct {
	From   protocol.Height
	Kept   time.Time // gates still had the taps from then on, when it ended
	IsLoss bool      // a gate has since shown that the books went back
}

func (o *Office) noteAbsence() error {
	b := o.books
	kept := o.config.Now().Add(-keptBlocks * o.Agency().BlockTime())
	if err := o.store.getState("absences", &b.absences); err != nil || !o.lastSight.Time.Before(kept) {
		return err
	}
	b.absences = append(b.absences, absence{From: o.lastSight.Height, Kept: kept})
	return b.keepAbsences()
}

func (b *books) noteLoss() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.absences) == 0 || b.absences[len(b.absences)-1].IsLoss {
		return nil
	}
	for i := range b.absences {
		b.absences[i].IsLoss = true
	}
	return b.keepAbsences()
}

func (b *books) keepAbsences() error {
	c := b.store.begin()
	c.setState("absences", b.absences)
	return c.commit()
}

// mayLackPassage is called within update.
func (b *books) mayLackPassage(f *fare, tapped time.Time) bool {
	isIn := func(a absence) bool { return a.IsLoss && a.From <= f.expiry && tapped.Before(a.Kept) }
	return slices.ContainsFunc(b.absences, isIn) ||
		slices.ContainsFunc(b.gaps, func(g gap) bool { return g.From <= f.expiry && f.expiry <= g.Through })
}
