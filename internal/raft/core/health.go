package core

import (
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
	recentCommit uint64 // the commit index one heartbeat ago
	laggingTicks int    // ticks spent behind recentCommit, less those spent level with it
	transfers    backoff
}

// backoff counts a member's recent transfers.
type backoff struct {
	count int
	at    uint64
}

func (b *backoff) recent(c *Core) int {
	if c.now-b.at > backoffResetTimeouts*uint64(c.config.ElectionTicks) {
		return 0
	}
	return b.count
}

// tolerance returns the ticks of an election timeout, doubled for each recent transfer.
func (b *backoff) tolerance(c *Core) int {
	return c.config.ElectionTicks << min(b.recent(c), maxBackoffShift)
}

func (c *Core) giveWay(target wire.ID, why string, transfers *backoff) {
	c.config.Log.Warn("transferring leadership", "to", target, "why", why)
	*transfers = backoff{count: transfers.recent(c) + 1, at: c.now}
	c.TransferLeadership(target)
}

func (c *Core) tickLeaderHealth() {
	h := &c.health
	if c.now%TicksPerHeartbeat != 0 {
		return
	}
	tolerance := h.transfers.tolerance(c)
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
		h.laggingTicks = 0
		c.giveWay(target, why, &h.transfers)
	}
}

// whyLagging says how this member trails recentCommit, if it does. A machine that is slow in
// mid-term does not count: the same commands make every other machine slow too. One that is stuck is left to [ability].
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
// its disk holds all that is committed, and it has nothing left to replay. One that would have to
// give the lead back does not count.
func (c *Core) transferTarget() wire.ID {
	var able []wire.ID
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if wire.ID(id) != c.config.ID && progress.Match >= c.hard.Commit && c.hasReplayed(wire.ID(id)) && c.wouldKeepLead(c.peer(wire.ID(id))) {
			able = append(able, wire.ID(id))
		}
	})
	if len(able) == 0 {
		return 0
	}
	return c.nextInCircle(able)
}

// hasReplayed reports whether a peer's machine has come into this term, and is no further back than ours.
func (c *Core) hasReplayed(id wire.ID) bool {
	applied := c.peer(id).applied
	term, _ := storage{c}.Term(applied)
	return term == c.hard.Term && applied >= c.machine.applied.Index
}
