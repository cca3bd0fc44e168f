package office

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// passRefused is pass, for a gate that may get no standing.
func (w *world) passRefused(blocks protocol.Height) {
	if err := w.tryToPass(blocks); !errors.Is(err, protocol.Unavailable) {
		w.check(err)
	}
}

// N1158. The backup has her charge, and only the lost books had her passage.
func TestRestoredBooksRefundNoRideAtAGateThatHasDeletedItOrIsSilent(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		w := newWorld(t)
		ride := w.ticket(0)
		w.execute(ride)
		w.journal(0, ride, gate.Sent, gate.Shut)
		w.pass(0)
		backup := w.restart()
		w.journal(1, ride, gate.OpenedAtRisk, gate.Passed)
		w.pass(100_000)
		w.silent[1] = isSilent
		if !isSilent {
			w.deleteJournal(1)
		}
		w.dir = backup
		for range 2 {
			w.restart()
			for _, blocks := range []protocol.Height{1, 2 * seldom, 2 * seldom} {
				w.passRefused(blocks)
			}
		}
		if got := w.balances[ride.From]; got != 100_00-testFare {
			t.Errorf("with the gate silent: %t, a rider who made one ride has %v of her 100.00", isSilent, got)
		}
	}
}

// N1241.
func TestADebtAtASilentGateOutlivesARestoreAndItsRestarts(t *testing.T) {
	w := newWorld(t)
	backup := w.restart()
	w.owe()
	w.dir = backup
	w.silent[0] = true
	for n := 1; n < 3; n++ {
		w.restart()
		w.passRefused(100)
		w.balances[rider(n).Key()] = 0
		w.passRefused(100)
		w.passRefused(1)
		if told := w.expectStanding(0, Unknown); told.Debts != nil || told.Pass == nil {
			t.Errorf("she is told %+v", told)
		}
		w.expectStanding(n, LowBalance)
		if fault := w.office.Fault(); !strings.Contains(fault, "silent") || !slices.Equal(w.office.Report().Silent, []string{"north"}) {
			t.Errorf("the office says %q, and %+v", fault, w.office.Report())
		}
	}
	w.silent[0] = false
	w.pass(1)
	w.expectStanding(0, Owing)
	w.expectStanding(3, Good)
}

func TestRestoredBooksGiveUpAGateAfterADayOrOnceItIsStruckOff(t *testing.T) {
	for _, isStruckOff := range []bool{false, true} {
		w := newWorld(t)
		w.dir = t.TempDir()
		w.silent[0] = true
		for range 2 {
			w.restart()
			w.passRefused(0)
			w.passRefused(silenceBlocks / 2)
		}
		if got := must(w.office.Rider(rider(0).Key())); got.Standing != Unknown {
			t.Errorf("within the day her standing is %v", got.Standing)
		}
		if isStruckOff {
			delete(w.gates, gateKey(0).Key())
		} else {
			w.height++
		}
		w.pass(0)
		w.expectStanding(0, Good)
	}
}

// N1323.
func TestAGateThatWaitsForASilentOneHearsOfEmptyAccountsAndTheHeight(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(1).Key()] = 0
	w.dir = t.TempDir()
	w.silent[0] = true
	w.restart()
	for range 3 {
		w.passRefused(100)
	}
	w.expectStanding(1, LowBalance)
	if height := w.bulletin.Height(w.now()); height != w.height || !w.bulletin.InGoodStanding(2) {
		t.Errorf("the gate counts %d blocks of %d, or has barred a good rider", height, w.height)
	}
}

// N1158. Her gate has since lost its own disk, and so cannot say what is gone.
func TestEmptyBooksRefundNoOldRideAtAGateThatKnowsNothingOfIt(t *testing.T) {
	w := newWorld(t)
	ride := w.ticket(0)
	w.execute(ride)
	w.journal(0, ride, gate.Sent, gate.Shut)
	w.journal(1, ride, gate.OpenedAtRisk, gate.Passed)
	w.pass(50_000)
	w.sent[1] = nil
	w.written[1] = 0
	w.dir = t.TempDir()
	w.restart()
	w.check(w.office.followChain(t.Context()))
	for range 2 {
		w.restart()
		w.pass(1)
		w.pass(2 * refundLife)
	}
	if got := w.balances[ride.From]; got != 100_00-testFare {
		t.Errorf("a rider who made one ride has %v of her 100.00", got)
	}
}

// N1325.
func TestWhatAGateDeletedUnderItsOldKeyIsNotLost(t *testing.T) {
	w := newWorld(t)
	w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
	keptOut := w.ticket(1)
	w.journal(1, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.gates[gateKey(2).Key()] = "north"
	shown := gate.Upload{File: must(w.File(t.Context())), Deleted: gate.Deleted{Segment: 1, Size: w.written[0], Expiry: keptOut.Expiry}}
	must(w.Upload(t.Context(), shown.Sign(w.terms.Chain, gateKey(2))))
	delete(w.gates, gateKey(2).Key())
	w.pass(43_400)
	if got := w.balances[keptOut.From]; got != 100_00 {
		t.Errorf("a rider who was kept out has %v", got)
	}
}

// N1325.
func TestRestoredBooksWaitForAGateThatIsEnrolledAgainLate(t *testing.T) {
	w := newWorld(t)
	w.owe()
	w.silent[0] = true
	delete(w.gates, gateKey(0).Key())
	w.dir = t.TempDir()
	w.restart()
	w.passRefused(1)
	w.gates[gateKey(0).Key()] = "north"
	w.passRefused(1)
	if got := must(w.office.Rider(rider(0).Key())); got.Standing != Unknown {
		t.Errorf("a debtor is told that her standing is %v", got.Standing)
	}
}

// N1327.
func TestAListThatLacksAGateGivesItsDebtorNoStanding(t *testing.T) {
	w := newWorld(t)
	w.owe()
	w.silent[0] = true
	delete(w.gates, gateKey(0).Key())
	w.dir = t.TempDir()
	w.restart()
	w.passRefused(1)
	w.gates[gateKey(0).Key()] = "north"
	w.passRefused(1)
	if w.bulletin.InGoodStanding(0) {
		t.Error("a debtor has standing at the other gate")
	}
}

// N1327.
func TestRestoredBooksWaitForAsManyGatesAsTheLostOnesHad(t *testing.T) {
	for _, end := range []string{"it reports", "it is listed and struck off", "a day passes"} {
		w := newWorld(t)
		w.owe()
		w.silent[0] = true
		delete(w.gates, gateKey(0).Key())
		w.dir = t.TempDir()
		for n := 1; n < 3; n++ {
			w.balances[rider(n).Key()] = 0 // so that the other gate makes an edition of its own
			w.restart()
			w.passRefused(1)
			w.passRefused(1)
			w.expectStanding(0, Unknown)
			w.expectStanding(n, LowBalance)
		}
		if fault := w.office.Fault(); !strings.Contains(fault, "lacks 1") {
			t.Errorf("the office says %q", fault)
		}
		w.balances[rider(1).Key()] = 100_00
		switch end {
		case "it reports":
			w.gates[gateKey(0).Key()] = "north"
			w.silent[0] = false
		case "it is listed and struck off":
			w.gates[gateKey(0).Key()] = "north"
			w.passRefused(1)
			delete(w.gates, gateKey(0).Key())
		default:
			w.mine(silenceBlocks)
		}
		w.pass(1)
		w.expectStanding(1, Good)
	}
}

func TestAGateThatWasStruckOffBeforeARestoreIsNotWaitedFor(t *testing.T) {
	w := newWorld(t)
	w.silent[0] = true
	delete(w.gates, gateKey(0).Key())
	w.pass(1)
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.expectStanding(0, Good)
}

// N1478.
func TestAGateThatWasStruckOffWhileAnotherWasSilentIsNotWaitedFor(t *testing.T) {
	w := newWorld(t)
	w.gates[gateKey(2).Key()] = "retired"
	w.silent[0] = true
	w.restart()
	w.pass(1)
	delete(w.gates, gateKey(2).Key())
	w.pass(1)
	w.silent[0] = false
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.expectStanding(0, Good)
}

// N1478.
func TestAGateThatReturnsWithTheEditionOfAMendedLossBeginsNoOther(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	lost := w.edition
	issued := w.now()
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.pass(1)
	w.waitForNorth()
	w.showEdition(1, lost, issued)
	w.expectRestore(false)
	w.waitForNorth()
	w.showEdition(1, gate.NewEdition(2, 2), w.now())
	w.expectRestore(true)
}

func (w *world) showEdition(n int, edition gate.Edition, issued time.Time) {
	shown := gate.Upload{File: must(w.File(w.Context())), Edition: edition, Issued: issued}
	must(w.Upload(w.Context(), shown.Sign(w.terms.Chain, gateKey(n))))
}

// expectRestore checks whether an office that has a silent gate takes its books for a backup's.
func (w *world) expectRestore(want bool) {
	w.Helper()
	w.passRefused(1)
	if fault := w.office.Fault(); strings.Contains(fault, "older") != want {
		w.Errorf("the office says %q; want a restore: %t", fault, want)
	}
}

// N1540.
func TestConvertedBooksTakeOnlyALaterEditionForALoss(t *testing.T) {
	for _, isLater := range []bool{false, true} {
		w := newWorld(t)
		issued := w.now()
		w.pass(100)
		w.check(w.office.books.update(nil, func(_ []*fare, totals *totals, _ change) { totals.Converted = false }))
		w.height++
		if isLater {
			issued = w.now()
		}
		w.waitForNorth()
		w.waitForNorth()
		w.showEdition(1, 7, issued)
		w.expectRestore(isLater)
	}
}

// N1373.
func TestANewGateGetsNoStandingWhileRestoredBooksWaitForASilentOne(t *testing.T) {
	w := newWorld(t)
	w.owe()
	w.dir = t.TempDir()
	w.silent[0] = true
	w.restart()
	w.passRefused(100)
	w.passRefused(100)
	w.bulletin = must(gate.OpenBulletin(gate.BulletinConfig{Dir: new(disktest.Disk), File: must(w.File(t.Context())), Now: w.now, Office: w}))
	w.passRefused(1)
	w.expectStanding(0, Unknown)
	if height := w.bulletin.Height(w.now()); height != w.height {
		t.Errorf("the gate counts %d blocks of %d", height, w.height)
	}
	w.silent[0] = false
	w.pass(1)
	w.expectStanding(1, Good)
}

// waitForNorth starts the office while that gate is silent.
func (w *world) waitForNorth() {
	w.silent[0] = true
	w.restart()
	w.passRefused(100)
	w.passRefused(100)
}

func (w *world) newBulletin() *gate.Bulletin {
	return must(gate.OpenBulletin(gate.BulletinConfig{Dir: new(disktest.Disk), File: must(w.File(w.Context())), Now: w.now, Office: w}))
}

// N1378.
func TestAFreshBackupOfAnOldOfficeWaitsForAGateThatItNeverHeard(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		w := newWorld(t)
		w.pass(2 * silenceBlocks)
		backup := w.restart()
		w.gates[gateKey(2).Key()] = "east"
		w.pass(1)
		if !isListed {
			delete(w.gates, gateKey(2).Key())
		}
		w.dir = backup
		w.restart()
		w.passRefused(100)
		w.expectStandingTold(0, Unknown)
		w.pass(silenceBlocks + 1)
		w.expectStanding(0, Good)
	}
}

func (w *world) expectStandingTold(n int, want Standing) {
	w.Helper()
	if got := must(w.office.Rider(rider(n).Key())).Standing; got != want {
		w.Errorf("rider %d is told %v, want %v", n, got, want)
	}
}

// N1378.
func TestBooksWhoseListIsShortRefundNothing(t *testing.T) {
	w := newWorld(t)
	ride := w.ticket(0)
	ride.Expiry = w.height + 1000
	ride.Sign(w.terms.Chain, rider(0))
	w.execute(ride)
	w.journal(0, ride, gate.Sent, gate.Opened, gate.Passed)
	w.journal(1, ride, gate.Sent, gate.Shut)
	w.pass(0)
	delete(w.gates, gateKey(0).Key())
	w.dir = t.TempDir()
	w.waitForNorth()
	for range 8 {
		w.passRefused(refundLife)
	}
	if got := w.balances[ride.From]; got != 100_00-testFare {
		t.Errorf("a rider who made one ride has %v of her 100.00", got)
	}
}

// N1378.
func TestAGateWithTheBackupsEditionGainsNoStandingWhileTheBooksWait(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(0).Key()] = 0
	w.pass(1)
	away := w.newBulletin()
	w.check(away.Refresh(t.Context()))
	backup := w.restart()
	w.owe()
	w.balances[rider(2).Key()] = 0 // for an edition that the backup lacks
	w.pass(1)
	w.dir = backup
	w.waitForNorth()
	if _ = away.Refresh(t.Context()); away.InGoodStanding(0) || !away.InGoodStanding(1) {
		t.Error("a debtor has gained standing, or another has lost it")
	}
}

// N1378.
func TestBooksRememberThroughARestartThatTheyWentBack(t *testing.T) {
	w := newWorld(t)
	w.owe()
	w.dir = t.TempDir()
	w.waitForNorth()
	w.silent[1] = true
	w.waitForNorth()
	fresh := w.newBulletin()
	if _ = fresh.Refresh(t.Context()); fresh.InGoodStanding(0) {
		t.Error("a debtor has standing at a new gate")
	}
	clear(w.silent)
	w.pass(1)
	w.pass(1)
	w.alone = true
	w.restart()
	w.pass(1) // whole books need no follower
	w.expectStanding(0, Owing)
}
