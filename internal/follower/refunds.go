package follower

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// namedSale returns the ID of the sale that a refund names, and how many records it read. The ID is
// empty unless the Core keeps an earlier payment of that order, from the refund's payee to its sender.
func (c *Core) namedSale(refund *history.Record) (id string, tried int, err error) {
	payer, open := c.posted.Find(&refund.To)
	if !open || refund.Sale.IsPlain() {
		return "", 0, nil
	}
	tries, err := c.triesOf(&payer, refund.Sale)
	if err != nil {
		return "", 0, fmt.Errorf("looking for the sale that %v refunds: %w", refund.ID, err)
	}
	for i := range tries.Records {
		sale := &tries.Records[i]
		isEarlier := refund.Step != history.Executed || sale.Position < refund.Position
		if sale.IsPayment() && sale.Nonce.Order() == refund.Sale && sale.To == refund.From && isEarlier {
			id = sale.ID.String()
		}
	}
	return id, tries.Read, nil
}

// describeWithSale is describe, with the sale that a refund is for.
func (c *Core) describeWithSale(r *history.Record) *kestrelv1.Receipt {
	receipt := describe(&c.genesis.Params, r, c.tip.Height)
	switch {
	case r.Refund:
		sale, _, _ := c.namedSale(r) // it is a refund all the same
		receipt.RefundOf = &sale
	case r.MayRefund:
		if sale, _, err := c.findSale(r); sale != "" || err != nil {
			receipt.RefundOf = &sale
		}
	}
	return receipt
}
