package office

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N1473.
func TestTheOfficeHaltsIfTheChainHasLostAFinalBlock(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"it is shorter": func(w *world) { w.height-- },
		"it has grown again": func(w *world) {
			w.height += 500
			w.fork++
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pass(100)
			w.height -= protocol.FinalityDepth // none of those was final
			w.check(w.office.clerk.ReadChain(w.Context()))
			w.restart()
			lose(w)
			if err := w.office.clerk.ReadChain(w.Context()); !errors.Is(err, ErrFinalityLost) {
				t.Fatalf("the check gives %v", err)
			}
			if err := w.office.Run(w.Context()); !errors.Is(err, ErrFinalityLost) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}
