package amends

import "github.com/kestrel-transit/kestrel/protocol"

const (
	// ordersPerTwin is how many heights' orders are a sale's own, before those of its next twin.
	ordersPerTwin = 4
	// MaxRefundLead is how far above its sale's block a refund's order lies, for the first eight twins.
	MaxRefundLead protocol.Height = 8 * ordersPerTwin
)

// Sale is a final payment, as a base node's receipt has it.
//
// Its payee refunds it with one order, which the chain charges once (journal/decisions/218). Her office
// pays from another key, so the two take turns: see [Turn].
type Sale struct {
	ID     protocol.Hash
	Block  protocol.Height // of its batch
	Expiry protocol.Height
	// Its twins are the other sales of its block that have its parties, amount and [Number]. They are ranked by their IDs.
	Twins, LowerTwins int
}

// RefundOrder returns the order with which the payee's devices refund it, unless something else has closed that.
func (s Sale) RefundOrder() protocol.Order {
	return protocol.NewOrder(s.Block+protocol.Height(s.LowerTwins*ordersPerTwin), Number(s.ID))
}

// WhichTwin says which of so many twins of a block an order refunds, counting from 0, or false if it does not tell.
func WhichTwin(order protocol.Order, block protocol.Height, count int) (int, bool) {
	if count == 1 {
		return 0, true
	}
	if order.Height() < block || order.Height() >= block+protocol.Height(count*ordersPerTwin) {
		return 0, false
	}
	return int(order.Height()-block) / ordersPerTwin, true
}

// Claims reports whether a refund's order is for this sale, and if not, whether it is for one of its twins.
func (s Sale) Claims(order protocol.Order) (isOwn, isTwins bool) {
	twin, tells := WhichTwin(order, s.Block, 1+s.Twins)
	return tells && twin == s.LowerTwins, tells && twin != s.LowerTwins
}

// MayRefund reports whether a payment that runs in a block looks like a refund, whose order is as old as a final sale.
// Its expiry then is too, or else it was paid by hand. An order that a wallet has counted to follows a used one.
func MayRefund(payment *protocol.Request, block protocol.Height, followsUsed func() bool) bool {
	drawn := payment.Nonce.Order().Height()
	signed := payment.Expiry.Minus(protocol.DefaultLifetime)
	if signed <= drawn {
		return signed+protocol.FinalityDepth <= block
	}
	return drawn+MaxRefundLead <= block && !followsUsed()
}

// RefundExpiry returns the expiry of every try of that order. No operator takes one that is further ahead than a lifetime.
func (s Sale) RefundExpiry() protocol.Height { return min(s.Expiry, s.Block+protocol.DefaultLifetime) }
