package ledger

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/replica"
	"github.com/kestrel-transit/kestrel/protocol"
)

// miner proposes a block every BlockTime while this node leads. It measures only
// intervals on its own monotonic clock, so the nodes' clocks need not agree.
type miner struct {
	*machine
	group *replica.Node
}

func (m *miner) run(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := m.group.Changed()
		if status := m.group.Status(); status.Leading {
			m.lead(ctx, status.Term)
			await.Sleep(ctx, raftHeartbeat)
		} else {
			_, _ = receive(ctx, changed) // the loop's condition sees the end of ctx
		}
	}
	return nil
}

// lead mines until a proposal fails or the term ends. It takes up the rhythm from
// the last block that this node saw, whoever proposed it.
func (m *miner) lead(ctx context.Context, term uint64) {
	params := &m.genesis.Params
	for due := m.view.Load().minedAt.Add(params.BlockTime); await.Sleep(ctx, time.Until(due)); {
		tip := m.view.Load().tip
		// Waiting here rather than in Apply keeps the pool and all reads going.
		if m.settler.await(ctx, params.Eligible(tip.Height+1)) != nil {
			return
		}
		if status := m.group.Status(); !status.Leading || status.Term != term {
			return
		}
		now := time.Now()
		mined, err := m.propose(ctx, &tip, now)
		if err != nil {
			return
		}
		if mined { // otherwise a reorg came between, and the block is still due
			due = nextDue(due, now, time.Now(), params.BlockTime)
		}
	}
}

// propose reports whether it made a block on tip.
func (m *miner) propose(ctx context.Context, tip *protocol.Header, now time.Time) (bool, error) {
	result, err := m.group.Commit(ctx, codec.Encode(mineCommand{tip.Height, tip.Fork, uint64(now.UnixMilli())}.write))
	mined, _ := result.(bool)
	return mined, err
}

// nextDue counts from when a block was due, so that small delays do not add up.
// A long delay is not made good: deadlines are counted in blocks, and a burst
// would run them out before anyone could act.
func nextDue(due, proposed, made time.Time, blockTime time.Duration) time.Time {
	if proposed.Sub(due) > blockTime/2 {
		due = proposed
	}
	return made.Add(max(due.Add(blockTime).Sub(made), blockTime/4))
}
