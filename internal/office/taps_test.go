package office

import (
	"maps"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// expectRowsToAddUp compares the list of taps with the totals, and returns it.
func (w *world) expectRowsToAddUp() (taps []Tap) {
	w.Helper()
	got := map[clerk.Outcome]int64{}
	var refunds int64
	w.check(w.office.Taps(w.Context(), time.Time{}, w.now().Add(time.Hour), func(tap Tap) error {
		taps = append(taps, tap)
		if tap.Outcome == clerk.Refunded || tap.Code == clerk.RefundedToo {
			refunds++
		}
		if tap.Outcome == clerk.Refunded {
			tap.Outcome = clerk.KeptOut
		}
		got[tap.Outcome]++
		return nil
	}))
	f := w.office.Report().Figures
	want := map[clerk.Outcome]int64{
		clerk.Paid: f.Paid.Count, clerk.Unsettled: f.Unsettled.Count, clerk.Owed: f.Owed.Count, clerk.Repaid: f.Repaid.Count,
		clerk.ShownTwice: f.ShownTwice.Count, clerk.KeptOut: f.KeptOut.Count, clerk.Refused: f.Refused - f.KeptOut.Count,
	}
	maps.DeleteFunc(want, func(_ clerk.Outcome, count int64) bool { return count == 0 })
	if !maps.Equal(got, want) || int64(len(taps)) != f.Taps || refunds != f.Refunded.Count {
		w.Fatalf("the rows are %v, with %d refunds, and the totals %+v", got, refunds, f)
	}
	return taps
}

// G11.
func TestEachChargeHasOneRow(t *testing.T) {
	w := newWorld(t)
	for n, events := range [][]gate.Event{
		{gate.Sent},
		{gate.Sent, gate.Sent},
		{gate.Shut, gate.Sent},
		{gate.Sent, gate.Shut, gate.Sent, gate.Shut, gate.Shut},
		{gate.Sent, gate.Sent, gate.Declined},
		{gate.Sent, gate.Shut, gate.Sent, gate.Opened},
	} {
		ticket := w.ticket(n)
		w.journal(0, ticket, events...)
		w.execute(ticket)
	}
	passed := w.sent[0][0].Records[0].Payment
	w.pass(0)
	w.pass(100)
	w.expectRowsToAddUp()
	w.pass(43_300)
	w.pass(100)
	w.expect(Figures{Refused: 10, KeptOut: fares(6), Refunded: fares(6)})
	w.expectRowsToAddUp()
	w.journal(1, passed, gate.OpenedAtRisk, gate.Passed) // a journal that comes after the refund
	w.pass(1)
	w.expectRowsToAddUp()
}

// G11.
func TestAJournalCountsOnceUnderANewKey(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	for n := 2; n <= 4; n += 2 {
		last := n - 2
		w.gates[gateKey(n).Key()] = "north"
		w.sent[n] = w.sent[last]
		w.written[n] = w.written[last]
		if n == 4 { // its first record is damaged too (N1319)
			w.sent[n][0].Records = w.sent[n][2].Records
		}
		w.journal(n, w.ticket(n), gate.OpenedAtRisk, gate.Passed)
	}
	w.pass(1)
	w.expect(Figures{Unsettled: fares(3)})
}

func TestATapIsInItsDayWhateverTheOfficesClockSays(t *testing.T) {
	w := newWorld(t)
	w.height += 10_000
	w.office.config.Now = func() time.Time { return w.now().Add(-3 * time.Hour) }
	w.journal(0, w.ticket(0), gate.Shut)
	w.check(w.office.keepBooks(t.Context()))
	rows := 0
	w.check(w.office.Taps(t.Context(), w.now(), w.now().Add(time.Hour), func(Tap) error {
		rows++
		return nil
	}))
	if rows != 1 {
		t.Errorf("its hour has %d rows", rows)
	}
}

func TestAScanThatIsNoFareIsARefusalAndOneAtAnExitIsNoTap(t *testing.T) {
	w := newWorld(t)
	astray := w.ticket(0)
	astray.To = rider(9).Key()
	unreadable := gate.Record{Event: gate.Unreadable, Time: w.now(), Code: protocol.Malformed}
	w.upload(0, w.record(gate.Rejected, astray, gate.WrongPayee), w.record(gate.Rejected, w.ticket(1), gate.StaleCode), unreadable, unreadable)
	w.upload(1, gate.Record{Event: gate.Seen, Time: w.now(), Payment: w.ticket(2), Details: gate.Details{Role: gate.Exit}})
	w.pass(protocol.DefaultLifetime - forceBefore)
	w.pass(seldom)
	w.expect(Figures{Refused: 4})
	w.expectRowsToAddUp()
	w.expectStanding(2, Good)
	if len(w.runs) > 0 {
		t.Errorf("the office has sent %+v", w.runs)
	}
}
