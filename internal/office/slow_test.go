package office

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1603.
func TestASlowReportVouchesForNothingAfterItBegan(t *testing.T) {
	for _, blocks := range []protocol.Height{20, 600, 5_000} {
		synctest.Test(t, func(t *testing.T) { expectNoRefundAfterASlowReport(t, blocks, 0) })
	}
}

func TestASlowReportVouchesForNothingAfterItBeganByAFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { expectNoRefundAfterASlowReport(t, 20, 25*time.Second) })
}

// expectNoRefundAfterASlowReport has her ride, as her ticket is about to expire, at a gate that has begun a report and is then cut off.
func expectNoRefundAfterASlowReport(t *testing.T, blocks protocol.Height, clockAhead time.Duration) {
	w := newWorldOf(t, 2*time.Second)
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.Sent, gate.Shut)
	w.execute(ticket)
	w.pass(0)
	w.pass(ticket.Expiry - 11 - w.height)
	w.silent[1] = true
	w.pass(1)
	slow := gate.Upload{Time: w.now().Add(clockAhead), Segment: 2, Completes: w.run(), Sealed: w.seal()}
	w.pass(1)
	ride := []gate.Record{w.record(gate.OpenedAtRisk, ticket, ""), w.record(gate.Passed, ticket, "")}
	w.pass(blocks)
	must(w.Upload(t.Context(), slow.Sign(w.terms.Chain, gateKey(1))))
	w.pass(2 * refundLife)
	w.upload(1, ride...)
	w.pass(untilFinal)
	w.expect(Figures{Refused: 1, Paid: fares(1)})
}

// N1603.
func TestAGateWhoseClockIsFarBehindIsHeard(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(0)
	w.silent[1] = true
	w.pass(keptOut.Expiry + 1_000 - w.height)
	report := gate.Upload{Time: w.now().Add(-12 * time.Hour), Segment: 2, Completes: w.run(), Sealed: w.seal()}
	must(w.Upload(t.Context(), report.Sign(w.terms.Chain, gateKey(1))))
	w.pass(1)
	if silent := w.office.Report().Silent; len(silent) > 0 {
		t.Errorf("it takes %v for silent", silent)
	}
	w.pass(2 * refundLife)
	w.pass(untilFinal)
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}
