package clerk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Part is a rider's tickets from one order on and, unless that is 0, below another.
type Part struct {
	Rider       protocol.Key
	From, Below protocol.Order
	Counted     uint64         // the last page that the sheet's Tally is of
	Brought     ledger.Opening // which stands for her tickets below From, unless it is zero
}

func (p Part) has(order protocol.Order) bool {
	return p.From <= order && (p.Below == 0 || order < p.Below)
}

// Sheets returns those of some riders. They have every fact that the log had when it was called, and a horizon that is no newer than that.
func (c *Clerk) Sheets(ctx context.Context, riders ...protocol.Key) ([]*Sheet, error) {
	parts := make([]Part, len(riders))
	for i, rider := range riders {
		parts[i].Rider = rider
	}
	return c.Parts(ctx, parts...)
}

// Parts is Sheets, as if each rider had no other tickets. No money may move by such a sheet.
func (c *Clerk) Parts(ctx context.Context, parts ...Part) ([]*Sheet, error) {
	sheets := make([]*Sheet, len(parts))
	return sheets, c.readIndex(ctx, func(x index) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			sheets[i], err = c.readSheet(x, parts[i])
		}
		return err
	})
}

// Riders returns, in order, so many of those that the log knows. They begin after one, unless that is nil.
func (c *Clerk) Riders(ctx context.Context, after *protocol.Key, limit int) ([]protocol.Key, error) {
	from := []byte{indexRiders}
	if after != nil {
		from = slices.Concat(from, after[:], []byte{255})
	}
	var riders []protocol.Key
	err := c.readIndex(ctx, func(x index) error {
		return x.each(from[:1], from, func(key, _ []byte) bool {
			if rider := protocol.Key(key[1:]); len(riders) == 0 || rider != riders[len(riders)-1] {
				riders = append(riders, rider)
			}
			return len(riders) < limit
		})
	})
	return riders, err
}

// kindAt is where the kind is in the name of a rider's fact, and in its key in the index.
const kindAt = 1 + protocol.KeySize

const paymentNameSize = kindAt + 1 + 8 + len(protocol.Hash{})

// gathering is a rider's rows, as they are read.
type gathering struct {
	chain    protocol.Hash
	part     Part
	cut      *cut // nil if she has had none
	facts    ledger.Facts
	records  ticketRecords
	carried  []Carried
	tally    Tally
	lastName []byte // of a fact. Of two with one name the first counts
}

func (c *Clerk) readSheet(x index, part Part) (*Sheet, error) {
	last, _, err := x.cutOf(part.Rider)
	if err != nil {
		return nil, err
	}
	return c.readSheetAfter(x, part, last, nil)
}

// readSheetAfter goes by a cut, which may be nil, and passes over the rows of some spots as well.
func (c *Clerk) readSheetAfter(x index, part Part, last *cut, without map[spot]bool) (*Sheet, error) {
	g := &gathering{chain: c.Chain, part: part, cut: last, facts: ledger.Facts{Rider: part.Rider}, records: (*x.room)[:0]}
	defer func() { *x.room = g.records }() // a sheet has copies of those that it keeps
	from := slices.Concat([]byte{indexRiders}, part.Rider[:], []byte{kindTicket}, number(part.From))
	isWhole := true
	err := x.each(from[:kindAt], from, func(key, value []byte) bool {
		isWhole = without[spotOf(key)] || g.take(key, value)
		return isWhole
	})
	if !isWhole {
		err = errDamagedIndex
	}
	g.facts.Payments = oncePerID(g.facts.Payments)
	tickets := g.records.byTicket()
	fateOf := g.facts.Fates(&x.horizon.Horizon)
	for i := 0; i < len(tickets) && err == nil; i++ {
		if !tickets[i].isPlainRide() && tickets[i].mayBeIncomplete(fateOf) {
			tickets[i], err = c.complete(x, tickets[i], last)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the facts of %v: %w", part.Rider, err)
	}
	if part.Brought != (ledger.Opening{}) {
		g.facts.Openings = append(g.facts.Openings, part.Brought)
	}
	if last != nil {
		last.bringForward(&g.facts)
	}
	sheet := c.newSheet(x.horizon, &g.facts, tickets, slices.DeleteFunc(g.carried, func(t Carried) bool { return !part.has(t.Sale.Order) }))
	sheet.Tally = g.tally
	if last != nil && part.From == 0 {
		sheet.Tally.join(&last.Tally)
		sheet.Deleted = last.Totals
	}
	return sheet, nil
}

func (g *gathering) take(key, value []byte) (isWhole bool) {
	if len(key) < kindAt+1+8+spotSize || len(value) == 0 {
		return false
	}
	kind := key[kindAt]
	if kind == kindTicket && !g.part.has(protocol.Order(binary.BigEndian.Uint64(key[kindAt+1:]))) {
		return true
	}
	page := pageOf(key)
	if g.cut.hasPage(page) {
		return true
	}
	isCounted := page <= g.part.Counted
	g.tally.IsBehind = g.tally.IsBehind || !isCounted
	switch name := key[:len(key)-spotSize]; {
	case value[0] == itemRecords && len(value) > 1+sourceSize:
		before := len(g.records)
		g.records, isWhole = readRecords(g.chain, g.records, value[1:1+sourceSize], value[1+sourceSize:])
		if its := g.records[before:]; isWhole && g.cut.hasTicket(page, its[0].ID) {
			g.records = g.records[:before]
		} else if isCounted && its.isPlainRide() {
			g.tally.Rides.add(ledger.Cents(its[0].Payment.Amount))
		}
	case value[0] == itemPayment:
		var payment ledger.Payment
		payment, isWhole = readPayment(value[1:])
		if g.cut.hasTicket(page, payment.ID) {
			break
		}
		g.facts.Payments = append(g.facts.Payments, payment)
		if isCounted {
			g.tally.Payments.add(payment.Amount)
		}
	case value[0] == itemFact && len(name) == paymentNameSize && g.cut.hasTicket(page, protocol.Hash(name[kindAt+1+8:])):
		isWhole = true
	case value[0] == itemFact:
		isWhole = bytes.Equal(name, g.lastName) || kind == kindCarried && addDecoded(&g.carried, value[1:]) || addFact(&g.facts, kind, value[1:])
		g.lastName = append(g.lastName[:0], name...)
	}
	return isWhole
}

func oncePerID(payments []ledger.Payment) []ledger.Payment {
	slices.SortStableFunc(payments, func(a, b ledger.Payment) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), bytes.Compare(a.ID[:], b.ID[:]))
	})
	return slices.CompactFunc(payments, func(a, b ledger.Payment) bool { return a.ID == b.ID })
}

// byTicket splits a rider's records, in which the pieces of one order are side by side, and has each record once.
func (t ticketRecords) byTicket() (tickets []ticketRecords) {
	at := make(map[protocol.Hash]int)
	for from, to := 0, 0; from < len(t); from = to {
		for to < len(t) && t[to].ID == t[from].ID {
			to++
		}
		if i, isKnown := at[t[from].ID]; isKnown {
			tickets[i] = append(tickets[i], t[from:to]...)
		} else {
			at[t[from].ID] = len(tickets)
			tickets = append(tickets, t[from:to:to])
		}
	}
	for i := range tickets {
		tickets[i] = tickets[i].once()
	}
	return tickets
}

// once leaves out the repeats that a log has once another has been copied into it.
func (t ticketRecords) once() ticketRecords {
	for i := 1; i < len(t); i++ {
		if bytes.Compare(t[i-1].place[:], t[i].place[:]) >= 0 {
			slices.SortStableFunc(t, func(a, b Record) int { return bytes.Compare(a.place[:], b.place[:]) })
			return slices.CompactFunc(t, func(a, b Record) bool { return a.place == b.place })
		}
	}
	return t
}

// complete adds the records of a ticket that came without its payment.
func (c *Clerk) complete(x index, records ticketRecords, last *cut) (ticketRecords, error) {
	ticket := ticketKey(&records[0])
	records = slices.Clip(records)
	isWhole := true
	err := x.each(ticket, append(ticket, 0), func(key, value []byte) bool {
		if isWhole = len(value) > 1+sourceSize; isWhole && !last.hasPage(pageOf(key)) {
			records, isWhole = readRecords(c.Chain, records, value[1:1+sourceSize], value[1+sourceSize:])
		}
		return isWhole
	})
	if !isWhole {
		return nil, errDamagedIndex
	}
	return records.once(), err
}
