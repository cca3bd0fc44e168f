package office

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

// republish makes more editions than books keep.
func (w *world) republish() {
	p := &w.office.publisher
	for range 3 {
		c := w.office.store.begin()
		var last uint64
		if len(p.steps) > 0 {
			last = p.steps[len(p.steps)-1].number
		}
		for n := last + 1; n%(maxEditions/2) != 0; n++ { // one by one they would take a minute
			p.steps = append(p.steps, step{number: n, from: gate.Edition(n)})
			c.set(tableEditions.key(number(n)), number(n))
		}
		w.check(p.advance(c, p.standing, gate.NewEdition(2, 2), w.office.books.summary().Entered))
	}
}

// N1542.
func TestOldBooksTellALostEditionFromOneThatTheyHaveForgotten(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		w := newWorld(t)
		w.pass(1)
		edition := w.edition
		issued := w.now()
		w.pass(1)
		w.republish()
		w.height++
		if isLost {
			edition = gate.NewEdition(2, 2)
			issued = w.now()
		}
		w.silent[1] = true
		w.waitForNorth()
		w.republish() // while no gate reaches it
		w.waitForNorth()
		w.showEdition(1, edition, issued)
		w.expectRestore(isLost)
	}
}

// N1543.
func TestRestoredBooksWaitForGatesThatHaveReplacedOthers(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	enrol := func(first, second int) {
		for n := 2; n < 6; n++ {
			delete(w.gates, gateKey(n).Key())
		}
		w.gates[gateKey(first).Key()] = "east"
		w.gates[gateKey(second).Key()] = "west"
	}
	enrol(2, 3)
	w.pass(1)
	backup := w.restart()
	enrol(4, 5)
	w.pass(1)
	enrol(2, 3)
	w.dir = backup
	w.restart()
	w.passRefused(1)
	for _, c := range []struct {
		listed int
		fault  string
	}{{1, "lacks 2"}, {4, "lacks 1"}} {
		enrol(0, c.listed)
		w.passRefused(100)
		enrol(0, 1)
		w.passRefused(1)
		w.expectStandingTold(0, Unknown)
		if fault := w.office.Fault(); !strings.Contains(fault, c.fault) {
			t.Errorf("the office says %q, want %q", fault, c.fault)
		}
	}
	enrol(0, 5)
	w.passRefused(1)
	enrol(0, 1)
	w.pass(1)
	w.expectStanding(0, Good)
}

func TestEmptyBooksWaitForAGateThatHasReplacedAnother(t *testing.T) {
	knownbug.Open(t, "N1543")
	w := newWorld(t)
	w.owe()
	w.silent[0] = true
	delete(w.gates, gateKey(0).Key())
	w.gates[gateKey(2).Key()] = "replaced"
	w.dir = t.TempDir()
	w.restart()
	w.passRefused(1)
	delete(w.gates, gateKey(2).Key())
	w.passRefused(1)
	w.expectStandingTold(0, Unknown)
}

// N1544. A gate shows its lost edition at each report, until it has fetched the new standing.
func TestEmptyBooksWaitForNoGateThatWasRetiredLongAgo(t *testing.T) {
	for _, isDated := range []bool{true, false} {
		w := newWorld(t)
		w.gates[gateKey(2).Key()] = "retired"
		w.pass(1)
		delete(w.gates, gateKey(2).Key())
		w.pass(1)
		lost := w.office.publisher.edition
		var issued time.Time
		if isDated {
			issued = w.now()
		}
		w.dir = t.TempDir()
		w.restart()
		w.pass(1)
		w.showEdition(1, lost, issued)
		w.expectRestore(false)
		w.expectStandingTold(0, Good)
		w.restart()
		w.expectRestore(false)
	}
}

func TestAGateThatIsListedAfterTheWaitCanShowThatTheListIsStillShort(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	issued := w.now()
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.expectRestore(false)
	w.gates[gateKey(2).Key()] = "east"
	w.showEdition(2, gate.NewEdition(4, 4), issued)
	w.passRefused(1)
	delete(w.gates, gateKey(2).Key())
	w.expectRestore(true)
}

func TestBooksThatArePutBackWaitForNoGateThatNeverExisted(t *testing.T) {
	knownbug.Open(t, "N1693")
	w := newWorld(t)
	for n := range 130 {
		w.gates[gateKey(2+n).Key()] = "retired"
	}
	w.pass(1)
	for n := range 130 {
		delete(w.gates, gateKey(2+n).Key())
	}
	w.pass(1)
	books := w.restart()
	w.dir = t.TempDir()
	w.restart()
	w.pass(1)
	w.dir = books
	w.restart()
	_ = w.tryToPass(1)
	w.expectFault("")
}
