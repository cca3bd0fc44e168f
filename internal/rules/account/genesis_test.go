package account_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheLastKeyOfAGenesisOfManyJobsIsChecked(t *testing.T) {
	sound := scenario.Genesis(scenario.Crowd(1<<16 + 2)).Genesis
	for want, key := range map[protocol.Code]protocol.Key{"": scenario.Dave.Key(), protocol.BadKey: {1}, protocol.Malformed: sound.Keys[7]} {
		g := *sound
		g.Keys = slices.Clone(g.Keys)
		g.Keys[len(g.Keys)-1] = key
		g.Seal()
		if _, err := account.DecodeGenesis(g.Encode(), parallel.Workers(3)); protocol.CodeOf(err) != want {
			t.Errorf("it gets %v, and not %q", err, string(want))
		}
	}
}
