package office

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// G1.
func TestAFareThatTheBooksNeverSawCountsOnceTheyLearnOfIt(t *testing.T) {
	w := newWorld(t)
	w.terms.Fare = 3_50
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	w.pass(1)
	w.expect(Figures{Foreign: 1})
	w.restart()
	w.pass(1)
	w.expect(Figures{Unsettled: Sum{1, 3_50}})
}

// G1.
func TestRestoredBooksGiveGatesTheirFareButNotTheirStanding(t *testing.T) {
	w := newWorld(t)
	backup := w.restart()
	w.terms.Fare = 3_50
	w.restart()
	w.owe()
	w.dir = backup
	w.terms.Fare = testFare
	w.alone = true
	w.restart()
	w.check(w.office.followChain(t.Context()))
	_ = w.bulletin.Refresh(t.Context()) // it is refused
	if _, err := w.office.Rider(rider(0).Key()); err == nil || w.bulletin.InGoodStanding(0) {
		t.Error("a debtor has the standing of the backup")
	}
	if _, err := w.office.fareNews(rider(0).Key(), nil); err == nil {
		t.Error("she is told what the backup says of her tickets")
	}
	if fare := w.bulletin.Agency().Fare; fare != testFare {
		t.Errorf("gates charge %v", fare)
	}
}

// N1361.
func TestEmptyBooksCountAnOldGatesTapsAtAnEarlierFare(t *testing.T) {
	loseBooksAfterFareBecomes(t, 3_00)
}

func TestEmptyBooksCountAnOldGatesTapsAtAFareThatWasCut(t *testing.T) {
	knownbug.Open(t, "N1361")
	loseBooksAfterFareBecomes(t, 2_50)
}

func loseBooksAfterFareBecomes(t *testing.T, fare protocol.Amount) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	w.terms.Fare = fare
	w.restart()
	w.pass(1)
	w.expect(Figures{Unsettled: fares(1)})
	w.dir = t.TempDir()
	w.restart()
	w.upload(0) // a gate of 8ffac259 hands in its journal again, but none of the agency's files
	w.check(w.office.enterJournals(t.Context()))
	w.expect(Figures{Unsettled: fares(1)})
	w.expectRowsToAddUp()
}

// N1361.
func TestAStolenGateGetsNoSmallerPaymentToTheAgencyRefunded(t *testing.T) {
	w := newWorld(t)
	w.terms.Fare = 1_00
	sale := w.ticket(0)
	w.terms.Fare = testFare
	w.execute(sale)
	w.journal(0, sale, gate.Sent, gate.Shut)
	for _, want := range []protocol.Amount{99_00, 100_00} {
		for _, blocks := range []protocol.Height{1, 44_000, 2 * refundLife, 2 * refundLife} {
			w.pass(blocks)
		}
		if got := w.balances[sale.From]; got != want {
			t.Fatalf("with a fare of %v, she has %v", w.terms.Fare, got)
		}
		w.terms.Fare = sale.Amount
		w.restart()
	}
}

// N1361. Gates of 8ffac259 show no edition.
func TestOldGatesGetTheStandingOfEmptyBooksOnceAllHaveReported(t *testing.T) {
	for _, isListedLate := range []bool{false, true} {
		hearOldGates(t, 1000, isListedLate)
		hearOldGates(t, 10_000, isListedLate)
	}
}

func hearOldGates(t *testing.T, blocks protocol.Height, isListedLate bool) {
	w := newWorldOf(t, 10*time.Millisecond)
	if isListedLate {
		delete(w.gates, gateKey(1).Key())
	}
	w.dir = t.TempDir()
	w.restart()
	for _, n := range []int{0, 0, 1} {
		w.gates[gateKey(n).Key()] = []string{"north", "south"}[n]
		w.upload(n)
		w.height += blocks
		o := w.office
		w.check(errors.Join(o.sweep(t.Context()), o.followChain(t.Context()), o.enterJournals(t.Context()), o.reviewFares(t.Context()), o.publish()))
		if err := w.bulletin.Refresh(t.Context()); (err == nil) != (n == 1) {
			t.Errorf("with %d gates of 2 heard, a gate gets %v", n+1, err)
		}
	}
}

func TestBooksOfFormat1OpenWhole(t *testing.T) {
	w := newWorld(t)
	w.dir = t.TempDir()
	w.check(os.CopyFS(w.dir, os.DirFS("testdata/8ffac259")))
	w.restart()
	want := Figures{Refused: 1, Paid: fares(1), Unsettled: fares(1), Owed: fares(1), KeptOut: fares(1), Foreign: 2}
	w.expect(want)
	lost := w.terms
	lost.Fare = 3_50
	lost.Serial = 1 << 40
	upload := gate.Upload{File: must(lost.Sign(agencyKey))}
	must(w.Upload(t.Context(), upload.Sign(w.terms.Chain, gateKey(0))))
	w.check(w.office.enterJournals(t.Context()))
	want.Foreign = 0
	want.Unsettled = Sum{2, testFare + 3_50}
	w.expect(want)
	if w.office.Agency().Serial <= lost.Serial {
		t.Error("the gate's file keeps out the office's")
	}
}

// G1.
func TestEmptyBooksWaitForTheirListOfGatesAndThenForTheGates(t *testing.T) {
	w := newWorld(t)
	w.owe()
	enrolled := w.gates
	w.gates = nil
	w.dir = t.TempDir()
	w.restart()
	for _, gates := range []map[protocol.Key]string{nil, enrolled} {
		w.height += 100
		w.gates = gates
		w.check(errors.Join(w.office.sweep(t.Context()), w.office.followChain(t.Context()), w.office.reviewFares(t.Context()), w.office.publish()))
		if err := w.bulletin.Refresh(t.Context()); err == nil || w.bulletin.InGoodStanding(0) {
			t.Fatalf("with %d gates enrolled and none heard, a debtor has standing", len(gates))
		}
	}
	w.pass(0)
	w.expectStanding(0, Owing)
}

// G1.
func TestRidesCountAgainstAnAccountThatIsReadAfterThem(t *testing.T) {
	w := newWorld(t)
	for range gate.DefaultLimits.Key {
		w.journal(0, w.ticket(200), gate.OpenedAtRisk, gate.Passed)
	}
	w.pass(1)
	w.keys = append(w.keys, rider(200).Key())
	w.balances[rider(200).Key()] = 100_00
	w.pass(1)
	w.expectStanding(200, AtLimit)
}

func TestAStrangerCannotSayThatTheBooksWentBack(t *testing.T) {
	w := newWorld(t)
	w.alone = true
	w.restart()
	w.pass(1)
	if _, err := w.Standing(t.Context(), 12345); err == nil {
		t.Error("an edition that the books lack is replaced, with no follower")
	}
	w.pass(1)
	w.expectStanding(0, Good)
}

// N1160.
func TestADebtThatABackupHadNotEnteredCountsAtOnce(t *testing.T) {
	w := newWorld(t)
	closed := w.ticket(0)
	w.upload(0, w.record(gate.OpenedAtRisk, closed, ""), w.record(gate.Passed, closed, ""), w.record(gate.Settled, closed, protocol.Spent))
	w.restart()
	w.height += 500
	w.check(w.office.followChain(t.Context()))
	w.pass(0)
	w.expectStanding(0, Owing)
}

func TestALostListOfGatesDoesNotMeanThatAllHaveReported(t *testing.T) {
	w := newWorld(t)
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.Sent, gate.Shut)
	w.execute(ticket)
	w.pass(0)
	w.gates = nil
	w.silent = map[int]bool{0: true, 1: true}
	w.pass(44_000)
	w.pass(100)
	w.expect(Figures{Refused: 1, KeptOut: fares(1)})
}

// N1162.
func TestAGateThatReturnsLateKeepsItsStandingAndHearsOfExits(t *testing.T) {
	w := newWorld(t)
	backup := w.restart()
	w.owe()
	w.dir = backup
	w.restart()
	w.height += 100
	w.check(errors.Join(w.office.sweep(t.Context()), w.office.followChain(t.Context()), w.office.reviewFares(t.Context()), w.office.publish()))
	w.alone = true
	w.queue = append(w.queue, protocol.Entry{Height: w.height + 1, Request: protocol.NewExit(w.terms.Chain, rider(7), w.height)})
	for range 3 {
		if err := w.bulletin.Refresh(t.Context()); err == nil || w.bulletin.InGoodStanding(0) {
			t.Fatal("a debtor has the standing of the backup")
		}
		shown := gate.Upload{File: must(w.File(t.Context())), Edition: w.edition}
		must(w.Upload(t.Context(), shown.Sign(w.terms.Chain, gateKey(0))))
		w.upload(0)
		w.height += 100
		w.check(errors.Join(w.office.enterJournals(t.Context()), w.office.followChain(t.Context())))
	}
	if _, err := w.office.Rider(rider(0).Key()); err == nil || w.bulletin.InGoodStanding(7) || !w.bulletin.InGoodStanding(8) {
		t.Error("wallets are answered, or the gate has not heard of just that exit")
	}
	w.alone = false
	w.pass(1)
	w.expectStanding(0, Owing)
}

// N1158.
func TestEmptyBooksRefundNoChargeWhosePassageMayHaveBeenDeleted(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		w := newWorld(t)
		old := w.ticket(0)
		w.execute(old)
		if isLost {
			w.journal(0, old, gate.Sent, gate.Shut)
			w.journal(1, old, gate.OpenedAtRisk, gate.Passed)
		}
		late := w.record(gate.Sent, old, "")
		w.pass(0)
		w.pass(50_000)
		recent := w.ticket(1)
		w.journal(0, recent, gate.Sent, gate.Shut)
		w.execute(recent)
		want := protocol.Amount(100_00)
		if isLost {
			want -= testFare
			w.sent[1] = nil
			w.written[1] = 0
			w.dir = t.TempDir()
		} else {
			w.upload(0, late) // of a gate that was away, and she was kept out
		}
		w.restart()
		for _, blocks := range []protocol.Height{1, 44_000, 2 * refundLife} {
			w.pass(blocks)
		}
		if w.balances[old.From] != want || w.balances[recent.From] != 100_00 {
			t.Errorf("with the books lost: %t, the riders have %v and %v", isLost, w.balances[old.From], w.balances[recent.From])
		}
	}
}

func TestEmptyBooksThatRestartAtOnceRefundNoRideThatWasMade(t *testing.T) {
	for _, starts := range []int{1, 2} {
		w := newWorld(t)
		ride := w.ticket(0)
		w.execute(ride)
		w.journal(0, ride, gate.Sent, gate.Shut)
		w.journal(1, ride, gate.OpenedAtRisk, gate.Passed)
		w.pass(0)
		w.pass(50_000)
		w.sent[1] = nil // that gate has deleted her passage
		w.written[1] = 0
		w.dir = t.TempDir()
		for range starts {
			w.restart()
			w.check(errors.Join(w.office.sweep(t.Context()), w.office.followChain(t.Context())))
		}
		for _, blocks := range []protocol.Height{1, 44_000, 2 * refundLife} {
			w.pass(blocks)
		}
		if got := w.balances[ride.From]; got != 100_00-testFare {
			t.Errorf("after %d starts of the office, a rider who made one ride has %v of her 100.00", starts, got)
		}
	}
}

func TestRestoredBooksThatHearNoGateTellNoDebtorThatSheOwesNothing(t *testing.T) {
	w := newWorld(t)
	backup := w.restart()
	w.owe()
	w.expectStanding(0, Owing)
	w.dir = backup
	w.restart()
	for _, blocks := range []protocol.Height{0, 100} {
		w.height += blocks
		w.check(errors.Join(w.office.sweep(t.Context()), w.office.followChain(t.Context()), w.office.reviewFares(t.Context()), w.office.publish()))
		if got, err := w.office.Rider(rider(0).Key()); err == nil && got.Standing != Owing && (got.Standing != Unknown || got.Debts != nil) {
			t.Errorf("%d blocks after the restore, a debtor is told that her standing is %v", blocks, got.Standing)
		}
	}
	w.pass(1)
	w.expectStanding(0, Owing)
}

// N1370. Only the office had heard the refusal, which left no receipt.
func TestADebtThatLostBooksFoundByCollectingGivesNoStanding(t *testing.T) {
	w := newWorld(t)
	ridden := w.ticket(0)
	w.journal(0, ridden, gate.OpenedAtRisk, gate.Passed)
	w.refusal = protocol.Spent
	w.pass(ridden.Expiry - collectBefore - w.height)
	w.pass(untilFinal)
	w.expectStanding(0, Owing)
	w.dir = t.TempDir()
	for range 2 {
		w.restart()
		w.pass(1)
		if told := w.expectStanding(0, Unknown); told.Debts != nil {
			t.Error("she is told that she owes nothing")
		}
		w.expectStanding(1, Good)
	}
	w.pass(untilFinal)
	w.expectStanding(0, Owing)
}

// N1370. When a fare is due depends on the order in which its gates are heard.
func TestRestoredBooksLookUpARideThatLostOnesFoundToHaveFailed(t *testing.T) {
	w := newWorld(t)
	ridden := w.ticket(0)
	w.balances[ridden.From] = 0
	declined := []gate.Record{w.record(gate.Sent, ridden, ""), w.record(gate.Declined, ridden, w.execute(ridden))}
	w.balances[ridden.From] = 100_00
	w.pass(100)
	w.journal(1, ridden, gate.OpenedAtRisk, gate.Passed)
	w.upload(0, declined...)
	w.pass(0)
	w.expectStanding(0, Owing)
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.expectStanding(0, Owing)
}

func TestARefusedFareThatProvesPaidGivesHerStandingBack(t *testing.T) {
	w := newWorld(t)
	ridden := w.ticket(0)
	w.journal(0, ridden, gate.OpenedAtRisk, gate.Passed)
	w.upload(0, w.record(gate.Settled, ridden, protocol.InsufficientFunds))
	w.execute(ridden)
	w.pass(1)
	w.expectStanding(0, Unknown)
	w.restart()
	w.pass(untilFinal)
	w.expectStanding(0, Good)
}
