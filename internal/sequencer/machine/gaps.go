package machine

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A window that is full forgets its lowest gap to make another, and with it any order there that is signed and not yet judged:
// a ticket at a gate with no signal, or a payment that others have overtaken. So an admit that would do that waits. A collect is owed
// already, or pays a shop's bill or refund, and waits only for orders that it has just overtaken (journal/decisions/601).
// Declined orders are forgotten first, so a sender who runs dry waits no more than one who does not (journal/decisions/700).
// A sender who counts through orders by the thousand must not wait for good. Her own window shows who she is (journal/decisions/513).
const (
	// collectGaps of a rider's window are left to collects, which are fares that she has already ridden for.
	collectGaps = 8
	// A gap of at most narrowOrders lies inside a run of orders. One between two draws is far wider.
	narrowOrders = 1 << 12
	// A sender is busy once so many of her gaps are narrow.
	busyGaps = 48
	// stallTime is how long a busy sender waits for an order that she may have given up. The Go client tries a tap for as long.
	stallTime = time.Minute
	maxStalls = 1 << 16
)

// stall says that a busy sender has waited since a height for the gaps below a nonce.
type stall struct {
	since protocol.Height
	below protocol.Nonce
}

// checkGaps takes an operation whose try is unused, and changes nothing. It reports whether that must wait, and any stall that it begins.
func (m *Machine) checkGaps(op *protocol.Op, admit bool) (mustWait bool, begun stall) {
	if !op.Nonce.IsTry() {
		return false, stall{}
	}
	count, width := m.state.LiveGapsAfter(op)
	room := width
	if admit && m.state.OnVersion5() {
		room -= collectGaps
	}
	if count <= room {
		return false, stall{}
	}
	window := m.state.Nonces(op.From).Orders()
	before := m.countWorthKeeping(window.Gaps)
	window = window.Use(op.Nonce, op.Mode != protocol.Void, m.state.BatchClock())
	adds := m.countWorthKeeping(window.Gaps) > before
	live := slices.DeleteFunc(window.Gaps[max(0, len(window.Gaps)-count):], m.goesFirst)
	if countNarrow(live) < busyGaps {
		mayWait := admit || !m.state.OnVersion5() // whose narrow windows last only minutes
		return mayWait && (len(live) > width || len(live) > room && adds), stall{}
	}
	if len(live) <= width {
		return false, stall{}
	}
	lastForgotten := live[len(live)-width-1]
	if stalled := m.stalls.Get(op.From); lastForgotten.To <= stalled.below {
		return m.seen.Height < stalled.since+protocol.Height(stallTime/m.params.BlockTime), stall{}
	}
	return true, stall{since: m.seen.Height, below: window.Next}
}

// goesFirst reports whether the rules would forget a gap before any order that has not been tried.
func (m *Machine) goesFirst(gap protocol.Gap) bool { return gap.OnlyDeclined() && m.state.OnVersion5() }

func (m *Machine) countWorthKeeping(gaps []protocol.Gap) (count int) {
	for _, gap := range gaps {
		if !m.goesFirst(gap) {
			count++
		}
	}
	return count
}

func countNarrow(gaps []protocol.Gap) (narrow int) {
	for _, gap := range gaps {
		if gap.To-gap.From <= narrowOrders*protocol.Tries {
			narrow++
		}
	}
	return narrow
}
