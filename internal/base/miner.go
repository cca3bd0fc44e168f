package base

import (
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// miner proposes a block every BlockTime while this node leads. It measures only
// intervals on its own monotonic clock, so the nodes' clocks need not agree.
type miner struct {
	machine *machine.Machine
	indexer *store.Indexer
	params  *protocol.Params
	log     *slog.Logger
	group   *raft.Node
	clock   *groupClock // for the blocks' times
}

func (m *miner) run(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := m.group.Changed()
		if status := m.group.Status(); status.Leading {
			m.lead(ctx, status.Term)
			await.Sleep(ctx, machine.Heartbeat)
		} else {
			_, _ = await.Receive(ctx, changed) // the loop's condition sees the end of ctx
		}
	}
	return nil
}

// lead mines until a proposal fails or the term ends. It takes up the rhythm from
// the last block that this node saw, whoever proposed it.
func (m *miner) lead(ctx context.Context, term uint64) {
	last := m.machine.View()
	due := last.MinedAt.Add(m.machine.Interval(last.Tip.Height))
	for m.awaitStart(ctx, due) {
		tip := m.machine.View().Tip
		// Waiting here rather than in Apply keeps the mempool and all reads going.
		if m.machine.AwaitExecuted(ctx, m.params.Eligible(tip.Height+1)) != nil {
			return
		}
		if m.indexer.AwaitRoom(ctx) != nil {
			return
		}
		if _, err := m.machine.AwaitCeiling(ctx, tip.Height+1); err != nil {
			if ctx.Err() == nil {
				m.log.Warn("the next block waits for the members to agree", "why", rpc.Failure(err).Detail)
			}
			return
		}
		if status := m.group.Status(); !status.Leading || status.Term != term {
			return
		}
		now := time.Now()
		mined, err := m.propose(ctx, &tip, m.clock.now())
		if err != nil {
			return
		}
		if mined { // otherwise a reorg came between, and the block is still due
			due = nextDue(due, now, time.Now(), m.machine.Interval(tip.Height+1))
		}
	}
}

const (
	// txBuildTime is about what each transaction adds to the time until a block is announced.
	txBuildTime = 4 * time.Microsecond
	// A block is begun at most a fifth of its time early. Anyone can make the mempool look fuller
	// than the block will be, and a block that is early makes the next interval as much longer.
	leadShare = 5
)

// awaitStart waits until a block has to be begun if it is to be ready when it is due. A full one
// takes up to half a second, so the first after an empty one would otherwise be that late.
func (m *miner) awaitStart(ctx context.Context, due time.Time) bool {
	longestLead := m.params.BlockTime / leadShare
	left := time.Until(due) - longestLead
	for await.Sleep(ctx, left) {
		lead := min(time.Duration(m.machine.NextBlockTxs())*txBuildTime, longestLead)
		left = min(time.Until(due)-lead, machine.Heartbeat) // the mempool may fill meanwhile
		if left <= 0 {
			return true
		}
	}
	return false
}

// propose reports whether it made a block on tip.
func (m *miner) propose(ctx context.Context, tip *protocol.Header, now time.Time) (bool, error) {
	if _, err := m.machine.AwaitCeiling(ctx, tip.Height+1); err != nil {
		return false, err // as it is: its text is the answer to the client
	}
	result, err := m.group.Commit(ctx, m.machine.NextBlock(tip, now).Encode())
	mined, _ := result.(bool)
	return mined, err // as it is: membership.Err turns it into the answer to a client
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
