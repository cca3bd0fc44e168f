package office

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A rider's next tap must not cost more for each that she has made. So the cache closes her old tickets once they come to nothing, and keeps
// only their totals. News of any of them opens them all again. A tariff with caps or transfers would have to close at the end of a period.

// closeAfter is how many rows of expired tickets are worth closing.
const closeAfter = 8

// closing is the totals of a rider's tickets below an order, which leave her no credit and nothing to wait for.
type closing struct {
	totals
	below protocol.Order
}

// closeOld returns how far the closings can now reach, given the sheets of all that is above them, and the other sheets that it has read for that.
func (o *Office) closeOld(ctx context.Context, sheets []*clerk.Sheet, closings []closing, counted uint64) (further []closing, halves []*clerk.Sheet, err error) {
	further = slices.Clone(closings)
	var tried []int
	var parts []clerk.Part
	for i, sheet := range sheets {
		cut := protocol.NewOrder(sheet.Horizon.Clock.Minus(protocol.MaxTapLifetime), 0)
		old := 0
		for _, row := range sheet.Rows {
			if row.Payment.Nonce.Order() < cut {
				old++
			}
		}
		if old >= closeAfter && sheet.Horizon.Tariff.IsFlat() {
			tried = append(tried, i)
			rider := sheet.Facts.Rider
			parts = append(parts, clerk.Part{Rider: rider, From: closings[i].below, Below: cut, Counted: counted}, clerk.Part{Rider: rider, From: cut, Counted: counted})
		}
	}
	halves, err = o.readParts(ctx, parts)
	if err != nil {
		return nil, nil, err
	}
	for n, i := range tried {
		old := halves[2*n]
		rest := halves[2*n+1]
		its := o.sumUp(old)
		both := o.sumUp(rest).totals
		both.add(&its.totals, 1)
		isAtRest := its.due == 0 && its.Untold == 0 && old.Credit() == 0 && old.Held == 0
		if isAtRest && rest.Credit() == sheets[i].Credit() && both == o.sumUp(sheets[i]).totals {
			further[i].add(&its.totals, 1)
			further[i].below = parts[2*n].Below
		}
	}
	return further, halves, nil
}
