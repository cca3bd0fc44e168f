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
	Brought  Cents // forward, from facts that are gone

	Taps         []Tap // those that count, in order
	Journeys     []Journey
	Entitlements []Entitlement // each once, as it stands
	Adjustments  []Adjustment  // likewise
	Returns      []Returned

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
	Fresh   Cents // it is the change from today's entries, and a return now would show when she had earned it

	HeldForGood Cents // of what is held, the part whose rides may be lost
	Asked       Cents // of her credit, what she has lately asked for. A later gain is no part of that, or its return would show the price of her next journey
	Backing     Cents // of what she has chosen to prepay, so much is left for a permit

	forgiven     Cents // of what is held, the charges that have been set off all the same
	prepaidInAll Cents // before it has made up for anything
	uncharged    Cents // the rides and penalties that no ticket has paid for
}

// Returned is a payout that counts.
type Returned struct {
	Payout
	Gift Cents // the part of it that is an adjustment
}

// Sale is a payment, with the ticket that made it.
type Sale struct {
	Ticket
	Height protocol.Height
}

// Credit is the formula. It is negative while a ticket is on its way, so see [Account.Owed].
func (a *Account) Credit() Cents { return a.Brought + a.Paid - a.Returned + a.Adjusted - a.Price }

// Spare is the credit that she would have if every pending ticket were paid.
func (a *Account) Spare() Cents {
	spare := a.Credit()
	for _, ticket := range a.Pending {
		spare += ticket.Amount
	}
	return spare
}

// Owed is what she would lack even then. A return makes no debt, though the log may since have lost the exit or the concession that it was for.
func (a *Account) Owed() Cents { return min(max(0, -a.Spare()), a.uncharged) }

// Returnable is the credit that no missing tap can have a claim on.
func (a *Account) Returnable() Cents { return max(0, a.Credit()-a.Held-a.Prepaid) }

// Reckon works out an account. It leaves the facts as they are.
func Reckon(facts *Facts, tariff Tariff, horizon *Horizon) Account {
	r := reckoning{rider: facts.Rider, tariff: tariff, horizon: horizon, refused: map[protocol.Hash]Ticket{}, ridden: map[protocol.Hash]bool{}}
	r.Taps = r.countTaps(facts.Taps)
	r.Entitlements = standingOf(facts.Entitlements)
	r.Journeys = tariff.Price(r.Taps, r.Entitlements)
	payments := distinct(facts.Payments, func(p Payment) protocol.Hash { return p.ID })
	r.asked = facts.lastRequest()
	r.countRides(facts.Fates(horizon))
	r.countAdjustments(facts)
	refunded := r.countPayouts(facts, payments)
	r.countPayments(payments, refunded)
	r.prepaidInAll = r.untapped.all
	r.Prepaid = r.untapped.left(r.uncharged)
	spentUnseen := min(r.chosen.beforeGap, max(0, r.chosen.all-r.uncharged)) // perhaps, on permits whose entries are lost. She can still ride on it
	r.Held += spentUnseen
	r.HeldForGood += spentUnseen
	r.Backing = max(0, min(max(r.chosen.left(r.uncharged), spentUnseen), r.Spare()-r.doubted))
	oldestFirst := func(a, b Sale) int { return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), bytes.Compare(a.ID[:], b.ID[:])) }
	slices.SortFunc(r.KeptOut, oldestFirst)
	slices.SortFunc(r.inGaps, oldestFirst)
	r.findDebts(payments)
	for _, permit := range distinct(facts.Permits, func(p Permit) Permit { return p }) {
		if !horizon.hasAll(permit.Expiry, permit.Expiry+protocol.MaxTapLifetime) { // a code that it lets in has a new ticket
			r.Held += permit.Behind
		}
	}
	if r.asked != 0 && horizon.Clock <= r.asked+requestLife {
		r.Asked = max(0, r.Credit()-r.Prepaid-r.gained-r.changeSinceAsked(payments))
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
	inDoubt []Payment                // those of them whose taps the log may lack

	rider  protocol.Key
	asked  protocol.Height // when she last asked for all her credit
	gained Cents           // by adjustments since then, but for prepaid ones
	// Credit that came by no gate first makes up for what no ticket has paid. The first is of what the log accounts for, and the second of what she meant for travel.
	untapped, chosen prepayments
}

type prepayments struct{ all, sinceAsked, beforeGap Cents }

func (p *prepayments) add(amount Cents, isSinceAsked bool) {
	p.all += amount
	if isSinceAsked {
		p.sinceAsked += amount
	}
}

// choose counts credit that was meant for travel.
func (r *reckoning) choose(amount Cents, height protocol.Height) {
	r.chosen.add(amount, r.isSinceAsked(height))
	if slices.ContainsFunc(r.horizon.Gaps, func(gap Gap) bool { return height < gap.Through }) {
		r.chosen.beforeGap += amount
	}
}

func (r *reckoning) isSinceAsked(height protocol.Height) bool {
	return r.asked == 0 || height > r.asked
}

func (p *prepayments) left(uncharged Cents) Cents { return min(p.sinceAsked, max(0, p.all-uncharged)) }

// standingOf sorts them by their IDs.
func standingOf(entitlements []Entitlement) []Entitlement {
	sorted := slices.SortedFunc(slices.Values(entitlements), func(a, b Entitlement) int {
		return cmp.Or(bytes.Compare(a.ID[:], b.ID[:]), a.Until.Compare(b.Until), a.From.Compare(b.From), cmp.Compare(a.By, b.By))
	})
	return slices.CompactFunc(sorted, func(a, b Entitlement) bool { return a.ID == b.ID })
}

func (r *reckoning) countAdjustments(facts *Facts) {
	r.Adjustments = standingAdjustments(facts.Adjustments, r.Journeys)
	for _, adjustment := range r.Adjustments {
		r.Adjusted += adjustment.Amount
		r.uncharged += max(0, -adjustment.Amount)
		if adjustment.Prepaid && adjustment.Amount > 0 {
			r.untapped.add(adjustment.Amount, r.isSinceAsked(adjustment.Height))
			r.choose(adjustment.Amount, adjustment.Height)
		} else if adjustment.Height > r.asked {
			r.gained += max(0, adjustment.Amount)
		}
	}
	for _, opening := range distinct(facts.Openings, func(o Opening) protocol.Hash { return o.ID }) {
		r.Brought += opening.Credit
		r.untapped.add(opening.Prepaid, r.isSinceAsked(0))
		r.choose(opening.Prepaid, 0)
		r.uncharged += opening.Uncharged
	}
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

// countRides sorts out the entries that her own payment of their ticket has not met.
func (r *reckoning) countRides(fateOf func(Ticket) Fate) {
	for i := range r.Journeys {
		journey := &r.Journeys[i]
		r.Price += journey.Price
		switch ticket := journey.Entry.Ticket; {
		case journey.Entry.Permitted:
			r.uncharged += journey.Price
		case fateOf(ticket) == Paid:
			if night := r.horizon.Night; !night.IsZero() && !journey.Entry.Time.Before(night) {
				r.Fresh += ticket.Amount - journey.Price
			}
		case fateOf(ticket) == Failed:
			r.uncharged += ticket.Amount
			r.Unpaid = append(r.Unpaid, ticket)
		default:
			r.Pending = append(r.Pending, ticket)
		}
	}
}

func (r *reckoning) changeSinceAsked(payments []Payment) (change Cents) {
	isLater := map[protocol.Hash]bool{}
	for _, payment := range payments {
		isLater[payment.ID] = payment.Height > r.asked && !payment.Covered
	}
	for _, journey := range r.Journeys {
		if !journey.Entry.Permitted && isLater[journey.Entry.Ticket.ID] {
			change += journey.Entry.Ticket.Amount - journey.Price
		}
	}
	return change
}

// countPayments asks of each payment whether the log accounts for it. One that names an unpaid ticket needs no more.
// One that she has numbered as being for her account is held like any other, and yet counts at once against a debt, and for a permit.
func (r *reckoning) countPayments(payments []Payment, refunded map[protocol.Hash]Cents) {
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
		if r.ridden[payment.ID] {
			continue
		}
		kept := max(0, payment.Amount-refunded[payment.ID])
		isForAccount := !wasRefused && payment.Order.Number() == AccountNumber(r.rider)
		if isForAccount {
			r.choose(kept, payment.Height)
		}
		switch {
		case !r.horizon.hasAll(from, through) && (wasRefused || !slices.ContainsFunc(r.Unpaid, payment.Repays)):
			r.Held += r.tariff.AtStake(payment.Amount) - (payment.Amount - kept) // what has been refunded would then be a gift
			if r.horizon.IsInGap(from, through) {
				r.HeldForGood += r.tariff.AtStake(payment.Amount) - (payment.Amount - kept)
			}
			if !isForAccount {
				r.doubted += kept
				r.inDoubt = append(r.inDoubt, Payment{Amount: kept, Height: payment.Height})
			}
			if wasRefused && r.horizon.IsInGap(from, through) && kept == payment.Amount {
				r.inGaps = append(r.inGaps, Sale{ticket, payment.Height})
			}
		case !wasRefused:
			r.untapped.add(kept, r.isSinceAsked(payment.Height))
		case r.horizon.MayLackNews(ticket):
			r.Held += kept
			r.doubted += kept
		case kept == payment.Amount:
			r.doubted += kept // it is set against a debt whole, or not at all
			r.KeptOut = append(r.KeptOut, Sale{ticket, payment.Height})
		}
	}
}

// countPayouts passes over whatever else the agency pays her, such as wages. A refund makes no debt:
// it is a gift if it is of a ride that she took or of a repayment, and so is whatever exceeds its sale.
func (r *reckoning) countPayouts(facts *Facts, payments []Payment) (refunded map[protocol.Hash]Cents) {
	refunded = map[protocol.Hash]Cents{}
	for _, payout := range distinct(facts.Payouts, func(p Payout) protocol.Hash { return p.ID }) {
		if isReturn(facts.Rider, payout.Order) {
			r.Returned += payout.Amount
			r.Returns = append(r.Returns, Returned{Payout: payout})
		} else if sale := slices.IndexFunc(payments, payout.Refunds); sale >= 0 {
			r.Returned += payout.Amount
			paid := payments[sale]
			due := max(0, paid.Amount-refunded[paid.ID])
			if r.ridden[paid.ID] || !r.wasShown(paid.ID) && slices.ContainsFunc(r.Unpaid, paid.Repays) {
				due = 0
			}
			r.Adjusted += max(0, payout.Amount-due)
			r.Returns = append(r.Returns, Returned{payout, max(0, payout.Amount-due)})
			refunded[paid.ID] += payout.Amount
		}
	}
	slices.SortFunc(r.Returns, func(a, b Returned) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.ID[:], b.ID[:]))
	})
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
	lacking := r.doubted - r.returnedOfDoubted() - r.Spare()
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

// returnedOfDoubted is how much of the payments in doubt may have gone back as change, before a restore took their taps from the log.
func (r *reckoning) returnedOfDoubted() (returned Cents) {
	left := slices.SortedFunc(slices.Values(r.inDoubt), func(a, b Payment) int { return cmp.Compare(a.Height, b.Height) })
	var earlier Cents
	for _, payout := range r.Returns {
		for ; len(left) > 0 && left[0].Height < payout.Height; left = left[1:] {
			earlier += left[0].Amount
		}
		if isReturn(r.rider, payout.Order) {
			returned = min(earlier, returned+payout.Amount)
		}
	}
	return returned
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
		cmp.Compare(a.Role, b.Role), cmp.Compare(a.Place, b.Place), cmp.Compare(a.Companions, b.Companions),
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
