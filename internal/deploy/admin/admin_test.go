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

func TestWhichNewcomersAreAdded(t *testing.T) {
	two := []string{"0", "1"}
	three := []string{"0", "1", "2"}
	for name, c := range map[string]struct {
		members  []string
		newcomer Status
		want     error
	}{
		"one that waits for a leader":               {three, Status{Up: true, bootstrapID: 7}, nil},
		"one of another group":                      {two, Status{Up: true, bootstrapID: 8}, protocol.Forbidden},
		"one of another group, that polls":          {two, Status{Up: true, polling: true, bootstrapID: 8}, protocol.Unavailable},
		"one that may be frozen":                    {two, Status{}, protocol.Unavailable},
		"one that polls, and leaves the majority":   {two, Status{Up: true, polling: true}, nil},
		"one that polls, perhaps for a mute member": {three, Status{Up: true, polling: true}, protocol.Unavailable},
	} {
		nodes := []Status{{Up: true, Leads: true, Members: c.members, bootstrapID: 7}, {Up: true}, {Up: true}, c.newcomer}
		if err := Add.check(nodes, 3); !errors.Is(err, c.want) {
			t.Errorf("adding %s gives %v, want %v", name, err, c.want)
		}
	}
}
