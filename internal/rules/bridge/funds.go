package bridge

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// funds is a base account.
type funds struct {
	balance protocol.Amount
	windows *windows // nil until it has spent, as most riders never do
}

// windows is both nonce windows of an account.
type windows struct {
	plain  protocol.Nonces
	orders protocol.Orders
}

// unusedWindows must not be changed.
var unusedWindows = windows{orders: protocol.Orders{Next: protocol.FirstTry}}

// nonces returns the windows, for reading only.
func (f funds) nonces() *windows {
	if f.windows == nil {
		return &unusedWindows
	}
	return f.windows
}

func (w *windows) clone() *windows {
	clone := *w
	clone.plain.Gaps = slices.Clone(w.plain.Gaps)
	clone.orders.Gaps = slices.Clone(w.orders.Gaps)
	return &clone
}

// listed returns a copy of both windows, as the protocol lists them.
func (w *windows) listed() protocol.Nonces {
	return protocol.Nonces{Next: w.plain.Next, Gaps: w.orders.AppendListed(append([]protocol.Gap(nil), w.plain.Gaps...))}
}

// fundsOf takes the windows as listed, and keeps their memory.
func fundsOf(balance protocol.Amount, listed protocol.Nonces) funds {
	if listed.Next == 0 && len(listed.Gaps) == 0 {
		return funds{balance: balance}
	}
	w := &windows{plain: listed, orders: listed.Orders()}
	if first := slices.IndexFunc(listed.Gaps, func(gap protocol.Gap) bool { return gap.To > protocol.FirstTry }); first >= 0 {
		w.plain.Gaps = listed.Gaps[:first:first]
	}
	return funds{balance: balance, windows: w}
}

// check returns protocol.NonceUsed or protocol.Declined unless a nonce can still be used.
func (w *windows) check(nonce protocol.Nonce) protocol.Code {
	switch {
	case nonce.IsTry():
		return w.orders.Check(nonce)
	case !w.plain.Unused(nonce):
		return protocol.NonceUsed
	}
	return ""
}

// use takes an unused nonce, or the whole order that it is a try of, and narrows both windows to the balance that is left (P10).
// It works in place: with a copy for each, a block of requests that skip nonces would outlast a block's time (P9).
func (w *windows) use(nonce protocol.Nonce, now protocol.Height, left protocol.Amount, widths protocol.Widths) {
	if nonce.IsTry() {
		w.orders = w.orders.Use(nonce, true, now)
	} else {
		w.plain.SpendInPlace(nonce)
	}
	w.plain.Gaps = highest(w.plain.Gaps, widths.Plain(left))
	w.orders.Gaps = highest(w.orders.Gaps, widths.Orders(left))
}

func highest(gaps []protocol.Gap, width int) []protocol.Gap {
	if len(gaps) > width {
		gaps = slices.Delete(gaps, 0, len(gaps)-width)
	}
	if cap(gaps) > 4*len(gaps)+protocol.FreeGaps {
		return append([]protocol.Gap(nil), gaps...) // so that the rest can be freed
	}
	return gaps
}

// maxPackedGaps is how many gaps always fit in a record, beside a balance and two windows' counts and Nexts.
const maxPackedGaps = (maxRecord - 3*binary.MaxVarintLen64 - 2) / (2 * binary.MaxVarintLen64)

// isWide reports whether there are too many gaps to unpack at each look.
func (f funds) isWide() bool {
	return len(f.nonces().plain.Gaps)+len(f.nonces().orders.Gaps) > maxPackedGaps
}

// pack appends the balance, and then the windows up to the last that has moved.
func (f funds) pack(packed []byte) []byte {
	packed = binary.AppendUvarint(packed, uint64(f.balance))
	if f.windows == nil {
		return packed
	}
	packed = packWindow(packed, f.windows.plain, 0)
	if f.windows.orders.Next == protocol.FirstTry {
		return packed
	}
	return packWindow(packed, protocol.Nonces(f.windows.orders), protocol.FirstTry)
}

// packWindow appends the count of gaps, and the distances between their edges and Next, from the lowest edge up.
func packWindow(packed []byte, window protocol.Nonces, edge protocol.Nonce) []byte {
	packed = binary.AppendUvarint(packed, uint64(len(window.Gaps)))
	for _, gap := range window.Gaps {
		packed = binary.AppendUvarint(packed, uint64(gap.From-edge))
		packed = binary.AppendUvarint(packed, uint64(gap.To-gap.From))
		edge = gap.To
	}
	return binary.AppendUvarint(packed, uint64(window.Next-edge))
}

func unpackFunds(packed []byte) funds {
	d := fields.NewDecoder(packed)
	f := funds{balance: protocol.Amount(d.Varint())}
	if d.More() {
		f.windows = &windows{plain: unpackWindow(&d, 0), orders: unusedWindows.orders}
	}
	if d.More() {
		f.windows.orders = protocol.Orders(unpackWindow(&d, protocol.FirstTry))
	}
	return f
}

func unpackWindow(d *fields.Decoder, edge protocol.Nonce) (window protocol.Nonces) {
	for count := d.Varint(); count > 0 && d.More(); count-- {
		from := edge + protocol.Nonce(d.Varint())
		edge = from + protocol.Nonce(d.Varint())
		window.Gaps = append(window.Gaps, protocol.Gap{From: from, To: edge})
	}
	window.Next = edge + protocol.Nonce(d.Varint())
	return window
}
