package amends

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N771.
func TestNobodySignsARefundWhileTheOthersCanStillRun(t *testing.T) {
	const expiry, lag = 1000, 2*protocol.FinalityDepth + 2
	lastExpiry := map[bool]protocol.Height{}
	chances := map[bool]int{}
	for clock := protocol.Height(1); clock < expiry+3*Round; clock++ {
		turn := TurnAt(expiry, clock)
		if !turn.IsOpen(clock + lag) {
			continue
		}
		if others := lastExpiry[!turn.IsOffices]; others >= clock {
			t.Fatalf("at %d the turn is %+v, and the other's refund runs until %d", clock, turn, others)
		}
		lastExpiry[turn.IsOffices] = turn.End
		chances[turn.IsOffices]++
	}
	if chances[true] < 3*150 || chances[false] < 800+3*300 {
		t.Errorf("the office can sign in %d blocks, and the payee in %d", chances[true], chances[false])
	}
}
