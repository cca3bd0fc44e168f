package clerk

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Part is a rider's tickets from one order on and, unless that is 0, below another.
type Part struct {
	Rider       protocol.Key
	From, Below protocol.Order
}

func (p Part) has(order protocol.Order) bool {
	return p.From <= order && (p.Below == 0 || order < p.Below)
}

// Sheets returns those of some riders. It reads the horizon and the facts in one view, so the horizon is never the newer.
func (c *Clerk) Sheets(ctx context.Context, riders ...protocol.Key) ([]*Sheet, error) {
	parts := make([]Part, len(riders))
	for i, rider := range riders {
		parts[i].Rider = rider
	}
	return c.Parts(ctx, parts...)
}

// Parts is Sheets, as if each rider had no other tickets. No money may move by such a sheet.
func (c *Clerk) Parts(ctx context.Context, parts ...Part) (sheets []*Sheet, err error) {
	sheets = make([]*Sheet, len(parts))
	return sheets, c.read(ctx, func(view booklog.View) error {
		horizon, err := c.readHorizon(view)
		for i := 0; i < len(parts) && err == nil; i++ {
			sheets[i], err = c.readSheet(view, horizon, parts[i])
		}
		return err
	})
}

// Riders returns, in order, so many of those that the log knows. They begin after one, unless that is nil.
func (c *Clerk) Riders(ctx context.Context, after *protocol.Key, limit int) (riders []protocol.Key, err error) {
	err = c.read(ctx, func(view booklog.View) error {
		for len(riders) < limit {
			var last []byte
			if after != nil {
				last = shelfRiders.name(after[:], []byte{255})
			}
			page, err := view.Scan(shelfRiders.name(), last, 256)
			if err != nil {
				return fmt.Errorf("listing the riders: %w", err)
			}
			if len(page) == 0 {
				return nil
			}
			for _, entry := range page {
				if len(entry.Name) <= kindAt {
					return damaged(entry)
				}
				if rider := protocol.Key(entry.Name[1:]); after == nil || rider != *after {
					riders = append(riders, rider)
					after = &rider
				}
			}
		}
		return nil
	})
	return riders, err
}

// kindAt is where the kind is in the name of a rider's entry.
const kindAt = 1 + protocol.KeySize

const paymentNameSize = kindAt + 1 + 8 + len(protocol.Hash{})

func (c *Clerk) readSheet(view booklog.View, horizon *Horizon, part Part) (*Sheet, error) {
	facts := &ledger.Facts{Rider: part.Rider}
	var carried []Carried
	var tickets []ticketRecords
	err := booklog.EachAfter(view, shelfRiders.name(part.Rider[:]), ownedTicket{part.Rider, part.From}.name(), func(entry booklog.Entry) error {
		switch {
		case len(entry.Name) <= kindAt+8:
		case entry.Name[kindAt] == kindTicket && !part.has(protocol.Order(binary.BigEndian.Uint64(entry.Name[kindAt+1:]))):
			return nil
		case entry.Name[kindAt] == kindTicket && len(entry.Name) > paymentNameSize:
			r, err := c.decodeRecord(entry)
			if len(tickets) == 0 || tickets[len(tickets)-1][0].ID != r.ID { // a ticket's are side by side
				tickets = append(tickets, nil)
			}
			tickets[len(tickets)-1] = append(tickets[len(tickets)-1], r)
			return err
		case entry.Name[kindAt] == kindCarried && addDecoded(&carried, entry.Body), addFact(facts, entry.Name[kindAt], entry.Body):
			return nil
		}
		return damaged(entry)
	})
	if err != nil {
		return nil, fmt.Errorf("the entries of %v: %w", part.Rider, err)
	}
	fateOf := facts.Fates(&horizon.Horizon)
	for i, records := range tickets {
		if records.mayBeIncomplete(fateOf) {
			tickets[i], err = c.complete(view, records)
			if err != nil {
				return nil, err
			}
		}
	}
	carried = slices.DeleteFunc(carried, func(t Carried) bool { return !part.has(t.Sale.Order) })
	return c.newSheet(horizon, facts, tickets, carried), nil
}

// complete adds the records of a ticket that came without its payment.
func (c *Clerk) complete(view booklog.View, records ticketRecords) (ticketRecords, error) {
	name := ticketName(&records[0].Record)
	err := each(view, name, func(entry booklog.Entry) error {
		if len(entry.Name) == len(name) {
			return nil
		}
		r, err := c.decodeRecord(entry)
		records = append(records, r)
		return err
	})
	return records, err
}

func (c *Clerk) decodeRecord(entry booklog.Entry) (Record, error) {
	decoded, err := gate.DecodeRecord(c.Chain, entry.Body[min(protocol.KeySize, len(entry.Body)):])
	if err != nil {
		return Record{}, damaged(entry)
	}
	return Record{Record: decoded, Gate: protocol.Key(entry.Body), place: place(entry.Name[len(entry.Name)-len(place{}):])}, nil
}

// rowsAtOnce is how many rows are read from one view.
const rowsAtOnce = 4_096

// Rows visits the taps from one time and before another, in the order of their times. It holds no view while it does.
func (c *Clerk) Rows(ctx context.Context, from, before time.Time, visit func(Row) error) error {
	end := shelfTimes.name(timeName(before))
	var epoch booklog.Epoch
	for after := shelfTimes.name(timeName(from)); after != nil; {
		var rows []Row
		err := c.read(ctx, func(view booklog.View) error {
			if epoch != 0 && epoch != view.Epoch() {
				return booklog.ErrNewEpoch
			}
			epoch = view.Epoch()
			page, err := view.Scan(shelfTimes.name(), after, rowsAtOnce)
			if err != nil {
				return fmt.Errorf("listing the taps: %w", err)
			}
			page = slices.DeleteFunc(page, func(entry booklog.Entry) bool { return bytes.Compare(entry.Name, end) >= 0 })
			after = nil
			if len(page) == rowsAtOnce {
				after = page[len(page)-1].Name
			}
			rows, err = c.readRows(view, page)
			return err
		})
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(rows[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Clerk) readRows(view booklog.View, times []booklog.Entry) (rows []Row, err error) {
	horizon, err := c.readHorizon(view)
	if err != nil {
		return nil, err
	}
	wanted := map[place]int{}
	for i, entry := range times {
		if len(entry.Name) != 1+8+len(place{}) || len(entry.Body) != protocol.KeySize {
			return nil, damaged(entry)
		}
		wanted[place(entry.Name[1+8:])] = i
	}
	rows = make([]Row, len(times))
	isRead := map[protocol.Key]bool{}
	for _, entry := range times {
		rider := protocol.Key(entry.Body)
		if isRead[rider] {
			continue
		}
		isRead[rider] = true
		sheet, err := c.readSheet(view, horizon, Part{Rider: rider})
		if err != nil {
			return nil, err
		}
		for _, row := range sheet.Rows {
			if i, isWanted := wanted[row.place]; isWanted {
				rows[i] = row
			}
		}
	}
	return slices.DeleteFunc(rows, func(row Row) bool { return row.Outcome == "" }), nil
}
