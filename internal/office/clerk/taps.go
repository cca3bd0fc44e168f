package clerk

import (
	"cmp"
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
	return t.count(gate.Seen) < len(t) && t.count(gate.Passed) < max(1, t.count(gate.Opened, gate.OpenedAtRisk))
}

// taps returns a tap for each exit, inspection and passage, and one refusal if an entry was tried and gave none.
func (t ticketRecords) taps() (taps []ledger.Tap) {
	shown := &t[slices.IndexFunc(t, func(r record) bool { return r.Event.HasPayment() })]
	payment := &shown.Payment
	ticket := ledger.Ticket{ID: shown.ID, Order: payment.Nonce.Order(), Try: payment.Nonce.Try(), Amount: ledger.Cents(payment.Amount), Expiry: payment.Expiry}
	tapOf := func(r *record, hasPassed bool) ledger.Tap {
		return ledger.Tap{Ticket: ticket, Gate: r.gate, Time: r.Time, Role: roles[r.Role], Place: r.Place, Passed: hasPassed, AtRisk: r.Event == gate.OpenedAtRisk}
	}
	for i := range t {
		switch r := &t[i]; r.Event {
		case gate.Passed:
			taps = append(taps, tapOf(t.openingOf(r), true))
		case gate.Seen:
			taps = append(taps, tapOf(r, true))
		}
	}
	last := t.last(func(r *record) bool { return r.Event.HasPayment() && r.Event != gate.Seen })
	if last == nil || t.count(gate.Passed) > 0 {
		return taps
	}
	refusal := tapOf(last, false)
	// An admit that the operator has declined charged nothing. Without this she could show a gate any payment, and have it returned.
	refusal.Charged = t.count(gate.Sent) > t.count(gate.Declined) || t.count(gate.Opened, gate.OpenedAtRisk) > 0
	return append(taps, refusal)
}

var roles = map[gate.Role]ledger.Role{gate.Entry: ledger.Entry, gate.Exit: ledger.Exit, gate.Inspection: ledger.Inspection}

// openingOf returns the passage itself, if a disk has damaged the opening. Those of older journals have no ID.
func (t ticketRecords) openingOf(passage *record) *record {
	return cmp.Or(t.last(func(r *record) bool {
		return r.isOpening() && r.Opening == passage.Opening && (r.Opening != 0 || r.gate == passage.gate && !r.Time.After(passage.Time))
	}), passage)
}

func (t ticketRecords) last(isWanted func(*record) bool) *record {
	for i := range slices.Backward(t) {
		if isWanted(&t[i]) {
			return &t[i]
		}
	}
	return nil
}
