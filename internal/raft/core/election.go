package core

import (
	"go.etcd.io/raft/v3"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// election is the timer that starts campaigns. We keep it ourselves because the
// library's cannot be seeded or held back, and may wait for twice the timeout.
type election struct {
	due   uint64
	since uint64 // when the leader last spoke to us, or the lead last changed hands
}

// resetElection waits a whole timeout from now. The extra half heartbeat lets the
// others' trust in the leader run out first, or they would ignore us.
func (c *Core) resetElection() {
	c.election.since = c.now
	c.election.due = c.now + uint64(c.config.ElectionTicks) + TicksPerHeartbeat/2 + c.stagger()
	if c.role == raft.StateCandidate { // two that differ on who the members are can have the same turn, and split every vote
		c.election.due += c.random.Uint64N(uint64(c.config.ElectionTicks) / 2)
	}
}

// takeTurn is for when a candidate's log is shorter than ours. It cannot have our vote, so we do not wait for it to fail.
// Several may do that at once, so whoever has just stood in vain waits for its own turn.
func (c *Core) takeTurn() {
	if c.hard.Vote == c.config.ID && c.leader == 0 {
		return
	}
	if first := c.election.since + uint64(c.config.ElectionTicks) + TicksPerHeartbeat/2; c.role == raft.StateFollower && c.fitToLead() {
		c.election.due = min(c.election.due, first)
	}
}

func (c *Core) fitToLead() bool { return c.owner.fault == "" && !c.givingWay() }

// stagger spaces out the members who may succeed the leader, so that they do not split the vote.
// Those that could not do the job come last.
func (c *Core) stagger() (ticks uint64) {
	if !c.fitToLead() {
		ticks = 2 * TicksPerHeartbeat * uint64(len(c.membership.Members))
	}
	for _, member := range c.membership.Members {
		if member.ID < c.config.ID && member.ID != c.leader {
			ticks += 2 * TicksPerHeartbeat
		}
	}
	return ticks
}

func (c *Core) tickElection() {
	if c.role == raft.StateLeader {
		c.raft.Tick()
		c.drain()
		return
	}
	c.raft.TickQuiesced() // counts time, and never campaigns
	if c.now < c.election.due {
		c.pingLeader()
		return
	}
	if c.recovery.BelowMinimum() || !c.membership.Has(c.config.ID) {
		c.raft.ForgetLeader()
		c.drain()
		c.tickRepoll()
		return
	}
	c.raft.Campaign()
	c.drain()
	// Asking for pre-votes disturbs nobody, so it can be repeated soon. A real
	// campaign has raised the term, and with that reset the timer.
	if c.role != raft.StateCandidate && c.role != raft.StateLeader {
		c.election.due = c.now + TicksPerHeartbeat + c.random.Uint64N(uint64(c.config.ElectionTicks)/2)
	}
}

// TransferLeadership asks the leader to make another member the leader. It may come to nothing.
func (c *Core) TransferLeadership(to wire.ID) {
	switch {
	case c.leader == 0 || !c.membership.Has(to):
	case c.role == raft.StateLeader:
		c.raft.TransferLeader(uint64(to))
		c.drain()
	default:
		c.send(c.leader, &wire.Message{Kind: wire.KindTransferLeadership, Number: uint64(to)})
	}
}
