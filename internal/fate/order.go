package fate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// historyPageSize is the most that a follower gives at once.
const historyPageSize = 1000

// ErrClosedOnBase is why nobody can tell what became of an order in base money: no node finds a transfer by its order.
var ErrClosedOnBase = protocol.OutcomeUnknown.With("the order is closed on the base chain, perhaps by its payment")

// Order asks whether a key has been charged for an order on one layer, by a request of any kind and to anybody.
type Order struct {
	Payer  protocol.Key
	Order  protocol.Order
	OnBase bool
	Payee  protocol.Key // whom it was meant for, which makes the search quick if he was paid
}

// Order answers an [Order].
func (a Asker) Order(ctx context.Context, order Order) Answer {
	tip, err := a.tip(ctx)
	q := &inquiry{possible: Blocks{Earliest(order.Order.Try(0)), tip.Height}}
	since := q.possible.From
	switch {
	case a.Base == nil:
	case err != nil:
		q.add(silence("the base chain", err))
	case order.OnBase:
		ctx, cancel := briefly(ctx)
		defer cancel()
		switch isClosed, _, err := a.Base.OrderClosed(ctx, order.Payer, order.Order); {
		case err != nil:
			q.add(silence("the base chain", err))
		case isClosed:
			return Answer{why: ErrClosedOnBase}
		default:
			q.add(Evidence{OfBase: true, None: &Blocks{0, tip.Height}})
		}
	default:
		shown := a.window(ctx, order.Payer).evidence(order.Order.Try(protocol.Tries-1), false)
		if shown.None != nil && shown.None.From == 0 {
			since = max(since, shown.None.Through+1)
		}
		q.add(shown)
	}
	if !order.OnBase {
		a.canvass(ctx, []*inquiry{q}, func(ctx context.Context, follower Follower) []Evidence {
			return []Evidence{a.askOrder(ctx, follower, order, since)}
		})
	}
	return q.answer()
}

// askOrder tries a follower's index, which has only the payments of tries, and then the payer's history.
// Either first call makes a follower that trails catch up.
func (a Asker) askOrder(ctx context.Context, follower Follower, order Order, since protocol.Height) Evidence {
	if order.Order.IsPlain() {
		if _, err := askKept(ctx, follower); err != nil {
			return silence("a follower", err)
		}
		return a.askHistory(ctx, follower, order, since)
	}
	indexed := a.askPayments(ctx, follower, Search{Payee: order.Payee, Order: order.Order, Since: since, Accept: order.isPaidBy})
	if indexed.None == nil {
		return indexed
	}
	return a.askHistory(ctx, follower, order, since)
}

func (o Order) isPaidBy(p Payment) bool { return p.Order != nil && o.mayBePaidBy(p) }

// mayBePaidBy allows for a follower's receipt, which has no plain nonce.
func (o Order) mayBePaidBy(p Payment) bool {
	if p.From != o.Payer || p.Kind != protocol.KindPay && p.Kind != protocol.KindBurn {
		return false
	}
	return p.Order == nil && o.Order.IsPlain() || p.Order != nil && *p.Order == o.Order
}

// askHistory reads the payer's history back to a block, however long it is.
func (a Asker) askHistory(ctx context.Context, follower Follower, order Order, since protocol.Height) Evidence {
	var tip uint64
	var doubt error
	conclude := func(pruned uint64) Evidence {
		if doubt != nil {
			return Evidence{Err: doubt}
		}
		e := denial(pruned, tip)
		e.None.From = max(e.None.From, since)
		return e
	}
	below := protocol.Position(protocol.Never)
	for cursor := ""; ; {
		asking, cancel := briefly(ctx)
		page, err := follower.History(asking, order.Payer, cursor, historyPageSize)
		cancel()
		if errors.Is(err, protocol.Pruned) || errors.Is(err, protocol.UnknownAccount) {
			kept, keptErr := askKept(ctx, follower)
			switch {
			case keptErr != nil:
			case errors.Is(err, protocol.UnknownAccount):
				return denial(0, kept.Height)
			case kept.PrunedHeight > 0 && cursor != "":
				return conclude(kept.PrunedHeight)
			}
		}
		if err != nil {
			return silence("a follower", err)
		}
		if cursor == "" {
			tip = page.Height
		}
		recent := slices.DeleteFunc(slices.Clone(page.Receipts), func(r *kestrelv1.Receipt) bool { return protocol.Height(r.GetBatchHeight()) < since })
		found := a.checkFound(ctx, paymentsIn(recent, order.mayBePaidBy), func(p Payment) bool { return order.Order.IsPlain() || order.isPaidBy(p) })
		if found.Contradicted {
			return found
		}
		for _, payment := range found.Payments {
			if order.isPaidBy(payment) {
				return Evidence{Payments: []Payment{payment}}
			}
			if payment.Order == nil {
				doubt = fmt.Errorf("no base node shows the order of %v, which takes %d blocks", payment.ID, protocol.MaxReorgDepth)
			}
		}
		if page.Cursor == "" || len(recent) < len(page.Receipts) {
			return conclude(0)
		}
		if len(recent) > 0 && protocol.Position(recent[len(recent)-1].GetPosition()) < below {
			below = protocol.Position(recent[len(recent)-1].GetPosition())
		} else if cursor != "" {
			return silence("a follower", protocol.Malformed.With("its history does not go on"))
		}
		cursor = page.Cursor
	}
}
