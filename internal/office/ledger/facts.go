// Package ledger is the agency's one formula:
//
//	credit = her payments to the agency − its returns to her + adjustments − price(tariff, entitlements, her taps)
//
// It has no clock, I/O or state, and ignores repeats and the order of its facts. Being kept out, paying twice and owing are only a
// credit or a debt. What takes care is how much of a credit may go back, since the log may lack taps: journal/decisions/550 argues each rule.
package ledger

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Cents is a sum that may be negative.
type Cents int64

// Tariff prices all of one rider's taps. It is given those that passed, each once, in the order of their times.
//
// It must be pure, and no journey may cost more than the entry charge, which is the amount of the ticket that began it.
type Tariff interface {
	Price(taps []Tap, entitlements []Entitlement) Cents
	// AtStake returns the most that one entry which the log lacks could add to the price.
	AtStake(entryCharge Cents) Cents
}

// Flat is the tariff in which each entry costs its entry charge, and nothing else costs anything.
type Flat struct{}

// Price implements [Tariff].
func (Flat) Price(taps []Tap, _ []Entitlement) (price Cents) {
	for i := range taps {
		if taps[i].Role == Entry {
			price += taps[i].Ticket.Amount
		}
	}
	return price
}

// AtStake implements [Tariff].
func (Flat) AtStake(entryCharge Cents) Cents { return entryCharge }

// Facts is all that is known of one rider.
type Facts struct {
	Rider protocol.Key

	// The log is the truth for these.
	Taps         []Tap
	Entitlements []Entitlement
	Permits      []Permit
	Adjustments  []Adjustment
	Requests     []protocol.Height // at which she asked for all of her credit

	// The final chain is the truth for these.
	Payments []Payment
	Payouts  []Payout
	Failed   []protocol.Hash // tickets that it shows will never be paid, though they have not expired
}

// Ticket is the payment that a ride code carries.
type Ticket struct {
	ID     protocol.Hash
	Order  protocol.Order
	Try    int
	Amount Cents
	Expiry protocol.Height
	Since  protocol.Height // the facts have all that the blocks before this one say of it
}

// Role is what a gate is for.
type Role uint8

// Only an entry sends its ticket.
const (
	Entry Role = iota
	Exit
	Inspection
)

// Tap is what one gate did about one code that she signed.
type Tap struct {
	Ticket Ticket
	Gate   protocol.Key
	Time   time.Time
	Role   Role
	Place  string

	Passed    bool // the barrier was told to open. Anything less is a refusal
	AtRisk    bool // with no verdict of the operator's
	Permitted bool // on a permit, so the ticket was not sent
	Charged   bool // of a refusal: the gate may have had her charged. Any other says nothing about her payment
}

// spendsTicket reports whether the tap is a ride that its ticket is meant to pay for.
func (t *Tap) spendsTicket() bool { return t.Passed && t.Role == Entry && !t.Permitted }

// Entitlement is a pass or a concession, whose product only the tariff understands.
type Entitlement struct {
	Product     string
	From, Until time.Time
}

// Permit is the office's word that she may enter without paying.
type Permit struct {
	Behind Cents // the credit that it was given against
	Expiry protocol.Height
}

// Adjustment is credit that the agency gives, or with a negative amount takes.
type Adjustment struct {
	ID     protocol.Hash
	Amount Cents
	Reason string
}

// Payment is a final payment to the agency that she signed. A deposit is none.
type Payment struct {
	ID      protocol.Hash
	Order   protocol.Order
	Amount  Cents
	Height  protocol.Height
	Covered bool // the operator's float paid it, and she did not
}

// Payout is a final payment from the agency to her. It counts only as a return, or as a refund of one of her payments.
type Payout struct {
	ID       protocol.Hash
	Order    protocol.Order
	Amount   Cents
	RefundOf protocol.Hash // if the chain says so
}

// Horizon says how much the facts can be trusted to be whole. It is the same for all riders, and must be no newer than their facts.
type Horizon struct {
	// Clock is that of a final block up to which the facts have the chain. Whatever expires below it has run there, or never will.
	Clock protocol.Height
	// Sealed is an expiry up to which no gate will open any more, and the log has all that they have opened for, but for the Gaps.
	Sealed protocol.Height
	Gaps   []Gap
	// Unread is the last block that the facts lack, since no follower had it any more, or 0.
	Unread protocol.Height
}

// MayLackNews reports whether a ticket may have been paid, repaid or refunded unseen.
func (h *Horizon) MayLackNews(ticket Ticket) bool { return h.Unread >= max(1, ticket.Since) }

// Gap is the expiries of tickets whose passages may be lost, because the log went back after a gate had deleted them.
type Gap struct{ From, Through protocol.Height }

// hasAll reports whether the log has every passage that a ticket which expires between two heights will ever give.
func (h *Horizon) hasAll(from, through protocol.Height) bool {
	return through <= h.Sealed && !h.IsInGap(from, through)
}

// IsInGap reports whether a passage of a ticket that expires between two heights may be lost for good.
func (h *Horizon) IsInGap(from, through protocol.Height) bool {
	return slices.ContainsFunc(h.Gaps, func(gap Gap) bool { return gap.From <= through && from <= gap.Through })
}
