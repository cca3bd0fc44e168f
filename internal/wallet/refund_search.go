package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// refundSearch looks for an earlier refund of a sale.
type refundSearch struct {
	*Refund
	sale amends.Sale

	own      *fate.Payment // a base node shows that this is it
	unproved *fate.Payment // a follower says so
	doubtful *fate.Payment // this may be it, or may be a stranger's payment, a twin's refund or a follower's invention
	silence  error         // why the followers cannot say that there is none

	// offered are the sale's orders that may once have been the lowest open one, and so have been shown to her.
	offered []protocol.Order
}

// isEmpty reports whether the followers have answered, and shown nothing like a refund.
func (s *refundSearch) isEmpty() bool {
	return cmp.Or(s.own, s.unproved, s.doubtful) == nil && s.silence == nil
}

func (s *refundSearch) isTied(p *fate.Payment) bool {
	return p.To == s.Sale.From && p.Amount == s.Sale.Amount && p.Order.Number() == amends.Number(s.Sale.ID)
}

// weigh takes in a payment, and reports whether the search must go on.
func (s *refundSearch) weigh(p fate.Payment) bool {
	if p.From == s.Sale.To && !p.Order.IsPlain() { // her account forgets orders up to one that it has used
		s.offered = append(s.offered, amends.LowestOpen(s.sale.ID, s.sale.RefundOrder().Height(), protocol.Orders{Next: p.Order.Next().Try(0)}))
	}
	isOwn, isTwins := s.sale.Claims(*p.Order)
	mayBeOffices := p.From != p.To && p.Height > s.sale.Expiry
	switch {
	case !s.isTied(&p), p.From == s.Sale.To && isTwins, p.From != s.Sale.To && !mayBeOffices:
	case !isOwn, p.From != s.Sale.To && p.From != s.Office:
		s.doubtful = &p
	case p.Proved:
		s.own = cmp.Or(s.own, &p)
	default:
		s.unproved = &p
	}
	return s.own == nil
}

func (s *refundSearch) askFollowers(ctx context.Context) {
	search := amends.Search(s.Sale.ID, s.Sale.From, s.Sale.Amount, s.Sale.BatchHeight)
	search.Accept = func(p fate.Payment) bool { return s.isTied(&p) && (p.From == s.Sale.To || p.Height > s.sale.Expiry) }
	s.asker().Search(ctx, search).Switch(
		func(paid fate.Paid) {
			for _, payment := range paid.All {
				s.weigh(payment)
			}
		},
		func(fate.Unpaid) {},
		func(why error) { s.silence = why },
	)
}

// wentElsewhere reports whether base nodes show that each of the sale's orders, below an open one, paid for something else.
func (s *refundSearch) wentElsewhere(ctx context.Context, open protocol.Order) bool {
	for order := s.sale.RefundOrder(); order < open; order = protocol.NewOrder(order.Height()+1, order.Number()) {
		s.offered = append(s.offered, order)
		isOther := fate.Match(s.asker().Order(ctx, fate.Order{Payer: s.Sale.To, Order: order, Payee: s.Sale.From}),
			func(paid fate.Paid) bool { return paid.Proved && !s.isTied(&paid.Payment) },
			func(fate.Unpaid) bool { return false },
			func(error) bool { return false },
		)
		if !isOther {
			return false
		}
	}
	return true
}

// audit reports whether base nodes have shown all the payments to the sale's payer, from the sale up to a block.
func (s *refundSearch) audit(ctx context.Context, height protocol.Height) bool {
	ctx, cancel := halfOfTime(ctx)
	defer cancel()
	through, err := s.asker().Audit(ctx, fate.Audit{Payee: s.Sale.From, Since: s.sale.Block, Most: maxRunsAudited, Visit: s.weigh})
	return err == nil && through >= height
}

// checkBaseMoney fails unless a base node shows that none of the orders that were offered, below an open one, has paid the sale's payer.
func (s *refundSearch) checkBaseMoney(ctx context.Context, open protocol.Order) error {
	var orders []fate.Order
	for _, order := range slices.Compact(slices.Sorted(slices.Values(append(s.offered, s.sale.RefundOrder())))) {
		if order < open {
			orders = append(orders, fate.Order{Payer: s.Sale.To, Order: order, OnBase: true, Payee: s.Sale.From})
		}
	}
	if orders == nil {
		return nil
	}
	for i, hold := range s.CheckLayer(ctx, FromAll, orders...) {
		if hold.Err != nil && (hold.Payment == nil || hold.Payment.To == s.Sale.From) {
			return fmt.Errorf("nothing was sent, since %v refunds the sale too: %w", orders[i].Order, hold.Err)
		}
	}
	return nil
}
