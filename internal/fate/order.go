package fate

import (
	"cmp"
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
	Payee  protocol.Key    // whom it was meant for, which makes the search quick if he was paid
	Since  protocol.Height // the caller knows that no earlier block has paid it
	// Renewals, for a single order that is closed, counts its payee's payment of a later one with its number. A refund or a payout's row takes that in its place.
	Renewals bool
}

func (o Order) isRenewedBy(p Payment) bool {
	return o.Renewals && !o.Order.IsPlain() && p.To == o.Payee && *p.Order > o.Order && p.Order.Number() == o.Order.Number()
}

// Order answers an [Order].
func (a Asker) Order(ctx context.Context, order Order) Answer { return a.Orders(ctx, order)[0] }

// orderInquiry is an inquiry, with what a base node's window shows of its order.
type orderInquiry struct {
	Order
	inquiry
	isClosed, forGood bool
	isOpen            bool // on the rollup
	isPending         bool // a block holds a try that base nodes have yet to run
}

// Orders returns an answer for each of some different orders, which are all of one payer and layer.
func (a Asker) Orders(ctx context.Context, orders ...Order) []Answer {
	tip, err := a.tip(ctx)
	all := make([]*orderInquiry, len(orders))
	inquiries := make([]*inquiry, len(orders))
	for i, order := range orders {
		order.Since = max(order.Since, Earliest(order.Order.Try(0)))
		all[i] = &orderInquiry{Order: order, inquiry: inquiry{possible: Blocks{order.Since, tip.Height}}}
		inquiries[i] = &all[i].inquiry
		if err != nil {
			all[i].add(silence("the base chain", err))
		}
	}
	onBase := orders[0].OnBase
	switch {
	case a.Base == nil, err != nil:
	case onBase:
		a.askBaseWindow(ctx, all, tip.Height)
	default:
		a.askRollupWindow(ctx, all, &tip)
	}
	if !onBase || len(all) == 1 && all[0].isClosed { // each payee's deposits are in a history of their own
		a.canvass(ctx, inquiries, func(ctx context.Context, follower Follower) []Evidence { return a.askOrders(ctx, follower, all) })
	}
	if a.Audits {
		a.auditOrders(ctx, slices.DeleteFunc(slices.Clone(all), func(q *orderInquiry) bool { return !q.isClosed || q.answer().isKnown() }))
		a.askPending(ctx, slices.DeleteFunc(slices.Clone(all), func(q *orderInquiry) bool { return !q.isOpen || q.answer().isKnown() }))
	}
	answers := make([]Answer, len(all))
	for i, q := range all {
		answers[i] = q.answer()
		if (q.isClosed || q.isPending) && !answers[i].isKnown() {
			answers[i].why = ErrClosed
		}
	}
	return answers
}

func (a Asker) askBaseWindow(ctx context.Context, all []*orderInquiry, tip protocol.Height) {
	err := AskEach(ctx, len(all), func(ctx context.Context, i int) (err error) {
		q := all[i]
		q.isClosed, q.forGood, err = a.Base.OrderClosed(ctx, q.Payer, q.Order.Order)
		if err == nil && !q.isClosed {
			q.add(Evidence{OfBase: true, None: &Blocks{0, tip}})
		}
		return err // as it is: silence says whose it is
	})
	if err != nil {
		for _, q := range all {
			q.add(silence("the base chain", err))
		}
	}
}

func (a Asker) askRollupWindow(ctx context.Context, all []*orderInquiry, tip *protocol.Header) {
	window := a.window(ctx, all[0].Payer)
	isIdle := window.err == nil && a.isIdleSince(ctx, window.height, tip)
	for _, q := range all {
		shown := window.evidence(q.Order.Order.Try(protocol.Tries-1), false)
		q.isClosed = shown.None != nil && shown.None.From > 0
		q.forGood = q.isClosed
		if shown.None != nil && !q.isClosed {
			q.isOpen = true
			q.Since = max(q.Since, shown.None.Through+1)
			if isIdle {
				shown.None.Through = max(shown.None.Through, tip.Height)
			}
		}
		q.add(shown)
	}
}

// auditOrders reads from base nodes what has closed some orders.
func (a Asker) auditOrders(ctx context.Context, closed []*orderInquiry) {
	if len(closed) == 0 {
		return
	}
	sought, since := indexOrders(closed)
	through, err := a.Audit(ctx, Audit{Payer: closed[0].Payer, OnBase: closed[0].OnBase, Since: since, Visit: func(payment Payment) bool {
		if i, isSought := sought[*payment.Order]; isSought || closed[0].isRenewedBy(payment) {
			closed[i].add(Evidence{OfBase: true, Payments: []Payment{payment}})
			delete(sought, closed[i].Order.Order)
		}
		return len(sought) > 0
	}})
	for _, i := range sought {
		if err == nil && closed[i].forGood { // or else a reorg may just have taken its payment
			closed[i].add(Evidence{OfBase: true, None: &Blocks{since, through}})
		}
	}
}

// indexOrders returns the place of each order, and the first block that is left to search for any.
func indexOrders(all []*orderInquiry) (places map[protocol.Order]int, since protocol.Height) {
	places = map[protocol.Order]int{}
	since = protocol.Never
	for i, q := range all {
		places[q.Order.Order] = i
		since = min(since, q.Since)
	}
	return places, since
}

// isIdleSince reports whether a base node shows that no batch has been posted after a block.
func (a Asker) isIdleSince(ctx context.Context, height protocol.Height, tip *protocol.Header) bool {
	ctx, cancel := briefly(ctx)
	defer cancel()
	header, err := a.Base.Header(ctx, height)
	return err == nil && header.Inbox == tip.Inbox
}

// askOrders tries a follower's index for a single order, and then a history. The index has only the payments of tries.
// Either first call makes a follower that trails catch up.
func (a Asker) askOrders(ctx context.Context, follower Follower, all []*orderInquiry) []Evidence {
	if order := all[0].Order; len(all) == 1 && !order.Order.IsPlain() {
		indexed := a.askPayments(ctx, follower, Search{Payee: order.Payee, Order: order.Order, AnyHeight: order.Renewals && all[0].isClosed, Since: order.Since, Accept: order.isOfAccount})
		if indexed.None == nil {
			return []Evidence{indexed}
		}
	} else if _, err := askKept(ctx, follower); err != nil {
		return slices.Repeat([]Evidence{silence("a follower", err)}, len(all))
	}
	return a.askHistory(ctx, follower, all)
}

// isOfAccount reports whether a payment used a nonce of the order's payer, on its layer.
func (o Order) isOfAccount(p Payment) bool {
	return p.From == o.Payer && p.Kind != protocol.KindExit && (p.Kind == protocol.KindDeposit) == o.OnBase
}

// askHistory looks for the payments of some orders in one pass over a history.
func (a Asker) askHistory(ctx context.Context, follower Follower, all []*orderInquiry) []Evidence {
	first := all[0].Order
	holder := first.Payer
	if first.OnBase { // a deposit is only in the history of the account that it credits
		holder = first.Payee
	}
	sought, since := indexOrders(all)
	isSought := func(p Payment) bool {
		if p.Order == nil || !first.isOfAccount(p) {
			return false
		}
		_, is := sought[*p.Order]
		return is
	}
	hasPlain := slices.ContainsFunc(all, func(q *orderInquiry) bool { return q.Order.Order.IsPlain() })
	mayBeSought := func(p Payment) bool { // a follower's receipt has no plain nonce
		return isSought(p) || hasPlain && p.Order == nil && first.isOfAccount(p)
	}
	evidence := make([]Evidence, len(all))
	var doubt *Evidence
	rest := readHistory(ctx, follower, holder, since, func(page []*kestrelv1.Receipt) bool {
		found := a.checkFound(ctx, paymentsIn(page, mayBeSought), func(p Payment) bool { return hasPlain || isSought(p) })
		if found.Contradicted {
			doubt = &found
			return false
		}
		for _, payment := range found.Payments {
			if isSought(payment) {
				evidence[sought[*payment.Order]].Payments = []Payment{payment}
				delete(sought, *payment.Order)
			} else if payment.Order == nil {
				doubt = &Evidence{Err: fmt.Errorf("no base node shows the order of %v, which takes %d blocks", payment.ID, protocol.MaxReorgDepth)}
			}
		}
		return len(sought) > 0
	})
	if first.OnBase { // a follower has the deposits that are credited, and no transfers
		rest.None = nil
	}
	for _, i := range sought {
		evidence[i] = *cmp.Or(doubt, &rest)
	}
	return evidence
}

// readHistory visits a key's history back to a block, however long it is. If no visit stops it, it returns a denial of the blocks that it has read.
func readHistory(ctx context.Context, follower Follower, key protocol.Key, since protocol.Height, visit func([]*kestrelv1.Receipt) bool) Evidence {
	var tip uint64
	conclude := func(pruned uint64) Evidence {
		e := denial(pruned, tip)
		e.None.From = max(e.None.From, since)
		return e
	}
	below := protocol.Position(protocol.Never)
	for cursor := ""; ; {
		asking, cancel := briefly(ctx)
		page, err := follower.History(asking, key, cursor, historyPageSize)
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
		if !visit(recent) {
			return Evidence{}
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
