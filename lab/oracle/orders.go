package oracle

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

func isTry(nonce protocol.Nonce) bool { return nonce >= 1<<63 }

func heightOf(try protocol.Nonce) protocol.Height { return protocol.Height((try - 1<<63) / (1 << 33)) }

func firstTryOf(height protocol.Height) protocol.Nonce {
	return 1<<63 + protocol.Nonce(min(height, 1<<30-1))*(1<<33)
}

// inForce reports whether a nonce may run at a time.
func inForce(nonce protocol.Nonce, now, ordersFrom protocol.Height) bool {
	return !isTry(nonce) || now >= ordersFrom && heightOf(nonce) <= now+128 && heightOf(nonce) < 1<<30-1
}

// OrderWindow remembers every order that has ever run. It is a value: Use returns a new one.
type OrderWindow struct {
	lowest protocol.Nonce                    // all below it counts as used
	tries  map[protocol.Nonce]protocol.Nonce // by an order's first try, how many it has used
}

// ClosedBelow returns the window of an account that opens with the orders below a height closed.
func ClosedBelow(height protocol.Height) OrderWindow { return OrderWindow{lowest: firstTryOf(height)} }

// Check says why a try may not run, if it may not.
func (w OrderWindow) Check(try protocol.Nonce) protocol.Code {
	switch used := w.tries[try-try%32]; {
	case try < w.lowest || used == 32:
		return protocol.NonceUsed
	case try%32 < used:
		return protocol.Declined
	}
	return ""
}

// Use returns the window after a try has run, before it is narrowed.
func (w OrderWindow) Use(try protocol.Nonce, paid bool, now protocol.Height) OrderWindow {
	_, before := w.summary()
	tries := map[protocol.Nonce]protocol.Nonce{}
	maps.Copy(tries, w.tries)
	tries[try-try%32] = try%32 + 1
	if paid {
		tries[try-try%32] = 32
	}
	w.tries = tries
	if _, after := w.summary(); len(after) > len(before) && now > 65_536 {
		for _, gap := range after {
			if heightOf(gap.To-1) < now-65_536 {
				w.lowest = gap.To
			}
		}
	}
	return w
}

// Keep returns the window after it has slid past all but its highest count gaps.
func (w OrderWindow) Keep(count int) OrderWindow {
	if _, gaps := w.summary(); len(gaps) > count {
		w.lowest = gaps[len(gaps)-count-1].To
	}
	return w
}

// GiveUpDeclined returns the window after it has closed its lowest declined orders that are alone
// in their gaps, until it has only count gaps or none of those.
func (w OrderWindow) GiveUpDeclined(count int) OrderWindow {
	_, gaps := w.summary()
	excess := len(gaps) - count
	if excess <= 0 {
		return w
	}
	w.tries = maps.Clone(w.tries)
	for _, gap := range gaps {
		if order := gap.To - 32; excess > 0 && order < gap.From {
			w.tries[order] = 32
			excess--
		}
	}
	return w
}

// Listed returns what follows an account's plain gaps in its gaps hash.
func (w OrderWindow) Listed() []protocol.Gap {
	next, gaps := w.summary()
	if next == 1<<63 {
		return nil
	}
	return append(gaps, protocol.Gap{From: next, To: math.MaxUint64})
}

func (w OrderWindow) summary() (next protocol.Nonce, gaps []protocol.Gap) {
	next = max(1<<63, w.lowest)
	for _, order := range slices.Sorted(maps.Keys(w.tries)) {
		if order > next {
			gaps = append(gaps, protocol.Gap{From: next, To: order})
		}
		next = max(next, order+w.tries[order])
	}
	return next, gaps
}
