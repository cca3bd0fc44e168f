package clerk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// rowsAtOnce is how many rows are read at a time.
const rowsAtOnce = 4_096

// listing is a record that may be a row of the list of taps.
type listing struct {
	timeMs int64
	place  place
	rider  protocol.Key
}

// Rows visits the taps from one time and before another, in the order of their times. It holds no view while it does.
func (c *Clerk) Rows(ctx context.Context, from, before time.Time, visit func(Row) error) error {
	fromMs := max(0, from.UnixMilli())
	var epoch booklog.Epoch
	for fromMs < before.UnixMilli() {
		pages, untilMs, err := c.pagesFrom(ctx, &epoch, fromMs, before.UnixMilli())
		if err != nil {
			return err
		}
		listings, err := c.list(ctx, epoch, pages, fromMs, untilMs)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(listings, rowsAtOnce) {
			rows, err := c.readRows(ctx, epoch, some)
			for i := 0; i < len(rows) && err == nil; i++ {
				err = visit(rows[i])
			}
			if err != nil {
				return err
			}
		}
		fromMs = untilMs
	}
	return nil
}

// pagesFrom returns those that have the taps of the first few slots of a time, and where those slots end. It notes the epoch, or holds the log to it.
func (c *Clerk) pagesFrom(ctx context.Context, epoch *booklog.Epoch, fromMs, beforeMs int64) (pages []uint64, untilMs int64, err error) {
	const enough = 256
	untilMs = beforeMs
	err = c.readIndex(ctx, func(x index) error {
		*epoch = cmp.Or(*epoch, x.horizon.Epoch)
		if *epoch != x.horizon.Epoch {
			return booklog.ErrNewEpoch
		}
		var lastMs int64
		return x.each([]byte{indexTimes}, append([]byte{indexTimes}, number(uint64(fromMs)>>slotBits)...), func(key, _ []byte) bool {
			startMs := int64(binary.BigEndian.Uint64(key[1:]) << slotBits)
			if startMs >= beforeMs || len(pages) >= enough && startMs != lastMs {
				untilMs = min(startMs, beforeMs)
				return false
			}
			lastMs = startMs
			pages = append(pages, binary.BigEndian.Uint64(key[1+8:]))
			return true
		})
	})
	slices.Sort(pages)
	return slices.Compact(pages), untilMs, err
}

func (c *Clerk) list(ctx context.Context, epoch booklog.Epoch, pages []uint64, fromMs, beforeMs int64) (listings []listing, err error) {
	err = c.eachPageOf(ctx, epoch, pages, func(page *booklog.Page) error {
		return eachItem(c.Chain, page, func(it *item) {
			if it.kind != itemRecords || it.isOrphan {
				return
			}
			it.records.eachListed(func(r *Record) {
				if timeMs := max(0, r.Time.UnixMilli()); fromMs <= timeMs && timeMs < beforeMs {
					listings = append(listings, listing{timeMs: timeMs, place: r.place, rider: it.owner.rider})
				}
			})
		})
	})
	slices.SortFunc(listings, func(a, b listing) int {
		return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), bytes.Compare(a.place[:], b.place[:]))
	})
	return slices.Compact(listings), err
}

func (c *Clerk) readRows(ctx context.Context, epoch booklog.Epoch, listings []listing) ([]Row, error) {
	wanted := map[place]int{}
	for i := range listings {
		wanted[listings[i].place] = i
	}
	rows := make([]Row, len(listings))
	err := c.readIndex(ctx, func(x index) error {
		if x.horizon.Epoch != epoch {
			return booklog.ErrNewEpoch
		}
		isRead := map[protocol.Key]bool{}
		for i := range listings {
			rider := listings[i].rider
			if isRead[rider] {
				continue
			}
			isRead[rider] = true
			sheet, err := c.readSheet(x, Part{Rider: rider})
			if err != nil {
				return err
			}
			for _, row := range sheet.Rows {
				if i, isWanted := wanted[row.place]; isWanted {
					rows[i] = row
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(rows, func(row Row) bool { return row.Outcome == "" }), nil
}
