package fate

import (
	"context"
	"errors"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Search asks whether anybody has made a payment of an order to a payee, on the rollup.
type Search struct {
	Payee     protocol.Key
	Order     protocol.Order     // which is not plain
	AnyHeight bool               // go by the order's number alone
	Since     protocol.Height    // the caller knows that no earlier block has one
	Accept    func(Payment) bool // which payments count; nil for all. It is called from several goroutines
}

func (s *Search) wants(p Payment) bool {
	if p.Kind != protocol.KindPay || p.To != s.Payee || p.Order == nil {
		return false
	}
	isOfOrder := *p.Order == s.Order || s.AnyHeight && p.Order.Number() == s.Order.Number()
	return isOfOrder && (s.Accept == nil || s.Accept(p))
}

// Search answers a [Search]. Where followers have pruned, [Paid.All] may lack the oldest payments.
func (a Asker) Search(ctx context.Context, search Search) Answer {
	if !search.AnyHeight {
		search.Since = max(search.Since, Earliest(search.Order.Try(0)))
	}
	q := &inquiry{possible: Blocks{From: search.Since}}
	a.canvass(ctx, []*inquiry{q}, func(ctx context.Context, follower Follower) []Evidence {
		return []Evidence{a.askPayments(ctx, follower, search)}
	})
	return q.answer()
}

// askPayments searches as many of the blocks as a follower keeps.
func (a Asker) askPayments(ctx context.Context, follower Follower, search Search) Evidence {
	find := func(from protocol.Height) (*kestrelv1.FindPaymentsResponse, error) {
		ctx, cancel := briefly(ctx)
		defer cancel()
		return follower.FindPayments(ctx, client.PaymentSearch{Payee: search.Payee, Order: search.Order, AnyHeight: search.AnyHeight, FromHeight: from})
	}
	var pruned uint64
	found, err := find(search.Since)
	for errors.Is(err, protocol.Pruned) { // it may prune more meanwhile
		kept, keptErr := askKept(ctx, follower)
		if keptErr != nil || kept.PrunedHeight <= pruned {
			break
		}
		pruned = kept.PrunedHeight
		found, err = find(max(search.Since, protocol.Height(pruned)+1))
	}
	if err != nil {
		return silence("a follower", err)
	}
	if payments := paymentsIn(found.Receipts, search.wants); len(payments) > 0 {
		return Evidence{Payments: payments}
	}
	return denial(pruned, found.Height)
}

// askKept learns a follower's tip, and up to where it has pruned. It tells both when it denies a request, and first catches up.
func askKept(ctx context.Context, follower Follower) (*kestrelv1.GetStatusResponse, error) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	return follower.Status(ctx, protocol.Hash{})
}
