package office

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// liveAsReleased is what the office of 27ebbd79 was run through, to write testdata/27ebbd79. Rider 0 has paid, 1 has shown
// a ticket twice, 2 owes, 3 has repaid, 4 has been refunded, 5 is kept out, 6 is unsettled and 7 was declined.
func (w *world) liveAsReleased() {
	owe := func(n int) {
		closed := w.ticket(n)
		w.upload(0, w.record(gate.OpenedAtRisk, closed, ""), w.record(gate.Passed, closed, ""), w.record(gate.Settled, closed, protocol.Spent))
	}
	pay := func(n int, events ...gate.Event) protocol.Request {
		ticket := w.ticket(n)
		w.execute(ticket)
		w.journal(0, ticket, events...)
		return ticket
	}
	pay(0, gate.Sent, gate.Opened, gate.Passed)
	w.journal(1, pay(1, gate.OpenedAtRisk, gate.Passed, gate.Settled), gate.OpenedAtRisk, gate.Passed)
	owe(2)
	owe(3)
	pay(4, gate.Sent, gate.Shut)
	w.pass(0)
	w.pass(100)
	w.execute(w.pay(3, w.expectStanding(3, Owing).Debts[0].RepayOrder))
	w.pass(43_400)
	w.pass(2 * refundLife)
	pay(5, gate.Sent, gate.Shut)
	w.journal(1, w.ticket(6), gate.OpenedAtRisk, gate.Passed)
	w.journal(1, w.ticket(7), gate.Sent, gate.Declined)
	w.pass(0)
	w.pass(100)
}

var releasedFigures = Figures{
	Refused: 3, Paid: fares(2), ShownTwice: fares(1), Owed: fares(1), Repaid: fares(1), KeptOut: fares(2), Refunded: fares(1), Unsettled: fares(1),
}

// openReleased has the chain and the gates of that day, and the books that 27ebbd79 wrote of it.
func openReleased(t *testing.T) *world {
	w := newWorld(t)
	w.liveAsReleased()
	w.dir = t.TempDir()
	w.check(os.CopyFS(w.dir, os.DirFS("testdata/27ebbd79")))
	w.restart()
	return w
}

func TestBooksOfFormat2OpenWhole(t *testing.T) {
	w := openReleased(t)
	w.check(w.office.keepBooks(t.Context()))
	w.expect(releasedFigures)
	runs := len(w.runs)
	w.pass(1)
	w.pass(2 * refundLife)
	w.expect(releasedFigures)
	w.expectRowsToAddUp()
	if len(w.runs) != runs {
		t.Errorf("the office has sent %+v", w.runs[runs:])
	}
	w.expectStanding(3, Good)
	w.execute(w.pay(2, w.expectStanding(2, Owing).Debts[0].RepayOrder))
	w.pass(100)
	w.expectStanding(2, Good)
}

func TestReleasedBooksKeepTheirDebtsAndRefundsThoughFollowersHavePruned(t *testing.T) {
	w := openReleased(t)
	w.floor = w.height - protocol.DefaultLifetime // which has the payments, and the repayment
	runs := len(w.runs)
	w.pass(1)
	w.expect(releasedFigures)
	w.expectStanding(2, Owing)
	w.expectStanding(3, Good)
	w.expectFault("")
	w.pass(protocol.DefaultLifetime)
	w.pass(2 * refundLife)
	if sent := w.runs[runs:]; len(sent) != 1 || sent[0].To != rider(5).Key() {
		t.Errorf("only rider 5 has anything to get back, and the office has sent %+v", sent)
	}
}

func TestCarryingOverCanBeginAgainAfterACrash(t *testing.T) {
	w := openReleased(t)
	w.pass(1)
	w.check(os.Rename(filepath.Join(w.dir, oldBooksDir+carriedSuffix), filepath.Join(w.dir, oldBooksDir)))
	w.restart()
	w.pass(1)
	w.expect(releasedFigures)
}

// Its taps at 3.50 were set aside, since those books never named that fare.
func TestBooksOfFormat1OpenWhole(t *testing.T) {
	w := newWorld(t)
	w.dir = t.TempDir()
	w.check(os.CopyFS(w.dir, os.DirFS("testdata/8ffac259")))
	w.height += 1000
	w.restart()
	w.check(w.office.keepBooks(t.Context()))
	w.expect(Figures{Refused: 1, Paid: fares(1), Unsettled: Sum{2, testFare + 3_50}, Owed: fares(1), KeptOut: fares(1)})
	w.expectRowsToAddUp()
	lost := w.terms
	lost.Serial = 1 << 40
	must(w.Upload(t.Context(), (&gate.Upload{File: must(lost.Sign(agencyKey))}).Sign(w.terms.Chain, gateKey(0))))
	if w.office.Agency().Serial <= lost.Serial {
		t.Error("the gate's file keeps out the office's")
	}
}

// G11.
func TestCarriedJournalsCountOnceWhenTheyAreSentAgainUnderANewKey(t *testing.T) {
	w := openReleased(t)
	for n := range 2 {
		w.gates[gateKey(2+n).Key()] = "rekeyed"
		for _, upload := range w.sent[n] {
			must(w.Upload(t.Context(), upload.Sign(w.terms.Chain, gateKey(2+n))))
		}
	}
	w.pass(1)
	w.expect(releasedFigures)
	w.expectRowsToAddUp()
}
