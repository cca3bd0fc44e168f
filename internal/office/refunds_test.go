package office

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N771.
func TestTheOfficeRefundsOnlyInItsTurn(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(0)
	w.pass(keptOut.Expiry + amends.Round - 100 - w.height)
	if len(w.runs) != 1 {
		t.Fatalf("in the payee's turn there are %d payments", len(w.runs))
	}
	w.pass(amends.Round)
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}

// N1541.
func TestAnEmptyAccountIsReportedInEveryTurn(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.balances[agencyKey.Key()] = 0
	w.pass(0)
	w.pass(43_400)
	for end := w.height + 2*amends.Round; w.height < end; {
		w.pass(untilFinal)
		if fault := w.office.Fault(); !strings.Contains(fault, "refunding") {
			t.Fatalf("%d blocks after the expiry the office says %q", w.height-keptOut.Expiry, fault)
		}
	}
	w.balances[agencyKey.Key()] = testFare
	w.pass(untilFinal)
	if fault := w.office.Fault(); fault != "" {
		t.Errorf("with money the office says %q", fault)
	}
}

func TestAnOfficeIsStuckAtRefundingOnlyWhileARefundFails(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.refusal = protocol.Busy
	w.pass(protocol.DefaultLifetime + 150)
	w.pass(10)
	w.expectFault("refunding")
	w.refusal = ""
	w.pass(0) // with no new block
	w.expectFault("")
	if balance := w.balances[keptOut.From]; balance != 100_00 {
		t.Errorf("she has %v", balance)
	}
}

func TestAGateOfAnEarlierReleaseHoldsARefundForADay(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.silent[1] = true
	for _, runs := range []int{1, 2} {
		w.pass(protocol.DefaultLifetime)
		must(w.Upload(t.Context(), (&gate.Upload{Segment: 2, Completes: w.run()}).Sign(w.terms.Chain, gateKey(1))))
		w.pass(2 * refundLife)
		if len(w.runs) != runs {
			t.Fatalf("%d blocks after its expiry there are %d payments", w.height-keptOut.Expiry, len(w.runs))
		}
	}
}
