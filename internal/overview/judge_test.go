package overview

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/cluster"
)

func TestJudge(t *testing.T) {
	const base, otherBase, sequencer, gateway = 0, 1, 2, 3
	for _, c := range []struct {
		spoil   func(*Overview)
		health  Health
		problem string
	}{
		{func(*Overview) {}, Healthy, ""},
		{func(o *Overview) { o.Nodes[otherBase].State = Retired }, Healthy, ""},
		{func(o *Overview) { o.Chain.DueAt, o.Chain.PostingLag = 1049, 15 }, Healthy, ""},
		{func(o *Overview) { o.Chain.BlockTimeMs, o.Chain.PostingLag = 50, 600 }, Healthy, ""},
		{func(o *Overview) { o.Nodes[otherBase].FinalHeight, o.Nodes[otherBase].StateRoot = 935, "b" }, Healthy, ""},
		{func(o *Overview) { o.Nodes[otherBase].State = Silent }, Degraded, "base:1 is silent: restart no other"},
		{func(o *Overview) { o.Nodes[sequencer].State = Down }, Degraded, "sequencer:0 is down"},
		{func(o *Overview) { o.Nodes[gateway].Height = 984 }, Degraded, "gateway:0 is 16 blocks behind"},
		{func(o *Overview) { o.Chain.DueAt = 1048 }, Degraded, "48 blocks to its deadline"},
		{func(o *Overview) { o.Chain.PostingLag = 16 }, Degraded, "16 blocks late"},
		{func(o *Overview) { o.Chain.AgeMs = 32_000 }, Failing, "no block for 32 s"},
		{func(o *Overview) { o.Chain = nil }, Failing, "no base node"},
		{func(o *Overview) { o.Nodes[gateway].State = Waiting }, Failing, "no gateway"},
		{func(o *Overview) { o.Nodes[base].StateRoot = "b" }, Failing, "different roots for block 936"},
	} {
		o := &Overview{Chain: &Chain{BlockTimeMs: 2000, Height: 1000}, Nodes: []Node{
			{Name: "base:0", role: cluster.Base, State: Leading, Height: 1000, FinalHeight: 936, StateRoot: "a"},
			{Name: "base:1", role: cluster.Base, State: Ready, Height: 1000, FinalHeight: 936, StateRoot: "a"},
			{Name: "sequencer:0", role: cluster.Sequencer, State: Leading, Height: 1000},
			{Name: "gateway:0", role: cluster.Gateway, State: Ready, Height: 999},
		}}
		c.spoil(o)
		o.judge()
		if o.Health != c.health || c.problem != "" && !strings.Contains(o.Problems[0], c.problem) {
			t.Errorf("got %s %q, want %s %q", o.Health, o.Problems, c.health, c.problem)
		}
	}
}
