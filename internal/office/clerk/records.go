package clerk

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file reads what the gates have recorded of one ticket. It has no clock and no I/O.

// Record is one of a gate's.
type Record struct {
	gate.Record
	Gate protocol.Key

	place     place
	hasPassed bool // it is an opening that its barrier took, or stands for one that a disk has damaged
}

func isOpening(event gate.Event) bool { return event.IsOpening() }

// isPaidOpening is false on a permit, whose ticket is never sent.
func isPaidOpening(r *Record) bool { return r.Event == gate.Opened || r.Event == gate.OpenedAtRisk }

// hasRow reports whether an event is the verdict on a scan for a fare.
func hasRow(event gate.Event) bool { return event.EndsTap() && event != gate.Seen }

// ticketRecords is all those of one ticket.
type ticketRecords []Record

func (t ticketRecords) count(events ...gate.Event) (n int) {
	for i := range t {
		if slices.Contains(events, t[i].Event) {
			n++
		}
	}
	return n
}

// first returns nil if there is none.
func (t ticketRecords) first(isWanted func(*Record) bool) *Record {
	for i := range t {
		if isWanted(&t[i]) {
			return &t[i]
		}
	}
	return nil
}

// mayBeIncomplete is false for nearly every ride, whose opening and passage came in one upload.
func (t ticketRecords) mayBeIncomplete(fateOf func(ledger.Ticket) ledger.Fate) bool {
	lacksPassage := t.count(gate.Passed) < max(1, t.count(gate.Opened, gate.OpenedAtRisk, gate.Permitted))
	mayLackVerdict := t.count(gate.OpenedAtRisk) > 0 && fateOf(ledger.Ticket{ID: t[0].ID}) != ledger.Paid
	return mayLackVerdict || lacksPassage && t.count(gate.Seen, gate.Rejected, gate.Unreadable) < len(t)
}

func (t ticketRecords) sort() {
	slices.SortFunc(t, func(a, b Record) int { return cmp.Or(a.Time.Compare(b.Time), bytes.Compare(a.place[:], b.place[:])) })
}

// markPassages gives each passage to its opening. Those of older journals have no ID, and go to the last of their gate's that has had none.
func (t ticketRecords) markPassages() {
	for i := range t {
		passage := &t[i]
		if passage.Event != gate.Passed {
			continue
		}
		var opening *Record
		for j := range t {
			r := &t[j]
			isItsOwn := r.Opening == passage.Opening && (r.Opening != 0 || r.Gate == passage.Gate)
			if isOpening(r.Event) && isItsOwn && !r.hasPassed && (opening == nil || j < i) {
				opening = r
			}
		}
		if opening != nil {
			opening.hasPassed = true
		}
	}
	if t.count(gate.Passed) > 0 && t.first(func(r *Record) bool { return r.hasPassed }) == nil {
		standIn := cmp.Or(t.first(func(r *Record) bool { return isOpening(r.Event) }), t.first(isAdmit), t.first(isOfFare))
		if standIn != nil {
			standIn.hasPassed = true
		}
	}
}

func isAdmit(r *Record) bool { return r.Event == gate.Sent }

func isOfFare(r *Record) bool { return r.Event.IsOfFare() && r.Event.HasPayment() }

// mayHaveCharged is false if the operator has declined every admit. Otherwise she could show a gate any payment, and have it returned.
func (t ticketRecords) mayHaveCharged() bool {
	return t.count(gate.Sent) > t.count(gate.Declined) || t.count(gate.Opened, gate.OpenedAtRisk) > 0
}

// listed returns the record whose row has the ticket's outcome: the ride that it pays for, or else the tap that may have charged it.
func (t ticketRecords) listed() *Record {
	ride := cmp.Or(t.first(func(r *Record) bool { return r.hasPassed && r.Event != gate.Permitted }), t.first(isPaidOpening))
	if ride != nil || !t.mayHaveCharged() {
		return ride
	}
	sent := slices.IndexFunc(t, func(r Record) bool { return r.Event == gate.Sent })
	return cmp.Or(t[sent:].first(func(r *Record) bool { return r.Event == gate.Shut || r.Event == gate.Declined }), &t[sent])
}

var roles = map[gate.Role]ledger.Role{gate.Entry: ledger.Entry, gate.Exit: ledger.Exit, gate.Inspection: ledger.Inspection}

func (r *Record) tap(ticket ledger.Ticket) ledger.Tap {
	tap := ledger.Tap{
		Ticket: ticket, Gate: r.Gate, Time: r.Time, Role: roles[r.Role], Place: r.Place, Companions: r.Companions,
		Passed: r.hasPassed || r.Event == gate.Seen, AtRisk: r.Event == gate.OpenedAtRisk, Permitted: r.Event == gate.Permitted,
	}
	if r.Event == gate.Seen && r.Role == gate.Entry {
		tap.Role = ledger.OpenEntry
	}
	return tap
}
