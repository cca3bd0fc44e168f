package admin

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAMemberThatIsCutOffFromItsPeersCountsAsSilent(t *testing.T) {
	nodes := []Status{
		{Name: "base:0", Up: true, Leads: true, Members: []string{"0", "1", "2"}},
		{Name: "base:1", Up: true},
		{Name: "base:2", Up: true, leaderless: true},
		{Name: "base:3", Up: true, leaderless: true},
	}
	if err := checkMajority(nodes, 1, false); !errors.Is(err, protocol.Unavailable) {
		t.Errorf("removing a sound member gives %v", err)
	}
	if err := errors.Join(checkMajority(nodes, 2, false), checkMajority(nodes, 3, true)); err != nil {
		t.Errorf("removing the one that is cut off, or adding another, gives %v", err)
	}
}
