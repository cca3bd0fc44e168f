package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// How long a leader tolerates its own lag doubles at each transfer, this many times
	// at most. Where all are slow, the lead would otherwise go round for ever.
	maxBackoffShift = 5
	// backoffResetTimeouts is the election timeouts after which a transfer no longer counts.
	backoffResetTimeouts = 200
)

// leaderHealth transfers the leadership when the leader is the one that holds the group up.
//
// Raft replaces a leader only if it falls silent. But a leader answers a proposal
// from its own machine, which applies only what is on its own disk. So one whose
// disk is slow, or which is still replaying its log, keeps everybody waiting while
// its heartbeats go out on time. The measure is not speed, which no constant would
// suit, but whether the others have committed what the leader has not yet caught up with.
type leaderHealth struct {
	recentCommit  uint64 // the commit index one heartbeat ago
	laggingTicks  int    // ticks spent behind recentCommit, less those spent level with it
	transfers     int
	transferredAt uint64
}

func (c *Core) tickLeaderHealth() {
	h := &c.health
	if c.now%TicksPerHeartbeat != 0 {
		return
	}
	if c.now-h.transferredAt > backoffResetTimeouts*uint64(c.config.ElectionTicks) {
		h.transfers = 0
	}
	tolerance := c.config.ElectionTicks << min(h.transfers, maxBackoffShift)
	why := c.whyLagging()
	quiet := h.recentCommit == c.hard.Commit
	h.recentCommit = c.hard.Commit
	switch {
	case c.role != raft.StateLeader && quiet && c.machine.applied.Index < h.recentCommit:
		// It does not catch up even while nothing is committed, as when the leader has
		// died. If it is elected, nobody should wait for it to find that out again.
		h.laggingTicks = min(h.laggingTicks+TicksPerHeartbeat, c.config.ElectionTicks)
	case c.role != raft.StateLeader:
		h.laggingTicks = 0
	case why == "":
		h.laggingTicks = max(0, h.laggingTicks-TicksPerHeartbeat)
	default:
		h.laggingTicks = min(h.laggingTicks+TicksPerHeartbeat, tolerance) // a long wait for a transfer target is not held against it
	}
	if c.role != raft.StateLeader || why == "" || h.laggingTicks < tolerance {
		return
	}
	if target := c.transferTarget(); target != 0 {
		c.config.Log.Warn("transferring leadership", "to", target, "why", why)
		h.laggingTicks = 0
		h.transfers = h.transfers + 1
		h.transferredAt = c.now
		c.TransferLeadership(target)
	}
}

// whyLagging says how this member trails recentCommit, if it does. A machine that is slow in
// mid-term does not count: the same commands make every other machine slow too.
func (c *Core) whyLagging() string {
	switch {
	case c.disk.durable.Index < c.health.recentCommit:
		return "this disk is slower than the others"
	case !c.leading() && c.machine.applied.Index < c.health.recentCommit && c.canConfirmReads():
		return "this member is still replaying its log"
	}
	return ""
}

// transferTarget returns the next member in the circle of IDs that is better placed to lead, or 0:
// its disk holds all that is committed, and it has nothing left to replay.
func (c *Core) transferTarget() wire.ID {
	var able []wire.ID
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if wire.ID(id) != c.config.ID && progress.Match >= c.hard.Commit && c.hasReplayed(wire.ID(id)) {
			able = append(able, wire.ID(id))
		}
	})
	if len(able) == 0 {
		return 0
	}
	return slices.MinFunc(able, func(a, b wire.ID) int { return cmp.Compare(a-c.config.ID, b-c.config.ID) }) // lower IDs wrap round
}

// hasReplayed reports whether a peer's machine has come into this term, and is no further back than ours.
func (c *Core) hasReplayed(id wire.ID) bool {
	applied := c.peer(id).applied
	term, _ := storage{c}.Term(applied)
	return term == c.hard.Term && applied >= c.machine.applied.Index
}
