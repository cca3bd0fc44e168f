// Package amends ties a refund, or the repayment of a debt, to the payment that it is for. The tie is
// on the chain: its order's number is the beginning of that payment's ID, and its amount is the same.
package amends

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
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

// Search returns the question whether anyone has made amends to a key for a payment of some amount, from a block on.
func Search(id protocol.Hash, to protocol.Key, amount protocol.Amount, since protocol.Height) fate.Search {
	isOfAmount := func(p fate.Payment) bool { return p.Amount == amount }
	return fate.Search{Payee: to, Order: protocol.NewOrder(0, Number(id)), AnyHeight: true, Since: since, Accept: isOfAmount}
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

// HasClosed reports whether a window has closed any order for a payment's amends, from a height on.
func HasClosed(id protocol.Hash, from protocol.Height, window protocol.Orders) bool {
	order := protocol.NewOrder(from, Number(id))
	for _, gap := range window.Gaps {
		if last := order.Try(protocol.Tries - 1); gap.From <= last && last < gap.To {
			order = LowestOpen(id, from, protocol.Orders{Next: gap.To})
		}
	}
	return order.Try(protocol.Tries-1) < window.Next
}
