package base

import (
	"bytes"
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestReorgsCannotRunOutADeadline(t *testing.T) {
	n := startStill(t, 3, 0)
	n.reach(1)
	grow := client.Reorg{Depth: 1, Growth: protocol.MaxReorgGrowth}
	must(n.base.Reorg(n.ctx, grow))(t)
	n.stop(n.leader())
	grow.Growth = 1
	if _, err := n.base.Reorg(n.ctx, grow); !errors.Is(err, protocol.BadReorg) {
		t.Errorf("under a new leader, more growth at once gave %v", err)
	}
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 2}))(t)
	if height := n.tip().Height; height != 1+protocol.MaxReorgGrowth {
		t.Errorf("the tip is block %d", height)
	}
}

// The administrator grows the chain whenever that is allowed, and the node restarts now and then.
func TestTheChainIsNeverMoreThanOneGrowthAheadOfTheClock(t *testing.T) {
	m := newLoneMachine(t)
	m.start(m.settler.run, m.history.run)
	blockTime := m.genesis.Params.BlockTime
	m.mineTo(1)
	elapsed := blockTime
	for step := range 200 {
		tip := m.view.Load().tip.Height
		elapsed += m.growth.interval(tip, blockTime) // which the miner has begun to wait
		m.apply(reorgCommand{id: protocol.Hash{byte(step)}, order: chain.Reorg{Depth: 1, Growth: protocol.Height(1 + step%3)}})
		m.mineTo(m.view.Load().tip.Height + 1)
		if ahead := m.view.Load().tip.Height.Minus(protocol.Height(elapsed / blockTime)); ahead > protocol.MaxReorgGrowth {
			t.Fatalf("after %v the chain is %d blocks ahead of the clock", elapsed, ahead)
		}
		if step%50 == 49 {
			var saved bytes.Buffer
			restored := newLoneMachine(t)
			restored.start(restored.settler.run, restored.history.run)
			if err := cmp.Or(m.Snapshot()(&saved), restored.Restore(&saved)); err != nil {
				t.Fatal(err)
			}
			m = restored
		}
	}
	if grown := m.view.Load().tip.Height - 201; grown <= protocol.MaxReorgGrowth {
		t.Errorf("reorgs added only %d blocks, so the chain never made up for the first", grown)
	}
	if longest := m.growth.interval(m.view.Load().tip.Height, 2*time.Second); longest > 2200*time.Millisecond {
		t.Errorf("making up for growth takes intervals of %v", longest)
	}
}
