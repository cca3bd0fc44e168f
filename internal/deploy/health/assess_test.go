package health

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAssess(t *testing.T) {
	const base, otherBase, sequencer, gateway = 0, 1, 2, 3
	for _, c := range []struct {
		spoil   func(*Report)
		health  Health
		problem string
	}{
		{func(*Report) {}, Healthy, ""},
		{func(o *Report) { o.Nodes[otherBase].State = Retired }, Healthy, ""},
		{func(o *Report) {
			o.Chain.DueAt = 1049
			o.Chain.PostingLag = 15
		}, Healthy, ""},
		{func(o *Report) {
			o.Chain.BlockTimeMs = 50
			o.Chain.PostingLag = 600
		}, Healthy, ""},
		{func(o *Report) {
			o.Nodes[otherBase].FinalHeight = 935
			o.Nodes[otherBase].StateRoot = "b"
		}, Healthy, ""},
		{func(o *Report) { o.Nodes[otherBase].State = Silent }, Degraded, "base:1 is silent: restart no other"},
		{func(o *Report) {
			o.Nodes[base].members = []string{"base:0", "base:1"}
			o.Nodes[otherBase].State = Retired
		}, Degraded, "base:1 is retired and still a member"},
		{func(o *Report) { o.Nodes[sequencer].State = Down }, Degraded, "sequencer:0 is down"},
		{func(o *Report) { o.Nodes[gateway].Height = 984 }, Degraded, "gateway:0 is 16 blocks behind"},
		{func(o *Report) { o.Chain.DueAt = 1048 }, Degraded, "48 blocks to its deadline"},
		{func(o *Report) { o.Chain.PostingLag = 16 }, Degraded, "16 blocks late"},
		{func(o *Report) { o.Chain.AgeMs = 32_000 }, Failing, "no block for 32 s"},
		{func(o *Report) { o.Chain = nil }, Failing, "no base node"},
		{func(o *Report) { o.Nodes[gateway].State = Waiting }, Failing, "no gateway"},
		{func(o *Report) { o.Nodes[sequencer].notConfirming = "it waits" }, Failing, "sequencer:0 says: it waits"},
		{func(o *Report) { o.Nodes[sequencer].Height = 960 }, Degraded, "sequencer:0 is 40 blocks behind"},
		{func(o *Report) { o.Nodes[sequencer].Height = 959 }, Failing, "sequencer:0 leads and is 41 blocks behind"},
		{func(o *Report) {
			o.Chain.BlockTimeMs = 100
			o.Nodes[sequencer].Height = 959
		}, Failing, "too_early"},
		{func(o *Report) {
			o.Nodes = append(o.Nodes, Node{Name: "sequencer:1", role: deploy.Sequencer, State: Leading, Height: 900})
		}, Degraded, "sequencer:1 is 100 blocks behind"},
		{func(o *Report) { o.Nodes[base].StateRoot = "b" }, Failing, "different roots for block 936"},
	} {
		o := &Report{Chain: &Chain{BlockTimeMs: 2000, Height: 1000}, Nodes: []Node{
			{Name: "base:0", role: deploy.Base, State: Leading, Height: 1000, FinalHeight: 936, StateRoot: "a"},
			{Name: "base:1", role: deploy.Base, State: Ready, Height: 1000, FinalHeight: 936, StateRoot: "a"},
			{Name: "sequencer:0", role: deploy.Sequencer, State: Leading, Height: 1000},
			{Name: "gateway:0", role: deploy.Gateway, State: Ready, Height: 999},
		}}
		c.spoil(o)
		o.assess()
		if o.Health != c.health || c.problem != "" && !strings.Contains(o.Problems[0], c.problem) {
			t.Errorf("got %s %q, want %s %q", o.Health, o.Problems, c.health, c.problem)
		}
	}
}

func TestHeightsNeverShowThatASurvivorIsCurrent(t *testing.T) {
	for followers, want := range map[protocol.Height]string{
		1:   "cannot show that base:1 is current",
		103: "cannot show that base:1 is current",
		201: "base:1 is at block 103, and follower:0 has seen block 201",
	} {
		o := &Report{Nodes: []Node{
			{Name: "base:0", role: deploy.Base, State: Waiting},
			{Name: "base:1", role: deploy.Base, State: Waiting, Height: 103},
			{Name: "follower:0", role: deploy.Follower, State: Waiting, Height: followers},
		}}
		o.assess()
		if !strings.Contains(strings.Join(o.Problems, "\n"), want) {
			t.Errorf("got %q, want %q", o.Problems, want)
		}
	}
}

func TestAReplicaOutsideItsGroupIsToldToBeAdded(t *testing.T) {
	const waits = "waiting for a leader to bring the log up to entry 13"
	o := &Report{Nodes: []Node{
		{Name: "sequencer:0", role: deploy.Sequencer, State: Waiting, Reason: waits},
		{Name: "sequencer:1", role: deploy.Sequencer, State: Waiting, Reason: waits},
		{Name: "sequencer:2", role: deploy.Sequencer, State: Leading, members: []string{"sequencer:1", "sequencer:2"}},
	}}
	o.assess()
	if !strings.Contains(o.Nodes[0].Reason, "kestrel members add") || o.Nodes[1].Reason != waits {
		t.Errorf("the outsider says %q, and the member %q", o.Nodes[0].Reason, o.Nodes[1].Reason)
	}
}
