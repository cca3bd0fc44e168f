package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Correction is a clerk's word on what a journey should cost. Its adjustment gives only what the journey still costs above that,
// so that an exit which is reported late, or a pass that is granted back, does not credit her again (journal/decisions/798).
type Correction struct {
	Ticket    protocol.Hash `json:"ticket"` // of its entry
	EnteredMs int64         `json:"enteredMs"`
	Price     Cents         `json:"price"`
}

// Names reports whether it is of a journey, even if a gate has since reported an earlier copy of the entry.
func (c *Correction) Names(j Journey) bool {
	return j.Entry.Ticket.ID == c.Ticket && (!j.Entry.Permitted || j.Entry.Time.Sub(time.UnixMilli(c.EnteredMs)).Abs() <= copyWindow)
}

// standingAdjustments returns each once, oldest first, with the amount that it gives now.
// A correction whose journey is gone gives all of its amount. A deletion has fixed that, and the opening which stands for the journey allows for it.
func standingAdjustments(all []Adjustment, journeys []Journey) []Adjustment {
	standing := distinct(all, func(a Adjustment) protocol.Hash { return a.ID })
	slices.SortFunc(standing, func(a, b Adjustment) int { return cmp.Or(a.Time.Compare(b.Time), bytes.Compare(a.ID[:], b.ID[:])) })
	given := map[int]Cents{}
	for i := range standing {
		a := &standing[i]
		if a.Corrects == nil {
			continue
		}
		if j := slices.IndexFunc(journeys, a.Corrects.Names); j >= 0 {
			a.Amount = min(a.Amount, max(0, journeys[j].Price-given[j]-a.Corrects.Price))
			given[j] += a.Amount
		}
	}
	return standing
}
