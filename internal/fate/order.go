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

// ErrClosed is why nobody can tell what became of an order that a base node shows as closed. No node finds a transfer by its order.
var ErrClosed = protocol.OutcomeUnknown.With("the order is closed, and no node that answered shows whether by its payment")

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
	isClosed := false
	switch {
	case a.Base == nil:
	case err != nil:
		q.add(silence("the base chain", err))
	case order.OnBase:
		asking, cancel := briefly(ctx)
		defer cancel()
		isClosed, _, err = a.Base.OrderClosed(asking, order.Payer, order.Order)
		if err != nil {
			q.add(silence("the base chain", err))
		} else if !isClosed {
			q.add(Evidence{OfBase: true, None: &Blocks{0, tip.Height}})
		}
	default:
		shown := a.window(ctx, order.Payer).evidence(order.Order.Try(protocol.Tries-1), false)
		isClosed = shown.None != nil && shown.None.From > 0
		if shown.None != nil && !isClosed {
			since = max(since, shown.None.Through+1)
			if a.isIdleSince(ctx, shown.None.Through, &tip) {
				shown.None.Through = max(shown.None.Through, tip.Height)
			}
		}
		q.add(shown)
	}
	if !order.OnBase || isClosed {
		a.canvass(ctx, []*inquiry{q}, func(ctx context.Context, follower Follower) []Evidence {
			shown := a.askOrder(ctx, follower, order, since)
			if order.OnBase { // a follower has the deposits that are credited, and no transfers
				shown.None = nil
			}
			return []Evidence{shown}
		})
	}
	answer := q.answer()
	if isClosed && answer.why != nil {
		answer.why = ErrClosed
	}
	return answer
}

// isIdleSince reports whether a base node shows that no batch has been posted after a block.
func (a Asker) isIdleSince(ctx context.Context, height protocol.Height, tip *protocol.Header) bool {
	ctx, cancel := briefly(ctx)
	defer cancel()
	header, err := a.Base.Header(ctx, height)
	return err == nil && header.Inbox == tip.Inbox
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
	if p.From != o.Payer || p.Kind == protocol.KindExit || (p.Kind == protocol.KindDeposit) != o.OnBase {
		return false
	}
	return p.Order == nil && o.Order.IsPlain() || p.Order != nil && *p.Order == o.Order
}

// askHistory reads the payer's history back to a block, however long it is.
func (a Asker) askHistory(ctx context.Context, follower Follower, order Order, since protocol.Height) Evidence {
	holder := order.Payer
	if order.OnBase { // a deposit is only in the history of the account that it credits
		holder = order.Payee
	}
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
		page, err := follower.History(asking, holder, cursor, historyPageSize)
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
