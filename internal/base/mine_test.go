package base

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestMiningOnDemandMakesOnlyTheNextBlockThroughAnyNode(t *testing.T) {
	t.Parallel()
	genesis := testGenesis(t, time.Hour).Genesis
	genesis.Params.Development = true
	n := startChain(t, index(t, genesis), 3, 0)
	for i, address := range n.apis {
		base := n.client([]string{address}, client.WithToken(adminToken))
		next := protocol.Height(i + 1)
		for _, step := range []struct{ ask, want protocol.Height }{{next + 1, next - 1}, {next, next}, {next, next}} {
			if tip := must(base.Mine(n.ctx, step.ask))(t); tip != step.want {
				t.Fatalf("asking node %d for block %d left the tip at %d, not %d", i, step.ask, tip, step.want)
			}
		}
	}
	if _, err := n.client(n.apis).Mine(n.ctx, 4); !errors.Is(err, protocol.Forbidden) {
		t.Errorf("mining without the token gave %v", err)
	}
}

func TestARealChainMinesNothingOnDemand(t *testing.T) {
	n := startStill(t, 1, 0)
	if _, err := n.base.Mine(n.ctx, 1); !errors.Is(err, protocol.Forbidden) || n.tip().Height != 0 {
		t.Errorf("mining gave %v, and the tip is %d", err, n.tip().Height)
	}
}

func TestARunOfBlocksIsMinedOnceAndHasALimit(t *testing.T) {
	t.Parallel()
	genesis := testGenesis(t, time.Hour).Genesis
	genesis.Params.Development = true
	n := startChain(t, index(t, genesis), 1, 0)
	for _, step := range []struct{ first, last, want protocol.Height }{
		{first: 1, last: 5, want: 5},
		{first: 1, last: 9, want: 5},
		{first: 6, last: 0, want: 6},
		{first: 7, last: protocol.Never, want: 22},
	} {
		if tip := must(n.base.MineRun(n.ctx, step.first, step.last))(t); tip != step.want {
			t.Fatalf("%+v left the tip at %d", step, tip)
		}
	}
}
