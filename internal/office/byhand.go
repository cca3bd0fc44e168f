package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A payee may pay a refund's order by a withdrawal, a transfer or a deposit. No follower's index has those.

// isRefundedBy reports whether a payment of any kind is the payee's refund of a fare.
func (t *task) isRefundedBy(p *fate.Payment) bool {
	hasNumber := p.Order != nil && !p.Order.IsPlain() && p.Order.Number() == amends.Number(t.id)
	return hasNumber && p.From == t.payment.To && p.To == t.payment.From && p.Amount == t.payment.Amount
}

// withdrawals reads the burn log at most once for some fares. That is far shorter than their payee's history.
type withdrawals struct {
	since  protocol.Height
	to     map[protocol.Key][]protocol.Hash // by rider
	isRead bool
}

func withdrawalsFor(tasks []task) *withdrawals {
	w := &withdrawals{since: protocol.Never, to: map[protocol.Key][]protocol.Hash{}}
	for i := range tasks {
		w.since = min(w.since, max(tasks[i].payment.FirstTap(), tasks[i].searched))
		w.to[tasks[i].payment.From] = nil
	}
	return w
}

func (o *Office) readWithdrawals(ctx context.Context, w *withdrawals) error {
	if w.isRead {
		return nil
	}
	header, err := o.readHeader(ctx, w.since)
	if err != nil && !errors.Is(err, protocol.Pruned) { // the log itself is never pruned, and is then read from its start
		return err
	}
	for next := header.Settled.Burns; !w.isRead; {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		burns, err := o.config.Base.BurnLog(asking, next, 0)
		cancel()
		if err != nil {
			return fmt.Errorf("reading the burns from %d: %w", next, err)
		}
		for _, burn := range burns {
			if ids, isRider := w.to[burn.Recipient]; isRider && !burn.Exit {
				w.to[burn.Recipient] = append(ids, burn.Request)
			}
		}
		next += protocol.BurnIndex(len(burns))
		w.isRead = len(burns) == 0
	}
	return nil
}

// findWithdrawal returns the payee's withdrawal that has refunded a fare, if any.
func (o *Office) findWithdrawal(ctx context.Context, t *task, burns *withdrawals, now moment) (found *fate.Payment, err error) {
	if err := o.readWithdrawals(ctx, burns); err != nil {
		return nil, err
	}
	for ids := range slices.Chunk(burns.to[t.payment.From], reviewBatch) {
		keys := make([]fareKey, len(ids))
		for i, id := range ids {
			keys[i] = fareKey{t.period, id}
		}
		answers, failure := o.lookUp(ctx, keys, now)
		if failure != nil {
			return nil, failure
		}
		for _, answer := range answers {
			answer.Switch(
				func(paid fate.Paid) {
					if t.isRefundedBy(&paid.Payment) {
						found = &paid.Payment
					}
				},
				func(fate.Unpaid) {}, // it is older than the fare
				func(why error) { err = fmt.Errorf("%w: %w", errPruned, why) },
			)
		}
		if found != nil {
			return found, nil
		}
	}
	return nil, err
}

// findBaseMoney returns the payee's transfer or deposit that has refunded a fare, if any. While
// an order is closed, and the blocks have yet to show why, it returns a payment that is not final.
func (o *Office) findBaseMoney(ctx context.Context, t *task, window protocol.Orders, now moment) (*fate.Payment, error) {
	orders, err := o.refundOrders(ctx, t, window, now)
	if err != nil {
		return nil, err
	}
	for _, order := range orders {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		isClosed, forGood, err := o.config.Base.OrderClosed(asking, t.payment.To, order)
		cancel()
		switch {
		case err != nil:
			return nil, fmt.Errorf("asking whether base money has paid %v: %w", order, err)
		case !isClosed:
			continue
		case !forGood:
			return &fate.Payment{}, nil
		}
		switch closing, isKnown := o.closings.ask(baseOrder{t.payment.To, order}, now.height); {
		case !isKnown:
			return &fate.Payment{}, nil
		case closing.isPruned:
			return nil, fmt.Errorf("%w: %v", errUnexplained, order)
		case t.isRefundedBy(&closing.Payment):
			closing.Final = closing.Height+protocol.FinalityDepth <= now.height
			return &closing.Payment, nil
		}
	}
	return nil, nil
}

// refundOrders returns the orders that the payee's wallet shows for a fare's refund.
func (o *Office) refundOrders(ctx context.Context, t *task, window protocol.Orders, now moment) (orders []protocol.Order, err error) {
	if t.block == 0 { // books of format 1 lack it
		answers, err := o.lookUp(ctx, []fareKey{t.fareKey}, now)
		if err != nil {
			return nil, err
		}
		answers[0].Switch(func(paid fate.Paid) { t.block = paid.Height }, func(fate.Unpaid) {}, func(error) {})
	}
	first := cmp.Or(t.block, t.firstCharge())
	for height := first; height <= cmp.Or(t.block, t.expiry+protocol.OrderLead); height++ {
		orders = append(orders, protocol.NewOrder(height, amends.Number(t.id)))
	}
	return slices.Compact(append(orders, amends.LowestOpen(t.id, first, window))), nil
}

// baseOrder is an order of a key's account on the base chain.
type baseOrder struct {
	payer protocol.Key
	order protocol.Order
}

// closing is what has closed an order for good. Its Payment is zero if the account has only forgotten it.
type closing struct {
	fate.Payment
	isPruned bool
	askAgain protocol.Height // if it is pruned, since a node or an archive may come back
}

// closings holds the questions for explainClosings, and its answers. Either is asked again if it is lost.
type closings struct {
	mu      sync.Mutex
	waiting map[baseOrder]bool
	known   map[baseOrder]closing
}

func (c *closings) ask(order baseOrder, height protocol.Height) (answer closing, isKnown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answer, isKnown = c.known[order]
	isDue := !isKnown || answer.isPruned && height >= answer.askAgain
	if isDue && len(c.waiting) < maxSought {
		c.waiting[order] = true
	}
	return answer, isKnown
}

// next returns the waiting orders of one payer, oldest first.
func (c *closings) next() []baseOrder {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := slices.SortedFunc(maps.Keys(c.waiting), func(a, b baseOrder) int { return cmp.Compare(a.order, b.order) })
	return slices.DeleteFunc(slices.Clone(all), func(order baseOrder) bool { return order.payer != all[0].payer })
}

func (c *closings) note(order baseOrder, answer closing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.known) >= 2*maxSought {
		clear(c.known)
	}
	c.known[order] = answer
	delete(c.waiting, order)
}

// explainClosings reads the base chain's blocks, since no node finds a transfer by its order. That can take long, so it is a duty of its own.
func (o *Office) explainClosings(ctx context.Context) error {
	for orders := o.closings.next(); len(orders) > 0 && o.config.Blocks != nil; orders = o.closings.next() {
		oldest := orders[0]
		paid := map[baseOrder]fate.Payment{}
		err := o.config.Blocks.VisitBaseMoney(ctx, oldest.payer, fate.Earliest(oldest.order.Try(0)), func(p fate.Payment) bool {
			if order := (baseOrder{p.From, *p.Order}); slices.Contains(orders, order) {
				paid[order] = p
			}
			return len(paid) < len(orders)
		})
		if errors.Is(err, fate.ErrNotKept) || errors.Is(err, protocol.Pruned) {
			o.closings.note(oldest, closing{isPruned: true, askAgain: o.Height() + seldom})
			continue
		} else if err != nil {
			return fmt.Errorf("looking for what has closed %v: %w", oldest.order, err)
		}
		for _, order := range orders {
			o.closings.note(order, closing{Payment: paid[order]})
		}
	}
	return nil
}
