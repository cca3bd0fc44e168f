// Package amends ties a refund, or the repayment of a debt, to the payment that it is for. The tie is
// on the chain: its order's number is the beginning of that payment's ID, and its amount is the same.
package amends

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// idsPerNumber counts the values of an ID's first 8 bytes that give one number.
const idsPerNumber = 1 << 64 / protocol.OrderNumbers

// Number returns the number of every order that makes amends for a payment.
func Number(id protocol.Hash) uint32 { return uint32(binary.BigEndian.Uint64(id[:]) / idsPerNumber) }

// IDs reverses Number: the payment that an order may be for has an ID between these, as far as 8 bytes go.
func IDs(order protocol.Order) (least, greatest protocol.Hash) {
	binary.BigEndian.PutUint64(least[:], uint64(order.Number())*idsPerNumber)
	binary.BigEndian.PutUint64(greatest[:], uint64(order.Number()+1)*idsPerNumber-1)
	return least, greatest
}

// LowestOpen returns the lowest order for a payment's amends, from a height on, that is open in a window. If that
// window is beyond the reach of a reorg, then all who ask get the same until it is closed for good.
func LowestOpen(id protocol.Hash, from protocol.Height, window protocol.Orders) (order protocol.Order) {
	for _, gap := range append(slices.Clip(window.Gaps), protocol.Gap{From: window.Next, To: math.MaxUint64}) {
		lowest := gap.From.Order()
		order = protocol.NewOrder(max(from, lowest.Height()), Number(id))
		if order < lowest {
			order = protocol.NewOrder(order.Height()+1, Number(id))
		}
		if protocol.Nonce(order) < gap.To {
			break
		}
	}
	return order
}
