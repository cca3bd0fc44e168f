package office

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
)

// reopenOn starts the office on other books.
func (w *world) reopenOn(files vfs.FS) {
	config := w.office.config
	config.files = files
	w.check(w.office.Close())
	w.office = must(Open(config))
}

// losePower leaves the books with only what was synced.
func (w *world) losePower() {
	w.reopenOn(w.office.config.files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
}

func TestAJournalThatWasAnsweredSurvivesAPowerCut(t *testing.T) {
	w := newWorld(t)
	w.reopenOn(vfs.NewCrashableMem())
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed)
	w.losePower()
	w.pass(0)
	if got := w.office.Report().Unsettled; got != fares(1) {
		t.Errorf("the gate has deleted a fare, and the books have %+v", got)
	}
}

func TestAFileThatWasServedSurvivesAPowerCut(t *testing.T) {
	w := newWorld(t)
	w.reopenOn(vfs.NewCrashableMem())
	served := *w.office.Agency()
	ticket := w.ticket(0)
	w.losePower() // no time has passed, so only the stored file can raise the serial
	served.Serial++
	if !bytes.Equal(must(w.File(t.Context())), must(served.Sign(agencyKey))) {
		t.Error("it serves another file than the next of the one that it had")
	}
	w.terms.Fare++
	w.losePower()
	if w.office.Agency().Serial != served.Serial+1 || !w.office.terms.Load().isFare(&ticket) {
		t.Error("it has forgotten the file, and so the fares that it has named")
	}
}
