package protocol

import (
	"math"
	"slices"
	"sort"
)

// MaxOrderHeight is the highest height of an order that can ever run. Leaving out the one above
// it leaves room for "one past the last try" in a uint64.
const MaxOrderHeight Height = 1<<(63-heightShift) - 2

// InForce reports whether a nonce may run at a time, on a chain whose orders run from a
// height. A plain one always may. One that may not fails with [Overflow].
func (n Nonce) InForce(time, ordersFrom Height) bool {
	if !n.IsTry() {
		return true
	}
	height := n.Order().Height()
	return ordersFrom != Never && time >= ordersFrom && height <= MaxOrderHeight && height.Minus(OrderLead) <= time
}

// firstTryAt returns the lowest nonce of the orders of a height, or one above all that can run.
func firstTryAt(height Height) Nonce { return Nonce(NewOrder(min(height, MaxOrderHeight+1), 0)) }

// Orders is an account's second window, over the tries of its orders. As in [Nonces], Next and
// all above it are unused, and so is what lies in a gap. Next starts at [FirstTry].
//
// The used tries of an order are always its lowest, so every gap ends where an order begins.
type Orders struct {
	Next Nonce
	Gaps []Gap
}

// OrdersClosedBelow returns the window in which the orders below a height are closed, and no others.
func OrdersClosedBelow(height Height) Orders { return Orders{Next: firstTryAt(height)} }

// Check returns [NonceUsed] if the try's order is closed, [Declined] if only the try is used, and
// otherwise nothing. A closed order has been paid, or else forgotten unpaid.
func (o Orders) Check(try Nonce) Code {
	switch {
	case Nonces(o).has(try):
		return ""
	case Nonces(o).has(try.Order().Try(Tries - 1)):
		return Declined
	}
	return NonceUsed
}

// Use returns the window after a run of a try that is unused, and in force now. A run that is
// paid uses all the order's tries, and one that fails uses that try and those before it. A run
// that adds a gap forgets the gaps that are older than [OrderLife].
//
// Like append, it may write over o.Gaps. The caller narrows the result.
func (o Orders) Use(try Nonce, paid bool, now Height) Orders {
	used := Gap{Nonce(try.Order()), try + 1}
	if paid {
		used.To = used.From + Tries
	}
	after := Nonces(o).without(used)
	if len(after.Gaps) > len(o.Gaps) {
		after.Gaps = slices.Delete(after.Gaps, 0, after.firstGapBeyond(firstTryAt(now.Minus(OrderLife))))
	}
	return Orders(after)
}

// OnlyDeclined reports whether a gap among orders has nothing but the later tries of one that was declined.
func (g Gap) OnlyDeclined() bool { return g.To-g.From < Tries }

// Narrow returns the window with no more gaps than an account with this balance keeps. It may write over o.Gaps.
// It forgets the lowest, and from version 5 those that are only declined before any other (journal/decisions/700).
func (o Orders) Narrow(widths Widths, balance Amount) Orders {
	excess := len(o.Gaps) - widths.Orders(balance)
	for i := 0; widths.declinedFirst && excess > 0 && i < len(o.Gaps); {
		if o.Gaps[i].OnlyDeclined() {
			o.Gaps = slices.Delete(o.Gaps, i, i+1)
			excess--
		} else {
			i++
		}
	}
	o.Gaps = slices.Delete(o.Gaps, 0, max(0, excess))
	return o
}

// AppendListed appends the window as it is listed after an account's plain gaps: nothing if it
// has never moved, and otherwise its gaps, and one from Next to 2^64-1.
func (o Orders) AppendListed(gaps []Gap) []Gap {
	if o.Next == FirstTry {
		return gaps
	}
	return append(append(gaps, o.Gaps...), Gap{o.Next, math.MaxUint64})
}

// Orders returns the window of orders that is listed among the gaps of n, with which it shares memory.
func (n Nonces) Orders() Orders {
	listed := n.Gaps[n.firstGapBeyond(FirstTry):]
	if len(listed) == 0 {
		return Orders{Next: FirstTry}
	}
	last := len(listed) - 1
	return Orders{Next: listed[last].From, Gaps: listed[:last:last]}
}

// NextTry returns the lowest try of an order that is unused, or [Tries] if the order is closed.
func (n Nonces) NextTry(order Order) int {
	return sort.Search(Tries, func(try int) bool { return n.Unused(order.Try(try)) })
}
