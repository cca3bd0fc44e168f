package health

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
)

func TestWhatStandsInTheWayOfAnUpgradeAndWhatIsNext(t *testing.T) {
	raise := func(r *Report) {
		r.Nodes[2].Level = 3
	}
	ordersAreOn := func(r *Report) {
		r.Chain = &Chain{Mandate: Mandate{Epoch: 1}, FinalMandate: Mandate{Epoch: 1}}
		r.Nodes[2].Level = 2
	}
	for name, c := range map[string]struct {
		change         func(*Report)
		obstacle, next string
	}{
		"all upgraded":         {func(*Report) {}, "", "level of the sequencer group"},
		"an old gateway":       {func(r *Report) { r.Nodes[3].MaxLevel = 1 }, "gateway:0 runs an earlier release", "program on gateway:0"},
		"a silent member":      {func(r *Report) { r.Nodes[1] = Node{Name: "base:1", State: Silent} }, "base:1 cannot be reached", "finalize"},
		"a retired member":     {func(r *Report) { r.Nodes[1] = Node{Name: "base:1", State: Retired} }, "base:1 is a member", "finalize"},
		"a retired gateway":    {func(r *Report) { r.Nodes[3] = Node{Name: "gateway:0", State: Retired} }, "", "finalize"},
		"an unlisted member":   {func(r *Report) { r.Nodes[1].members = []string{"base:0", "base:7"} }, "base:7 is a member", "finalize"},
		"from level 2":         {ordersAreOn, "", "level of the sequencer group"},
		"a replica of level 2": {func(r *Report) { r.Nodes[2].MaxLevel = 2 }, "sequencer:0 runs an earlier release", "program on sequencer:0"},
		"the last release":     {func(r *Report) { r.Nodes[1].MaxLevel = 3 }, "base:1 runs an earlier release", "program on base:1"},
		"raised":               {raise, "", "to turn orders on"},
		"appointed":            {func(r *Report) { r.Chain.Mandate = Mandate{Epoch: 1, Height: 100} }, "", "until block 164"},
		"and that is final":    {func(r *Report) { r.Chain = &Chain{Mandate: Mandate{Epoch: 1}, FinalMandate: Mandate{Epoch: 1}} }, "", ""},
	} {
		r := &Report{Chain: &Chain{}, Nodes: []Node{
			{Name: "base:0", role: deploy.Base, State: Leading, MaxLevel: 4, members: []string{"base:0", "base:1"}},
			{Name: "base:1", role: deploy.Base, State: Ready, MaxLevel: 4},
			{Name: "sequencer:0", role: deploy.Sequencer, State: Leading, MaxLevel: 4, Level: 1},
			{Name: "gateway:0", role: deploy.Gateway, State: Ready, MaxLevel: 4},
		}}
		c.change(r)
		says := func(got, want string) bool { return strings.Contains(got, want) && (got == "") == (want == "") }
		if obstacles := strings.Join(r.Obstacles(), "; "); !says(obstacles, c.obstacle) || !says(r.nextStep(), c.next) {
			t.Errorf("%s: the obstacles are %q, and the next step is %q", name, obstacles, r.nextStep())
		}
	}
}
