package office

import (
	"strings"
	"testing"
)

// expectFault takes "" for none.
func (w *world) expectFault(about string) {
	w.Helper()
	if fault := w.office.Fault(); !strings.Contains(fault, about) || about == "" && fault != "" {
		w.Fatalf("at block %d the office's fault is %q, want %q", w.height, fault, about)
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
	w.restart()
	_ = w.tryToPass(2 * seldom)
	w.expectFault("")
}
