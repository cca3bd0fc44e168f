package office

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// DefaultRetention is 13 months.
	DefaultRetention = 397 * 24 * time.Hour
	// LeastRetention is longer than any cap, and than a statement goes back unless it is asked to.
	LeastRetention = 62 * 24 * time.Hour
)

// deleteOld counts time in blocks, so that no wrong clock deletes anything early.
func (o *Office) deleteOld(ctx context.Context) error {
	tip := o.Height()
	if tip == 0 || !o.books.isCurrent.Load() {
		return nil
	}
	keep := protocol.Never / 2
	if retention := cmp.Or(o.config.Retention, DefaultRetention); retention > 0 {
		keep = max(protocol.Height(max(retention, LeastRetention)/o.Agency().BlockTime()), 4*protocol.MaxTapLifetime)
	}
	err := o.clerk.DeleteOld(ctx, tip, keep, func(whole, rest *clerk.Sheet) json.RawMessage {
		gone := deletedOf(whole)
		gone.add(&totals{Figures: summarize(whole, o.Agency().Fare, tip).Figures}, 1)
		gone.add(&totals{Figures: summarize(rest, o.Agency().Fare, tip).Figures}, -1)
		encoded, _ := json.Marshal(gone.Figures) // it is plain data
		return encoded
	})
	if err != nil {
		return fmt.Errorf("carrying accounts forward: %w", err)
	}
	return nil
}

// deletedOf returns the totals of her taps that are gone.
func deletedOf(sheet *clerk.Sheet) *totals {
	gone := new(totals)
	if sheet.Deleted != nil {
		_ = json.Unmarshal(sheet.Deleted, &gone.Figures) // deleteOld wrote it
	}
	return gone
}
