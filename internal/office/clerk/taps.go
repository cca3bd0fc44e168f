package clerk

import (
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// record is one of a gate's.
type record struct {
	gate.Record
	gate protocol.Key
}

func (r *record) isOpening() bool { return r.Event == gate.Opened || r.Event == gate.OpenedAtRisk }

// ticketRecords is what all the gates have recorded of one ticket. At least one record has its payment.
type ticketRecords []record

func (t ticketRecords) count(events ...gate.Event) (n int) {
	for i := range t {
		if slices.Contains(events, t[i].Event) {
			n++
		}
	}
	return n
}

// mayLackPassage is false for nearly every ride, whose opening and passage came in one upload.
func (t ticketRecords) mayLackPassage() bool {
	return t.count(gate.Passed) < max(1, t.count(gate.Opened, gate.OpenedAtRisk))
}

// taps returns a tap for each passage or, if there was none, one refusal.
func (t ticketRecords) taps() (taps []ledger.Tap) {
	shown := &t[slices.IndexFunc(t, func(r record) bool { return r.Event.HasPayment() })]
	payment := &shown.Payment
	ticket := ledger.Ticket{ID: shown.ID, Order: payment.Nonce.Order(), Try: payment.Nonce.Try(), Amount: ledger.Cents(payment.Amount), Expiry: payment.Expiry}
	for i := range t {
		if passage := &t[i]; passage.Event == gate.Passed {
			opening := t.openingOf(passage)
			taps = append(taps, ledger.Tap{Ticket: ticket, Gate: passage.gate, Time: opening.Time, Passed: true, AtRisk: opening.Event == gate.OpenedAtRisk})
		}
	}
	if len(taps) > 0 {
		return taps
	}
	// An admit that the operator has declined charged nothing. Without this she could show a gate any payment, and have it returned.
	isCharged := t.count(gate.Sent) > t.count(gate.Declined) || t.count(gate.Opened, gate.OpenedAtRisk) > 0
	return []ledger.Tap{{Ticket: ticket, Gate: shown.gate, Time: shown.Time, Charged: isCharged}}
}

// openingOf returns the passage itself, if a disk has damaged the opening.
func (t ticketRecords) openingOf(passage *record) *record {
	for i := range slices.Backward(t) {
		if r := &t[i]; r.isOpening() && r.gate == passage.gate && !r.Time.After(passage.Time) {
			return r
		}
	}
	return passage
}
