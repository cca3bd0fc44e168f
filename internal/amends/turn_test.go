package amends

import (
	"encoding/json"
	"os"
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

// The TypeScript client passes the same cases.
func TestThePayeesRefundExpiresInHerTurn(t *testing.T) {
	text, err := os.ReadFile("testdata/turns.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Name               string
		Expiry, Clock, Tip protocol.Height
		Want               protocol.Height // 0 if she may not sign
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		var got protocol.Height
		if turn := TurnAt(c.Expiry, c.Clock); !turn.IsOffices && turn.IsOpen(c.Tip) {
			got = turn.Expiry(c.Tip)
		}
		if got != c.Want {
			t.Errorf("%s: got %d, want %d", c.Name, got, c.Want)
		}
	}
}
