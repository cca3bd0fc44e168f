package clerk

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Sum is some tickets, and their cents.
type Sum struct{ Count, Amount int64 }

func (s *Sum) add(amount ledger.Cents) {
	s.Count++
	s.Amount += int64(amount)
}

// Tally counts the steps of some pages that are plain rides, and those that are payments, whatever else is known of their tickets.
type Tally struct {
	Rides, Payments Sum
	IsBehind        bool `json:"-"` // the sheet has facts of later pages
}

func (t *Tally) join(other *Tally) {
	t.Rides = Sum{t.Rides.Count + other.Rides.Count, t.Rides.Amount + other.Rides.Amount}
	t.Payments = Sum{t.Payments.Count + other.Payments.Count, t.Payments.Amount + other.Payments.Amount}
}

// Add counts one more.
func (t *Tally) Add(step *Step) {
	switch step.Kind {
	case PlainRide:
		t.Rides.add(step.Amount)
	case Payment:
		t.Payments.add(step.Amount)
	}
}

// StepKind says how much a step can matter.
type StepKind uint8

const (
	Other        StepKind = iota
	PlainRide             // the operator confirmed the ticket, and the barrier opened
	Payment               // as the chain's statement had it
	NotedPayment          // from anywhere else
	Sighting              // a gate took her code and no fare
)

// Step is what one item of a page says of one rider.
type Step struct {
	Kind  StepKind
	Rider protocol.Key
	Order protocol.Order // 0 if it may bear on any of her tickets, and the highest if on none
	Page  uint64

	ID     protocol.Hash // of a plain ride or a payment
	Amount ledger.Cents  // likewise

	// These are of a plain ride.
	TimeMs       int64
	Expiry       protocol.Height
	Since        protocol.Height // the first block that could have paid it
	IsOfAnyPayee bool            // of the agency's
	WasShown     bool            // its ticket has other records. Only [Clerk.News] tells
}

// News is what has changed since a cursor.
type News struct {
	*Horizon // whose End is the last page. If that is not Next, there is more
	Next     booklog.Cursor
	// WentBack says that the log lacks a page that has been seen. Steps and Gates are then empty.
	WentBack bool

	Steps []Step
	Gates map[protocol.Key]Gate
}

// News returns the first of what has changed since a cursor. The caller has seen the log up to another, which is no lower.
func (c *Clerk) News(ctx context.Context, since, seen booklog.Cursor) (*News, error) {
	news := &News{Next: since, Gates: map[protocol.Key]Gate{}}
	return news, c.readIndex(ctx, func(x index) error {
		news.Horizon = x.horizon
		var pages []booklog.Page
		err := c.readIn(ctx, news.Epoch, func(view booklog.View) error {
			has, err := view.Has(seen)
			news.WentBack = !has
			if has && since.Number < news.End.Number {
				pages, err = view.Pages(since.Number, pagesAtOnce)
			}
			return err // as it is: the log says what failed
		})
		pages = slices.DeleteFunc(pages, func(page booklog.Page) bool { return page.Number > news.End.Number })
		if err != nil || len(pages) == 0 {
			return err
		}
		news.Next = pages[len(pages)-1].Cursor
		read, err := c.readSteps(pages, news.Prices)
		if err != nil {
			return err
		}
		news.Steps = read.steps
		if err := x.markShown(news.Steps); err != nil {
			return err
		}
		for _, ticket := range read.orphans {
			owner, isKnown, err := x.ownerOf(ticket)
			if err != nil {
				return err
			}
			if isKnown { // or else its payment will bring news
				news.Steps = append(news.Steps, Step{Rider: owner.rider, Order: owner.order})
			}
		}
		return c.readIn(ctx, news.Epoch, func(view booklog.View) error { return readGates(view, read.gates, news.Gates) })
	})
}

type pagesRead struct {
	steps   []Step
	orphans [][]byte // the keys of their tickets
	gates   []protocol.Key
}

func (c *Clerk) readSteps(pages []booklog.Page, prices Prices) (all pagesRead, err error) {
	byPage := make([]pagesRead, len(pages))
	err = inParallel(len(pages), func(i int) error {
		byPage[i].steps = make([]Step, 0, len(pages[i].Body)/72)
		return eachItem(c.Chain, &pages[i], func(it *item) { byPage[i].take(it, pages[i].Number, prices) })
	})
	count := 0
	for i := range byPage {
		count += len(byPage[i].steps)
	}
	all.steps = make([]Step, 0, count)
	for _, read := range byPage {
		all.steps = append(all.steps, read.steps...)
		all.orphans = append(all.orphans, read.orphans...)
		all.gates = append(all.gates, read.gates...)
	}
	return all, err
}

func (p *pagesRead) take(it *item, page uint64, prices Prices) {
	step := Step{Rider: it.owner.rider, Order: it.owner.order, Page: page}
	switch {
	case it.kind == itemGate:
		p.gates = append(p.gates, protocol.Key(it.body))
		return
	case it.isOrphan:
		p.orphans = append(p.orphans, ticketKey(&it.records[0]))
		return
	case it.kind == itemPayment:
		step.Kind = Payment
		step.ID = it.payment.ID
		step.Amount = it.payment.Amount
	case it.kind == itemFact && it.fact.Name[kindAt] == kindTicket:
		step.Kind = NotedPayment
		step.ID = protocol.Hash(it.fact.Name[kindAt+1+8:])
	case it.kind == itemFact && isOfNoTicket(it.fact, step.Rider):
		step.Order = math.MaxUint64
	case it.kind == itemRecords && it.records.isPlainRide():
		payment := &it.records[0].Payment
		step.Kind = PlainRide
		step.ID = it.records[0].ID
		step.Amount = ledger.Cents(payment.Amount)
		step.TimeMs = it.records[len(it.records)-1].Time.UnixMilli()
		step.Expiry = payment.Expiry
		step.Since = max(payment.FirstTap(), payment.Nonce.FirstBlock())
		step.IsOfAnyPayee = prices.hasPayee(payment.To)
	case it.kind == itemRecords && it.records.count(gate.Seen) == len(it.records):
		step.Kind = Sighting
	}
	p.steps = append(p.steps, step)
}

// isOfNoTicket is true of the facts that a rider has day after day: permits and returns.
func isOfNoTicket(fact booklog.Entry, rider protocol.Key) bool {
	var payout ledger.Payout
	kind := fact.Name[kindAt]
	return kind == kindPermit || kind == kindPayout && json.Unmarshal(fact.Body, &payout) == nil && payout.IsReturnTo(rider)
}

// Steps reads those of the first pages that are above a number, up to another. It returns the last page that it has read, or else the other.
func (c *Clerk) Steps(ctx context.Context, epoch booklog.Epoch, after, through uint64) (steps []Step, last uint64, err error) {
	var pages []booklog.Page
	var prices Prices
	err = c.readIn(ctx, epoch, func(view booklog.View) (err error) {
		if prices, err = readPrices(view); err == nil {
			pages, err = view.Pages(after, pagesAtOnce)
		}
		return err // as it is: the log says what failed
	})
	pages = slices.DeleteFunc(pages, func(page booklog.Page) bool { return page.Number > through })
	if err != nil || len(pages) == 0 {
		return nil, through, err
	}
	read, err := c.readSteps(pages, prices)
	return read.steps, pages[len(pages)-1].Number, err
}

// EachStepOf visits those of some pages. It leaves IsOfAnyPayee false.
func (c *Clerk) EachStepOf(ctx context.Context, epoch booklog.Epoch, pages []uint64, visit func(*Step)) error {
	return c.eachPageOf(ctx, epoch, pages, func(page *booklog.Page) error {
		read, err := c.readSteps([]booklog.Page{*page}, nil)
		for i := range read.steps {
			visit(&read.steps[i])
		}
		return err
	})
}

// eachPageOf passes over those that have been dropped.
func (c *Clerk) eachPageOf(ctx context.Context, epoch booklog.Epoch, numbers []uint64, visit func(*booklog.Page) error) error {
	for some := range slices.Chunk(numbers, 64) {
		err := c.readIn(ctx, epoch, func(view booklog.View) error {
			for _, number := range some {
				found, err := view.Pages(number-1, 1)
				if len(found) > 0 && found[0].Number == number {
					err = visit(&found[0])
				}
				if err != nil {
					return fmt.Errorf("page %d: %w", number, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
