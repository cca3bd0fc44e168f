package gate

import "testing"

// N1543.
func TestAnEditionKeepsItsCountsAtAGate(t *testing.T) {
	for ever := range 3 * maxTally {
		edition := NewEdition(9000, ever).counted().redrawn(byGate)
		for _, guess := range []int{max(0, ever-127), ever, ever + 127} {
			if got := edition.GatesEver(guess); got != ever || edition.Gates() != 9000 {
				t.Fatalf("with the guess %d it counts %d gates, and %d ever; want %d", guess, edition.Gates(), got, ever)
			}
		}
	}
}
