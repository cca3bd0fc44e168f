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
