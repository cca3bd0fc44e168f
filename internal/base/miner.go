package base

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/protocol"
)

// miner proposes a block every BlockTime while this node leads. It measures only
// intervals on its own monotonic clock, so the nodes' clocks need not agree.
type miner struct {
	*machine
	group *raft.Node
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
	last := m.view.Load()
	due := last.minedAt.Add(m.growth.interval(last.tip.Height, params.BlockTime))
	for m.awaitStart(ctx, due) {
		tip := m.view.Load().tip
		// Waiting here rather than in Apply keeps the mempool and all reads going.
		if m.settler.await(ctx, params.Eligible(tip.Height+1)) != nil {
			return
		}
		if m.indexer.awaitRoom(ctx) != nil {
			return
		}
		if _, err := m.awaitCeiling(ctx, tip.Height+1); err != nil {
			if ctx.Err() == nil {
				m.log.Warn("the next block waits for the members to agree", "why", detailOf(err))
			}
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
			due = nextDue(due, now, time.Now(), m.growth.interval(tip.Height+1, params.BlockTime))
		}
	}
}

// minable returns the height of the next block, or that of the tip while lead would have to wait before it made one.
func (m *machine) minable() protocol.Height {
	tip := m.view.Load().tip.Height
	full, _ := m.indexer.full()
	if full || m.settler.progress.Load().newest().Height < m.genesis.Params.Eligible(tip+1) {
		return tip
	}
	return tip + 1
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
	longestLead := m.genesis.Params.BlockTime / leadShare
	left := time.Until(due) - longestLead
	for await.Sleep(ctx, left) {
		lead := min(time.Duration(m.nextBlockTxs.Load())*txBuildTime, longestLead)
		left = min(time.Until(due)-lead, raftHeartbeat) // the mempool may fill meanwhile
		if left <= 0 {
			return true
		}
	}
	return false
}

// propose reports whether it made a block on tip.
func (m *miner) propose(ctx context.Context, tip *protocol.Header, now time.Time) (bool, error) {
	if _, err := m.awaitCeiling(ctx, tip.Height+1); err != nil {
		return false, err
	}
	result, err := m.group.Commit(ctx, m.nextBlock(tip, now).encode())
	mined, _ := result.(bool)
	return mined, err // as it is: membership.Err turns it into the answer to a client
}

// nextBlock returns the command for a block on tip, with as many batches as this node can keep up with, and as much as the disks have room for.
func (m *machine) nextBlock(tip *protocol.Header, now time.Time) mineCommand {
	owed := m.settler.verifier.backlog(m.view.Load())
	batchBytes := owed.batchBytes(&m.genesis.Params)
	m.metrics.unverifiedBytes.Set(float64(owed.unverified))
	if batchBytes != 0 {
		m.metrics.throttledBlocks.Inc()
	}
	return mineCommand{
		height:     tip.Height,
		fork:       tip.Fork,
		timeMs:     uint64(now.UnixMilli()),
		batchBytes: uint64(batchBytes),
		shortage:   m.groupShortage(),
	}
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

// repayBlocks is how many slightly longer intervals make up for one block of growth.
const repayBlocks = 16

// growthDebt keeps reorgs from making deadlines pass faster than the clock. A reorg's growth
// takes no time, so the intervals after it are longer until that is made up, and the chain is
// never more than one reorg's growth ahead. It is replicated, so a new leader owes it too.
type growthDebt struct {
	repaidAt atomic.Uint64 // the last block after which the interval is longer; 0 if none ever was
}

// owed returns how many longer intervals come after the next block.
func (d *growthDebt) owed(tip protocol.Height) protocol.Height {
	return protocol.Height(d.repaidAt.Load()).Minus(tip)
}

func (d *growthDebt) check(tip, growth protocol.Height) error {
	const most = repayBlocks * protocol.MaxReorgGrowth
	if excess := (d.owed(tip) + repayBlocks*growth).Minus(most); excess > 0 {
		return protocol.BadReorg.With("earlier reorgs have put the chain ahead of the clock: it can grow by %d again from block %d", growth, tip+excess)
	}
	return nil
}

func (d *growthDebt) add(oldTip, growth protocol.Height) {
	if growth > 0 {
		d.repaidAt.Store(uint64(oldTip + growth + d.owed(oldTip) + repayBlocks*growth))
	}
}

// interval returns the time from a block to the next.
func (d *growthDebt) interval(after protocol.Height, blockTime time.Duration) time.Duration {
	if after > 0 && uint64(after) <= d.repaidAt.Load() {
		return blockTime + blockTime/repayBlocks
	}
	return blockTime
}
