package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The office has the signed bytes of each, until they expire.
func TestTheOfficeCollectsNoTicketThatOpenedNoGate(t *testing.T) {
	w := newWorld(t)
	stories := [][]gate.Event{{gate.Sent}, {gate.Sent, gate.Shut}, {gate.Sent, gate.Declined}, {gate.Shut}}
	for n, events := range stories {
		w.journal(0, w.ticket(n), events...)
	}
	opened := w.ticket(len(stories))
	w.journal(0, opened, gate.OpenedAtRisk, gate.Passed)
	w.pass(opened.Expiry - collectBefore - w.height)
	for w.height < opened.Expiry+2*protocol.FinalityDepth {
		w.pass(untilFinal)
	}
	if len(w.runs) != 1 || w.runs[0].From != opened.From {
		t.Errorf("it has sent %+v", w.runs)
	}
}

// G6.
func TestFaresAreForcedWithNoFollower(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	w.down = w.height
	w.alone = true
	w.pass(43_200 - forceBefore)
	if len(w.runs) != 1 {
		t.Errorf("%d fares were forced", len(w.runs))
	}
}

// S1.
func TestAFareIsNoDebtWhileItCanStillRun(t *testing.T) {
	w := newWorld(t)
	tickets := []protocol.Request{w.ticket(0), w.ticket(1)}
	for _, ticket := range tickets {
		w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed)
	}
	w.upload(0, w.record(gate.Settled, tickets[1], protocol.Expired))
	w.down = tickets[0].Expiry - 100
	w.pass(44_000) // they wait in the queue, for the clock has stopped
	w.expect(Figures{Unsettled: fares(2)})
	w.down = 0
	w.execute(tickets[1])
	w.pass(seldom)
	w.expect(Figures{Paid: fares(1), Owed: fares(1)})
}

// N1163.
func TestFaresAreCollectedWithNoBaseNode(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	w.pass(1)
	w.height += 43_200 - collectBefore
	w.check(w.office.reviewFares(t.Context()))
	if len(w.runs) != 1 {
		t.Errorf("%d fares were collected", len(w.runs))
	}
}
