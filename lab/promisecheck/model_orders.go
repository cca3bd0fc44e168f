//go:build linux

package main

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Section 6 of docs/protocol.md. The numbers are written out again, so that a wrong one in package protocol shows.
const (
	firstTry    protocol.Nonce  = 1 << 63
	lastTryMask protocol.Nonce  = 31
	heightShift                 = 33
	orderLead   protocol.Height = 128
	lastHeight  protocol.Height = 1<<30 - 2
	orderLife   protocol.Height = 65_536
)

func isTry(nonce protocol.Nonce) bool { return nonce >= firstTry }

func heightOf(try protocol.Nonce) protocol.Height {
	return protocol.Height((try - firstTry) >> heightShift)
}

func firstTryAt(height protocol.Height) protocol.Nonce {
	return firstTry + protocol.Nonce(height)<<heightShift
}

// purchase is one key's order on one layer. A plain nonce stands for an order with one try.
type purchase struct {
	key      protocol.Key
	order    protocol.Nonce
	onRollup bool
}

func purchaseOf(request *protocol.Request) purchase {
	p := purchase{key: request.From, order: request.Nonce, onRollup: request.Kind.OnRollup()}
	if isTry(p.order) {
		p.order &^= lastTryMask
	}
	return p
}

// gap is the nonces from one up to, and without, another.
type gap struct{ from, to protocol.Nonce }

// window says which nonces are fresh. It is never changed in place, since forks and receipts share its gaps.
type window struct {
	next protocol.Nonce
	gaps []gap
}

func (w window) fresh(nonce protocol.Nonce) bool {
	return nonce >= w.next || slices.ContainsFunc(w.gaps, func(g gap) bool { return g.from <= nonce && nonce < g.to })
}

// use returns the window without some nonces. It has none below start.
func (w window) use(used gap, start protocol.Nonce) window {
	next := max(w.next, start)
	if used.from == next {
		return window{next: used.to, gaps: w.gaps}
	}
	var gaps []gap
	keep := func(from, to protocol.Nonce) {
		if from < to {
			gaps = append(gaps, gap{from, to})
		}
	}
	for _, g := range w.gaps {
		keep(g.from, min(g.to, used.from))
		keep(max(g.from, used.to), g.to)
	}
	keep(next, used.from)
	return window{next: max(next, used.to), gaps: gaps}
}

// windows are an account's two, on one layer.
type windows struct{ plain, orders window }

// refusal says why a nonce cannot be used, if it cannot.
func (w windows) refusal(nonce protocol.Nonce) protocol.Code {
	switch {
	case !isTry(nonce) && !w.plain.fresh(nonce), isTry(nonce) && !w.orders.fresh(nonce|lastTryMask):
		return protocol.NonceUsed
	case isTry(nonce) && !w.orders.fresh(nonce):
		return protocol.Declined
	}
	return ""
}

// paid uses a plain nonce, or every try of an order.
func (w windows) paid(nonce protocol.Nonce, now protocol.Height) windows {
	if isTry(nonce) {
		return w.tried(nonce|lastTryMask, now)
	}
	w.plain = w.plain.use(gap{nonce, nonce + 1}, 0)
	return w
}

// tried uses a try and the earlier ones of its order.
func (w windows) tried(try protocol.Nonce, now protocol.Height) windows {
	before := len(w.orders.gaps)
	w.orders = w.orders.use(gap{try &^ lastTryMask, try + 1}, firstTry)
	if len(w.orders.gaps) > before {
		for len(w.orders.gaps) > 0 && w.orders.gaps[0].to <= firstTryAt(now.Minus(orderLife)) {
			w.orders.gaps = w.orders.gaps[1:]
		}
	}
	return w
}

func (w windows) narrow(balance, bond protocol.Amount, version5 bool) windows {
	keep := func(gaps []gap, free protocol.Amount, declinedFirst bool) []gap {
		width := 1024
		if bond > 0 {
			width = int(min(1024, free+balance/bond))
		}
		for declinedFirst && len(gaps) > width {
			i := slices.IndexFunc(gaps, func(g gap) bool { return g.to-g.from <= lastTryMask })
			if i < 0 {
				break
			}
			gaps = slices.Concat(gaps[:i], gaps[i+1:])
		}
		return gaps[max(0, len(gaps)-width):]
	}
	w.plain.gaps = keep(w.plain.gaps, 8, false)
	if version5 {
		w.orders.gaps = keep(w.orders.gaps, 64, true)
	} else {
		w.orders.gaps = keep(w.orders.gaps, 8, false)
	}
	return w
}

func (w windows) gapsHash() protocol.Hash {
	gaps := w.plain.gaps
	if w.orders.next > firstTry {
		gaps = slices.Concat(gaps, w.orders.gaps, []gap{{w.orders.next, math.MaxUint64}})
	}
	if len(gaps) == 0 {
		return protocol.Hash{}
	}
	encoded := []byte{3}
	for _, g := range gaps {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(g.from))
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(g.to))
	}
	return sha256.Sum256(encoded)
}

// premature reports whether a nonce is a try that cannot run yet.
func (l *ledger) premature(nonce protocol.Nonce, now protocol.Height) bool {
	return isTry(nonce) && (now < l.mandate.OrdersFrom || heightOf(nonce) > min(now+orderLead, lastHeight))
}

// checkCharge holds a success against the earlier runs of its order. It reads no window, so it judges the rule itself.
func (l *ledger) checkCharge(r *receipt) {
	for _, earlier := range l.byPurchase[purchaseOf(&r.request)] {
		if !l.has(earlier) {
			continue
		}
		l.verdicts.check(orderIsChargedOnce, earlier.failure != "" && !earlier.covered, "an order is charged twice", "%v at %d, and %v at %d", earlier.id, earlier.position, r.id, r.position)
		l.verdicts.check(orderIsChargedOnce, earlier.id != r.id, "a try that had failed is charged", "%v at %d, after %s at %d", r.id, r.position, earlier.failure, earlier.position)
	}
}
