package ledger

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Fate is what the final chain has made of a ticket.
type Fate uint8

const (
	Pending Fate = iota // it may yet be paid
	Paid                // from her own balance
	Failed              // it never will be
	Untold              // the blocks that could say whether it was paid or repaid are gone. It counts as pending
)

// Fates returns a function that says what has become of any of her tickets.
func (f *Facts) Fates(horizon *Horizon) func(Ticket) Fate {
	isPaid := make(map[protocol.Hash]bool, len(f.Payments))
	isClosed := make(map[protocol.Order]bool, len(f.Payments))
	for _, payment := range f.Payments {
		isPaid[payment.ID] = !payment.Covered
		isClosed[payment.Order] = true
	}
	return func(ticket Ticket) Fate {
		switch {
		case isPaid[ticket.ID]:
			return Paid
		case horizon.MayLackNews(ticket) && !slices.ContainsFunc(f.Payments, func(p Payment) bool { return p.Repays(ticket) }):
			return Untold
		case isClosed[ticket.Order], ticket.Expiry < horizon.Clock, slices.Contains(f.Failed, ticket.ID):
			return Failed
		}
		return Pending
	}
}
