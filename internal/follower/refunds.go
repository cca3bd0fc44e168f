package follower

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mayRefund reports whether the try that was last executed looks like a refund. No gate admits one.
func (c *Core) mayRefund(receipt *rollup.Receipt, block protocol.Height) bool {
	r := &receipt.Request
	followsUsed := func() bool { return c.followsUsed(receipt) }
	return r.Kind == protocol.KindPay && receipt.Failure == "" && receipt.Attempt == 0 && amends.MayRefund(r, block, followsUsed)
}

// isLowestOpen reports whether a try has the order that a wallet takes for a refund once the sale's first is closed. Its sale may then be of any age.
func (c *Core) isLowestOpen(receipt *rollup.Receipt) bool {
	order := receipt.Request.Nonce.Order()
	below := protocol.NewOrder(order.Height().Minus(1), order.Number())
	return below != order && !c.posted.Unused(receipt.Sender, below.Try(protocol.Tries-1)) && !c.followsUsed(receipt)
}

// mayHaveSale reports whether an earlier block has the sale that a payment refunds, or may have.
func (c *Core) mayHaveSale(r protocol.Request) bool {
	sale, _, err := c.findSale(&history.Record{From: r.From, To: r.To, Amount: r.Amount, Nonce: r.Nonce, Position: math.MaxUint64})
	return sale != "" || err != nil || c.syncedFrom != nil
}

func (c *Core) followsUsed(receipt *rollup.Receipt) bool {
	return !c.posted.Unused(receipt.Sender, receipt.Request.Nonce.Order().Try(0)-1)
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

// describeWithSale is describe, with the sale that a refund is for.
func (c *Core) describeWithSale(r *history.Record) *kestrelv1.Receipt {
	receipt := describe(&c.genesis.Params, r, c.tip.Height)
	if r.MayRefund {
		if sale, _, err := c.findSale(r); sale != "" || err != nil {
			receipt.RefundOf = &sale
		}
	}
	return receipt
}
