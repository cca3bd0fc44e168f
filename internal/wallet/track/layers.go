package track

import (
	"context"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/protocol"
)

// CheckOtherLayer returns an error for each purchase whose order is not shown to be unpaid on the other layer. Earlier releases
// gave an order one name on both, and let any device pay it on either, so it is for the orders that those can have drawn (journal/decisions/702).
func (t Tracker) CheckOtherLayer(ctx context.Context, records []*outbox.Record) []error {
	errs := make([]error, len(records))
	var onRollup []*sighting
	var onBase []int
	var questions []client.OrderQuestion
	places := map[*sighting]int{}
	for i, r := range records {
		switch {
		case r.Order.IsPlain(), r.State.IsAccepted(), r.State.IsSettled(): // a plain nonce named nothing on the other layer, and these charge nothing more
		case r.Kind.OnRollup():
			errs[i] = errUnshown(r)
			s := &sighting{Record: r}
			onRollup = append(onRollup, s)
			places[s] = i
		default:
			onBase = append(onBase, i)
			questions = append(questions, client.OrderQuestion{Payer: r.Payer, Order: r.Order})
		}
	}
	if t.Base != nil {
		each(ctx, onRollup, func(ctx context.Context, s *sighting) {
			if isClosed, _, err := t.Base.OrderClosed(ctx, s.Payer, s.Order); err == nil && isClosed {
				errs[places[s]] = errMayBePaid(s.Record, "closed on the base chain")
			} else if err == nil {
				errs[places[s]] = nil
			}
		})
	}
	if questions == nil {
		return errs
	}
	for n, answer := range t.Orders.Look(ctx, questions...) {
		switch i := onBase[n]; answer.State {
		case client.OrderOpen, client.OrderForgotten:
		case client.OrderUnknown:
			errs[i] = errUnshown(records[i])
		default:
			errs[i] = errMayBePaid(records[i], answer.State.String()+" on the rollup")
		}
	}
	return errs
}

func errUnshown(r *outbox.Record) error {
	return protocol.OutcomeUnknown.With("nothing was sent: an earlier release may have paid the order %v on the other layer, and nobody who answered shows that it has not. "+
		"Run this again with a base node and a follower", r.Order)
}

func errMayBePaid(r *outbox.Record, how string) error {
	return protocol.OutcomeUnknown.With("nothing was sent: the order %v is %s, so an earlier release may have paid it there. Ask its payee before you pay with another", r.Order, how)
}
