package follower

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Before version 5 a refund was a payment like any other, whose order came from its sale's ID. This
// file recognises those, so that the books of older blocks stay as they were.

func (c *Core) guessesRefunds(block protocol.Height) bool { return block < c.posted.Version5From() }

// likeness is how a payment looks like a refund.
type likeness struct {
	mayRefund    bool // see [amends.MayRefund]
	mayBeLate    bool // it could refund a sale that is much older than its order
	isLowestOpen bool // it has the order that a wallet takes once a sale's first is closed
}

// countedOrders is how far above a used order a wallet may have counted. A refund's lies so near 1 time in 250,000.
const countedOrders = 1024

// liken judges a payment by its sender's window, which its run is about to change. No gate admits a refund.
func (c *Core) liken(op *protocol.Op, block protocol.Height) (like likeness) {
	order := op.Nonce.Order()
	isClosed := func(order protocol.Order) bool { return !c.posted.Unused(op.From, order.Try(protocol.Tries-1)) }
	followsUsed := func() bool { return isClosed(order - protocol.Tries) }
	if op.Kind != protocol.KindPay || op.Attempt != 0 || !op.Nonce.IsTry() {
		return like
	}
	like.mayRefund = amends.MayRefund(&protocol.Request{Nonce: op.Nonce, Expiry: op.Expiry}, block, followsUsed)
	if isJustDrawn := op.Expiry == order.Height()+protocol.DefaultLifetime; isJustDrawn || followsUsed() {
		return like
	}
	payees := c.posted.Nonces(op.To)
	like.mayBeLate = payees.Next > 0 || len(payees.Gaps) > 0 // or else he has never bought anything
	if like.mayRefund && isClosed(protocol.NewOrder(order.Height().Minus(1), order.Number())) {
		from := openFrom(c.posted.Nonces(op.From).Orders(), order)
		isAtOpening := from.Number() == 0 // of the account, before which it had no sale
		like.isLowestOpen = !isAtOpening && order-from > countedOrders*protocol.Tries
	}
	return like
}

// openFrom returns where the open orders begin that lead up to an order.
func openFrom(window protocol.Orders, order protocol.Order) protocol.Order {
	for _, gap := range window.Gaps {
		if gap.To >= order.Try(0) {
			return gap.From.Order()
		}
	}
	return window.Next.Order()
}

// mayHaveSale reports whether an earlier block has the sale that a payment refunds, or is likely to and is missing.
func (c *Core) mayHaveSale(r protocol.Request, like likeness) bool {
	sale, _, err := c.findSale(&history.Record{From: r.From, To: r.To, Amount: r.Amount, Nonce: r.Nonce, Position: math.MaxUint64, HadSale: like.isLowestOpen})
	return sale != "" || err != nil
}

// findSale returns the ID of the sale that a payment refunds, if any, and how many records it read.
// It fails if there may be one in a block that the Core lacks.
func (c *Core) findSale(r *history.Record) (id string, tried int, err error) {
	order := r.Nonce.Order()
	least, greatest := amends.IDs(order)
	twins := map[protocol.Height][]string{}
	err = c.history.EachBetween(&least, &greatest, func(sale *history.Record) bool {
		isReversed := sale.IsPayment() && sale.From == r.To && sale.To == r.From && sale.Amount == r.Amount
		if isReversed && sale.Position < r.Position && amends.Number(sale.ID) == order.Number() {
			twins[sale.Height] = append(twins[sale.Height], sale.ID.String())
		}
		tried++
		return tried < maxSalesTried
	})
	switch {
	case err != nil:
		return "", tried, fmt.Errorf("looking for the sale that %v refunds: %w", r.ID, err)
	case len(twins) == 0 && r.HadSale:
		return "", tried, c.needAfter(0)
	case len(twins) == 0 && r.MayRefund:
		return "", tried, c.needAfter(order.Height().Minus(amends.MaxRefundLead))
	case len(twins) == 0:
		return "", tried, nil
	}
	blocks := slices.Sorted(maps.Keys(twins))
	above, _ := slices.BinarySearch(blocks, order.Height()+1)
	block := blocks[max(above-1, 0)]
	ids := slices.Compact(slices.Sorted(slices.Values(twins[block])))
	twin, _ := amends.WhichTwin(order, block, len(ids))
	return ids[twin], tried, nil
}
