package office

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
)

// expectFault takes "" for none.
func (w *world) expectFault(about string) {
	w.Helper()
	if fault := w.office.Fault(); !strings.Contains(fault, about) || about == "" && fault != "" {
		w.Fatalf("at block %d the office's fault is %q, want %q", w.height, fault, about)
	}
}

// N1604.
func TestARefundThatCanBePaidHidesNoneThatCannot(t *testing.T) {
	w := newWorld(t)
	for n := range 2 {
		keptOut := w.ticket(n)
		w.journal(0, keptOut, gate.Sent, gate.Shut)
		w.execute(keptOut)
		w.terms.Fare = 10
		w.restart()
		w.pass(0)
		w.pass(untilFinal / 2)
	}
	w.balances[agencyKey.Key()] = 1_00
	w.pass(43_100)
	for range 60 {
		w.pass(5)
	}
	for range untilFinal {
		w.pass(5)
		w.expectFault("refunding")
	}
}

// N1600.
func TestAnOfficeThatNoGateReachesIsNotHealthy(t *testing.T) {
	w := newWorld(t)
	w.silent = map[int]bool{0: true, 1: true}
	w.restart()
	_ = w.tryToPass(30) // a minute
	w.expectFault("")
	_ = w.tryToPass(30)
	w.expectFault("no enrolled gate")

	w.silent[0] = false
	w.pass(1)
	w.expectFault("")
	w.pass(2 * seldom)
	w.expectFault("")

	w.silent[0] = true
	w.pass(seldom)
	w.expectFault("")
	w.pass(1)
	w.expectFault("no enrolled gate")
	delete(w.gates, gateKey(1).Key())
	w.expectFault("")

	clear(w.gates)
	w.pass(0)
	w.restart()
	_ = w.tryToPass(2 * seldom)
	w.expectFault("")
}
