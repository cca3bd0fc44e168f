package protocol

import "strings"

const baseOrderPrefix, rowOrderPrefix = "base", "row"

// OrderName is an order as a wallet shows it and takes it. The two layers share no window, so an order that could pay
// another key on both could pay it twice. That of base money is therefore written base1…, and nothing on the rollup takes it.
type OrderName struct {
	Order     Order
	BaseMoney bool // it is for a transfer or a deposit, to another key than its payer's
	// Row marks that of a payout's deposit, row1…. No node finds a deposit by its order, so only the payout's own bytes may use it.
	Row bool
}

// NameOrder returns the name that an order has in a request of some kind, between two keys.
func NameOrder(order Order, kind Kind, from, to Key) OrderName {
	return OrderName{Order: order, BaseMoney: (kind == KindTransfer || kind == KindDeposit) && from != to}
}

// OrderName returns that of the request's order.
func (r *Request) OrderName() OrderName { return NameOrder(r.Nonce.Order(), r.Kind, r.From, r.To) }

func (n OrderName) String() string {
	return n.Order.text(n.prefix())
}

func (n OrderName) prefix() string {
	switch {
	case n.Row:
		return rowOrderPrefix
	case n.BaseMoney:
		return baseOrderPrefix
	}
	return orderPrefix
}

// MarshalText implements [encoding.TextMarshaler].
func (n OrderName) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText reverses MarshalText.
func (n *OrderName) UnmarshalText(text []byte) (err error) {
	*n, err = ParseOrderName(string(text))
	return err
}

// ParseOrderName reverses String, in lower or upper case, and fails with [BadOrder].
func ParseOrderName(text string) (name OrderName, err error) {
	name.BaseMoney = strings.HasPrefix(strings.ToLower(text), baseOrderPrefix)
	name.Row = strings.HasPrefix(strings.ToLower(text), rowOrderPrefix)
	name.Order, err = parseOrder(name.prefix(), text)
	return name, err
}
