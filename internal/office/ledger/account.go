package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// copyWindow is how far apart two gates can take one picture of a code: each allows 30 s, either way.
const copyWindow = time.Minute

// Account is what follows from one rider's facts.
type Account struct {
	// These are the terms of the formula.
	Paid     Cents
	Returned Cents
	Adjusted Cents
	Price    Cents

	Pending  []Ticket // the tickets that she has ridden on, and that may yet be paid
	Unpaid   []Ticket // those that never will be, oldest first, whether or not she has made up for them
	Debts    []Ticket // those of them that she has not made up for. A payment that may have bought another ride makes up for none
	KeptOut  []Sale   // the charges that gave her no ride and never will, and that have had no refund, oldest first
	SetOff   []Sale   // such charges that have each made up for an unpaid ticket of the same amount instead
	Advanced Cents    // what the operator's float has paid in her place
	Copies   int      // passages that cost nothing, since their code had given one already

	// Of her credit, these do not go back by themselves.
	Held    Cents // it may have bought rides that the log lacks
	Prepaid Cents // it was paid at no gate, and she has not asked for it

	forgiven Cents // of what is held, the charges that have been set off all the same
}

// Sale is a payment, with the ticket that made it.
type Sale struct {
	Ticket
	Height protocol.Height
}

// Credit is the formula. It is negative while a ticket is on its way, so see [Account.Owed].
func (a *Account) Credit() Cents { return a.Paid - a.Returned + a.Adjusted - a.Price }

// Spare is the credit that she would have if every pending ticket were paid.
func (a *Account) Spare() Cents {
	spare := a.Credit()
	for _, ticket := range a.Pending {
		spare += ticket.Amount
	}
	return spare
}

// Owed is what she would lack even then.
func (a *Account) Owed() Cents { return max(0, -a.Spare()) }

// Returnable is the credit that no missing tap can have a claim on.
func (a *Account) Returnable() Cents { return max(0, a.Credit()-a.Held-a.Prepaid) }

// Reckon works out an account. It leaves the facts as they are.
func Reckon(facts *Facts, tariff Tariff, horizon *Horizon) Account {
	r := reckoning{tariff: tariff, horizon: horizon, refused: map[protocol.Hash]Ticket{}, ridden: map[protocol.Hash]bool{}}
	priced := r.countTaps(facts.Taps)
	r.Price = tariff.Price(priced, facts.Entitlements)
	payments := distinct(facts.Payments, func(p Payment) protocol.Hash { return p.ID })
	uncharged := r.countRides(priced, facts.Fates(horizon))
	for _, adjustment := range distinct(facts.Adjustments, func(a Adjustment) protocol.Hash { return a.ID }) {
		r.Adjusted += adjustment.Amount
		uncharged += max(0, -adjustment.Amount)
	}
	refunded := r.countPayouts(facts, payments)
	r.countPayments(payments, refunded, uncharged, facts.lastRequest())
	oldestFirst := func(a, b Sale) int { return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), bytes.Compare(a.ID[:], b.ID[:])) }
	slices.SortFunc(r.KeptOut, oldestFirst)
	slices.SortFunc(r.inGaps, oldestFirst)
	r.findDebts(payments)
	for _, permit := range distinct(facts.Permits, func(p Permit) Permit { return p }) {
		if !horizon.hasAll(permit.Expiry, permit.Expiry+protocol.MaxTapLifetime) { // a code that it lets in has a new ticket
			r.Held += permit.Behind
		}
	}
	return r.Account
}

type reckoning struct {
	Account
	tariff  Tariff
	horizon *Horizon
	refused map[protocol.Hash]Ticket // the tickets that a gate may have had charged, and then stayed shut
	ridden  map[protocol.Hash]bool   // those that an entry has been given for
	inGaps  []Sale                   // the charges that gave no ride, unless its passage is lost for good
	doubted Cents                    // the payments that make up for no debt by themselves
}

// countTaps returns the taps to price. A ticket gives one ride, however often it passes. On a permit
// nothing stops her from signing one ticket all day, so there only what can be a copy is free.
func (r *reckoning) countTaps(taps []Tap) (priced []Tap) {
	taps = slices.SortedFunc(slices.Values(taps), compareTaps)
	taps = slices.CompactFunc(taps, func(a, b Tap) bool { return compareTaps(a, b) == 0 })
	permittedAt := map[protocol.Hash]time.Time{}
	for _, tap := range taps {
		id := tap.Ticket.ID
		switch last, wasPermitted := permittedAt[id]; {
		case !tap.Passed && tap.Charged:
			r.refused[id] = tap.Ticket
		case !tap.Passed:
		case tap.Role != Entry:
			priced = append(priced, tap)
		case tap.Permitted && wasPermitted && tap.Time.Sub(last) <= copyWindow, !tap.Permitted && r.ridden[id]:
			r.Copies++
		case tap.Permitted:
			permittedAt[id] = tap.Time
			priced = append(priced, tap)
		default:
			r.ridden[id] = true
			priced = append(priced, tap)
		}
	}
	return priced
}

// countRides sorts out the entries that her own payment of their ticket has not met. It returns the entry charges of those that none will.
func (r *reckoning) countRides(priced []Tap, fateOf func(Ticket) Fate) (uncharged Cents) {
	for _, tap := range priced {
		switch ticket := tap.Ticket; {
		case tap.Role != Entry, tap.spendsTicket() && fateOf(ticket) == Paid:
		case tap.Permitted:
			uncharged += ticket.Amount
		case fateOf(ticket) == Failed:
			uncharged += ticket.Amount
			r.Unpaid = append(r.Unpaid, ticket)
		default:
			r.Pending = append(r.Pending, ticket)
		}
	}
	return uncharged
}

// countPayments asks of each payment whether the log accounts for it. One that names an unpaid ticket needs no more.
// One that no gate has seen first makes up for what no ticket has paid.
func (r *reckoning) countPayments(payments []Payment, refunded map[protocol.Hash]Cents, uncharged Cents, asked protocol.Height) {
	var untapped, notAskedFor Cents
	for _, payment := range payments {
		if payment.Covered {
			r.Advanced += payment.Amount
			continue
		}
		r.Paid += payment.Amount
		ticket, wasRefused := r.refused[payment.ID]
		from := payment.Height.Minus(protocol.MaxTapLifetime)
		through := payment.Height + protocol.MaxTapLifetime
		if wasRefused {
			from = ticket.Expiry
			through = ticket.Expiry
		}
		switch kept := max(0, payment.Amount-refunded[payment.ID]); {
		case r.ridden[payment.ID]:
		case !r.horizon.hasAll(from, through) && (wasRefused || !slices.ContainsFunc(r.Unpaid, payment.Repays)):
			r.Held += r.tariff.AtStake(payment.Amount) - (payment.Amount - kept) // what has been refunded would then be a gift
			r.doubted += kept
			if wasRefused && r.horizon.IsInGap(from, through) && kept == payment.Amount {
				r.inGaps = append(r.inGaps, Sale{ticket, payment.Height})
			}
		case !wasRefused:
			untapped += kept
			if payment.Height > asked {
				notAskedFor += kept
			}
		case r.horizon.MayLackNews(ticket):
			r.Held += kept
			r.doubted += kept
		case kept == payment.Amount:
			r.doubted += kept // it is set against a debt whole, or not at all
			r.KeptOut = append(r.KeptOut, Sale{ticket, payment.Height})
		}
	}
	r.Prepaid = min(notAskedFor, max(0, untapped-uncharged))
}

// countPayouts passes over whatever else the agency pays her, such as wages. A refund makes no debt:
// it is a gift if it is of a ride that she took or of a repayment, and so is whatever exceeds its sale.
func (r *reckoning) countPayouts(facts *Facts, payments []Payment) (refunded map[protocol.Hash]Cents) {
	refunded = map[protocol.Hash]Cents{}
	for _, payout := range distinct(facts.Payouts, func(p Payout) protocol.Hash { return p.ID }) {
		if isReturn(facts.Rider, payout.Order) {
			r.Returned += payout.Amount
		} else if sale := slices.IndexFunc(payments, payout.Refunds); sale >= 0 {
			r.Returned += payout.Amount
			paid := payments[sale]
			due := max(0, paid.Amount-refunded[paid.ID])
			if r.ridden[paid.ID] || !r.wasShown(paid.ID) && slices.ContainsFunc(r.Unpaid, paid.Repays) {
				due = 0
			}
			r.Adjusted += max(0, payout.Amount-due)
			refunded[paid.ID] += payout.Amount
		}
	}
	return refunded
}

// Refunds reports whether a payout is the refund of a payment, by the chain's word or by its order's number.
func (p Payout) Refunds(sale Payment) bool {
	return p.RefundOf == sale.ID || p.Amount == sale.Amount && p.Order.Number() == amends.Number(sale.ID)
}

// Repays reports whether a payment of her own names a ticket: it has the same order, or one that is numbered as its repayment.
func (p Payment) Repays(ticket Ticket) bool {
	isNamed := p.Order == ticket.Order || p.Order.Number() == amends.Number(ticket.ID)
	return isNamed && !p.Covered && p.Amount >= ticket.Amount
}

// wasShown reports whether a payment is the ticket of a gate's, and so no repayment.
func (r *reckoning) wasShown(id protocol.Hash) bool {
	_, wasRefused := r.refused[id]
	return wasRefused || r.ridden[id]
}

// findDebts sets what she lacks against her newest unpaid tickets, and last of all against those that a payment has named.
func (r *reckoning) findDebts(payments []Payment) {
	var named, others []Ticket
	for _, ticket := range r.Unpaid {
		if slices.ContainsFunc(payments, func(p Payment) bool { return p.Repays(ticket) && !r.wasShown(p.ID) }) {
			named = append(named, ticket)
		} else {
			others = append(others, ticket)
		}
	}
	lacking := r.doubted - r.Spare()
	for _, ticket := range slices.Backward(append(named, others...)) {
		if lacking > 0 {
			r.Debts = append(r.Debts, ticket)
			lacking -= ticket.Amount
		}
	}
	slices.Reverse(r.Debts)
	// No chain records a set-off, so one must stand though a restore has since put its charge in doubt.
	r.Debts = slices.DeleteFunc(r.Debts, func(debt Ticket) bool {
		if r.setOff(debt, &r.inGaps) { // which are the older
			r.forgiven += debt.Amount
			return true
		}
		return r.setOff(debt, &r.KeptOut)
	})
}

// setOff takes the first charge that matches a debt from a list, and reports whether there was one.
func (r *reckoning) setOff(debt Ticket, charges *[]Sale) bool {
	at := slices.IndexFunc(*charges, func(sale Sale) bool { return sale.Amount == debt.Amount })
	if at >= 0 {
		r.SetOff = append(r.SetOff, (*charges)[at])
		*charges = slices.Delete(*charges, at, at+1)
	}
	return at >= 0
}

func (f *Facts) lastRequest() (last protocol.Height) {
	for _, height := range f.Requests {
		last = max(last, height)
	}
	return last
}

// compareTaps orders taps by time, and takes two for equal only if they are the same.
func compareTaps(a, b Tap) int {
	return cmp.Or(
		a.Time.Compare(b.Time), bytes.Compare(a.Gate[:], b.Gate[:]), bytes.Compare(a.Ticket.ID[:], b.Ticket.ID[:]),
		cmp.Compare(a.Role, b.Role), cmp.Compare(a.Place, b.Place),
		compareFlags(a.Passed, b.Passed), compareFlags(a.AtRisk, b.AtRisk), compareFlags(a.Permitted, b.Permitted), compareFlags(a.Charged, b.Charged),
	)
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func distinct[T any, Name comparable](all []T, nameOf func(T) Name) (once []T) {
	seen := make(map[Name]bool, len(all))
	for _, fact := range all {
		if name := nameOf(fact); !seen[name] {
			seen[name] = true
			once = append(once, fact)
		}
	}
	return once
}
