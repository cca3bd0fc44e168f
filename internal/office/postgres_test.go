package office

import (
	"errors"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog/pgtest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// openBeside starts another office, with a directory of its own.
func (w *world) openBeside(postgres string) *Office {
	config := w.office.config
	config.Dir = w.TempDir()
	config.Postgres = postgres
	return must(Open(config))
}

func TestBooksMoveIntoPostgreSQLAndOfficesShareThem(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Connection(pgtest.Start(t))
	w := openReleased(t)
	w.pass(1)
	w.check(w.office.ReplaceCommands(t.Context(), 0, []byte(`{"a":1}`)))
	config := w.office.config
	config.Postgres = postgres
	w.check(w.office.Close())
	offices := []*Office{must(Open(config)), w.openBeside(postgres), w.openBeside(postgres)}

	// Each takes the same piece at once, as it would if a gate's calls timed out.
	ride := w.ticket(8)
	w.execute(ride)
	w.office = offices[0]
	records := []gate.Record{w.record(gate.Sent, ride, ""), w.record(gate.Opened, ride, ""), w.record(gate.Passed, ride, "")}
	signed := w.sign(0, records...)
	var calls sync.WaitGroup
	for _, o := range offices {
		calls.Go(func() { must(o.Upload(t.Context(), signed)) })
	}
	calls.Wait()

	runs := len(w.runs)
	w.height += protocol.DefaultLifetime
	for range 12 {
		w.height += 150
		for _, w.office = range offices {
			_ = w.tryToPass(1) // the gate may have a later standing than this office's
		}
	}
	want := releasedFigures
	want.Paid = fares(3)
	want.Refunded = fares(2)
	want.Unsettled = Sum{} // it has expired
	want.Owed = fares(2)
	for _, w.office = range offices {
		w.pass(1)
		w.expect(want)
		w.expectRowsToAddUp()
		w.expectStanding(2, Owing)
		commands, changes, err := w.office.Commands(t.Context())
		if string(commands) != `{"a":1}` || changes != 1 || w.office.Agency().Serial != offices[2].Agency().Serial {
			t.Errorf("an office has the file %d, and the commands %s: %v", w.office.Agency().Serial, commands, err)
		}
	}
	if sent := w.runs[runs:]; len(sent) != 1 {
		t.Errorf("for one refund, three offices have sent %+v", sent)
	}
	w.check(offices[0].ReplaceCommands(t.Context(), 1, []byte(`{}`)))
	if err := offices[1].ReplaceCommands(t.Context(), 1, []byte(`{"b":2}`)); !errors.Is(err, protocol.Busy) {
		t.Errorf("a command that would undo another gives %v", err)
	}

	w.check(errors.Join(offices[0].Close(), offices[1].Close()))
	config.Postgres = ""
	if _, err := Open(config); !errors.Is(err, protocol.Malformed) {
		t.Errorf("an office that has lost its setting opens with %v", err)
	}
}

func TestAnOfficeThatRunsFollowsItsLogBackAndItsGatesFillItAgain(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	w := newWorld(t)
	other := w.openBeside(pgtest.Connection(server))
	w.check(w.office.Close())
	w.office = other
	w.pass(1)
	server.SQL("create table dump as select * from kestrel_log")
	w.terms.Fare = 3_00
	w.pass(1)
	keptOut := w.ticket(1)
	w.execute(keptOut)
	w.journal(1, keptOut, gate.Sent, gate.Shut)
	w.owe()
	w.pass(2 * refundLife)
	one := Sum{1, 3_00}
	want := Figures{Refused: 1, Owed: one, KeptOut: one, Refunded: one}
	w.expect(want)

	run := w.run()
	server.SQL("delete from kestrel_log; insert into kestrel_log select * from dump") // which PostgreSQL takes for no restore
	w.check(w.work())
	if w.run() == run {
		t.Error("gates are not told to send again")
	}
	w.expect(Figures{})
	w.pass(2 * refundLife)
	w.expect(want)
	w.expectStanding(0, Owing)
	if balance := w.balances[keptOut.From]; balance != 100_00 || w.office.Agency().Fare != 3_00 {
		t.Errorf("after one fare and its refund she has %v, and the fare is %v", balance, w.office.Agency().Fare)
	}
}
