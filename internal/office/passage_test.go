package office

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
)

func TestNobodyOwesForABarrierThatNeverMoved(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk)
	w.journal(0, w.ticket(1), gate.OpenedAtRisk, gate.Passed)
	w.pass(0)
	w.pass(43_400)
	w.pass(100)
	if got := w.office.Report().Figures; got.Owed != fares(1) || got.Unsettled != fares(0) {
		t.Fatalf("the books say %+v, want one debt and nothing unsettled", got)
	}
}

func TestOnePassageIsNotBookedAsShownTwice(t *testing.T) {
	w := newWorld(t)
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.OpenedAtRisk)
	w.journal(1, ticket, gate.Sent, gate.Opened, gate.Passed)
	w.execute(ticket)
	w.pass(44_000)
	w.expect(Figures{Refused: 1, Paid: fares(1)})
}

// N1164.
func TestEachOpeningIsBookedByItsOwnPassage(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(0).Key()] = 2 * testFare
	ticket := w.ticket(0)
	w.execute(ticket)
	expectRows := func(standing Standing, want ...clerk.Outcome) {
		t.Helper()
		w.restart()
		w.pass(0)
		w.pass(untilFinal)
		if got := w.outcomes(); !slices.Equal(got, want) {
			t.Fatalf("the rows are %v, want %v", got, want)
		}
		w.expectStanding(0, standing)
	}
	w.journal(0, ticket, gate.OpenedAtRisk)
	w.journal(1, ticket, gate.Sent, gate.Opened)
	expectRows(Good, clerk.Paid, clerk.Refused)
	w.journal(1, ticket, gate.Passed, gate.Passed)
	expectRows(Good, clerk.Refused, clerk.Paid)
	w.journal(0, ticket, gate.Passed)
	expectRows(LowBalance, clerk.Paid, clerk.ShownTwice)
}

// N1310.
func TestAPassageCountsThoughItsOpeningIsDamaged(t *testing.T) {
	w := newWorld(t)
	for n, events := range [][]gate.Event{{gate.Sent, gate.Passed}, {gate.Passed, gate.Sent, gate.Shut}} {
		ticket := w.ticket(n)
		w.journal(0, ticket, events...)
		w.execute(ticket)
	}
	w.pass(0)
	w.pass(44_000)
	w.expect(Figures{Refused: 1, Paid: fares(2)})
	w.expectRowsToAddUp()
}
