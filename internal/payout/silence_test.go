package payout

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Whoever is told that a row was refused puts it in another list. The seeded model judges only the runs that succeed.
func TestARowWithNoAnswerIsCalledNeitherPaidNorRefused(t *testing.T) {
	for _, faults := range []wallettest.Faults{{LoseAnswer: 1}, {LoseRequest: 1}} {
		inEachWorld(t, 3, 3, func(m *model) { // the third pays by deposit
			p, err := m.run(false, faults)
			if protocol.CodeOf(err) != protocol.OutcomeUnknown {
				m.Errorf("with %+v it ends with %v", faults, err)
			}
			var unknown int
			for outcome := range p.Outcomes {
				if outcome.Failure != "" && outcome.Failure != protocol.OutcomeUnknown {
					m.Errorf("with %+v a row is %+v", faults, outcome)
				}
				if outcome.Failure != "" {
					unknown++
				}
			}
			if unknown == 0 || p.Complete {
				m.Errorf("with %+v every row is called paid", faults)
			}
			_, err = m.run(true, wallettest.Faults{})
			m.must(err)
			m.wantEachPaidOnce()
		})
	}
}
