package office

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keepOnly lets blocks pass with no repricing and no review, which would mend whatever the matching had got wrong.
func (w *world) keepOnly(blocks protocol.Height) {
	w.Helper()
	w.check(w.office.keepBooks(w.Context()))
	w.height += blocks
	w.check(w.office.followChain(w.Context()))
	w.check(w.office.clerk.ReadChain(w.Context()))
	w.check(w.office.keepBooks(w.Context()))
}

// ridePlainly reports a ride of the block in which the ticket was made, since the operator confirms none later than it runs the payment.
func (w *world) ridePlainly(n int, ticket protocol.Request) {
	var records []gate.Record
	for _, event := range []gate.Event{gate.Sent, gate.Opened, gate.Passed} {
		records = append(records, w.record(event, ticket, ""))
		records[len(records)-1].Time = w.now().Add(-time.Duration(w.height-ticket.Nonce.Order().Height()) * w.blockTime)
	}
	w.upload(n, records...)
}

func TestAPlainRideAndItsPaymentReckonNobodyEvenAcrossARestart(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t)
		w.terms.BlockTimeMs = 2_000
		w.reopenOn(vfs.NewCrashableMem())
		w.pass(0)
		ticket := w.ticket(0)
		w.execute(ticket)
		w.ridePlainly(0, ticket)
		w.keepOnly(1)
		w.expect(Figures{Unsettled: fares(1)})
		if restarts {
			w.check(w.office.store.db.LogData(nil, pebble.Sync))
			w.losePower()
			w.check(w.office.followChain(t.Context()))
		}
		w.keepOnly(protocol.FinalityDepth)
		w.expect(Figures{Paid: fares(1)})
		if state := w.office.books.state.Load(); state.Matched != state.Read.Number || len(w.office.books.awaited.rides) > 0 {
			t.Errorf("it still waits, with %+v", state)
		}
		if row := must(w.office.store.get(tableRiders.key(ticket.From[:]))); row != nil {
			t.Error("she has been reckoned")
		}
	}
}

func TestALateRideIsNotUnsettledWhateverItsGatesClockSays(t *testing.T) {
	for _, want := range []Figures{{Taps: 1, Paid: fares(1)}, {Taps: 2, Paid: fares(1), ShownTwice: fares(1)}} {
		w := newWorld(t)
		w.terms.BlockTimeMs = 2_000
		w.reopenOn(vfs.NewMem())
		w.pass(0)
		ticket := w.ticket(0)
		w.execute(ticket)
		if want.Taps == 2 {
			w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed, gate.Settled)
		}
		w.silent[1] = true
		w.pass(2 * untilFinal)
		w.pass(2 * seldom)
		w.upload(1, w.record(gate.Sent, ticket, ""), w.record(gate.Opened, ticket, ""), w.record(gate.Passed, ticket, "")) // dated now
		w.keepOnly(0)
		if got := w.office.Report().Figures; got != want {
			t.Errorf("the books have %+v, want %+v", got, want)
		}
	}
}

// Every order of a ticket's news must give the totals that its rows do, after each piece of it.
func TestPlainRidesInAnyOrderGiveTheTotalsOfTheirRows(t *testing.T) {
	type piece func(w *world, ticket protocol.Request)
	pieces := []piece{
		func(w *world, ticket protocol.Request) { w.ridePlainly(0, ticket) },
		func(w *world, ticket protocol.Request) {
			w.execute(ticket)
			w.keepOnly(untilFinal + 1)
		},
		func(w *world, ticket protocol.Request) { w.journal(1, ticket, gate.OpenedAtRisk, gate.Passed) },
		func(w *world, ticket protocol.Request) { w.journal(1, ticket, gate.Sent, gate.Shut) },
		func(w *world, ticket protocol.Request) { // which has her reckoned
			ticket.Nonce += protocol.Tries << 20
			w.journal(1, ticket, gate.Sent, gate.Declined)
		},
	}
	w := newWorld(t)
	w.terms.BlockTimeMs = 2_000
	w.reopenOn(vfs.NewMem())
	w.pass(0)
	n := 0
	for a := range pieces {
		for b := range pieces {
			for c := range pieces {
				if a == b || b == c || a == c {
					continue
				}
				n++
				ticket := w.ticket(n)
				for _, i := range []int{a, b, c} {
					pieces[i](w, ticket)
					w.keepOnly(0)
					w.expectRowsToAddUp()
				}
			}
		}
	}
}
