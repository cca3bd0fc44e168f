package office

import (
	"maps"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
)

// expectRowsToAddUp compares the list of taps with the totals, and returns it.
func (w *world) expectRowsToAddUp() (taps []Tap) {
	w.Helper()
	got := map[Outcome]int64{}
	var refunds int64
	w.check(w.office.Taps(w.Context(), time.Time{}, w.now().Add(time.Hour), func(tap Tap) error {
		taps = append(taps, tap)
		if tap.Outcome == Refunded || tap.Code == refundedToo {
			refunds++
		}
		if tap.Outcome == Refunded {
			tap.Outcome = KeptOut
		}
		got[tap.Outcome]++
		return nil
	}))
	f := w.office.Report().Figures
	want := map[Outcome]int64{
		Paid: f.Paid.Count, Unsettled: f.Unsettled.Count, Owed: f.Owed.Count, Repaid: f.Repaid.Count,
		ShownTwice: f.ShownTwice.Count, KeptOut: f.KeptOut.Count, Refused: f.Refused - f.KeptOut.Count,
	}
	maps.DeleteFunc(want, func(_ Outcome, count int64) bool { return count == 0 })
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
		if n == 2 { // as 2d76c37c wrote that row (N1324)
			c := w.office.store.begin()
			c.delete(tableSenders.key(number(uint64(1))))
			first := gateKey(0).Key()
			c.set(tableSenders.key(number(uint64(1)), make([]byte, 40)), first[:])
			w.check(c.commit())
		} else { // its first record is damaged too (N1319)
			w.sent[n][0].Records = w.sent[n][2].Records
		}
		w.journal(n, w.ticket(n), gate.OpenedAtRisk, gate.Passed)
	}
	w.pass(1)
	w.expect(Figures{Unsettled: fares(3)})
}

// G11.
func TestTheRowsOfFormat1AddUpAndCountOnce(t *testing.T) {
	w := newWorld(t)
	w.dir = t.TempDir()
	w.check(os.CopyFS(w.dir, os.DirFS("testdata/8ffac259")))
	w.restart()
	w.height += 1000
	before := w.office.Report().Figures
	for _, entry := range must(w.office.readLog(0, logBatchBytes)) {
		w.gates[gateKey(2).Key()] = "north"
		must(w.Upload(t.Context(), must(entry.parse(w.terms.Chain)).Sign(w.terms.Chain, gateKey(2))))
	}
	w.check(w.office.enterJournals(t.Context()))
	w.expect(before)
	w.expectRowsToAddUp()
}

func TestATapIsInItsDayWhateverTheOfficesClockSays(t *testing.T) {
	w := newWorld(t)
	w.height += 10_000
	w.office.config.Now = func() time.Time { return w.now().Add(-3 * time.Hour) }
	w.journal(0, w.ticket(0), gate.Shut)
	w.check(w.office.enterJournals(t.Context()))
	rows := 0
	w.check(w.office.Taps(t.Context(), w.now(), w.now().Add(time.Hour), func(Tap) error {
		rows++
		return nil
	}))
	if rows != 1 {
		t.Errorf("its hour has %d rows", rows)
	}
}
