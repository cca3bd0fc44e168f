package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// faultTimeouts is how many election timeouts a fault must last before a member owns up to it.
	faultTimeouts = 6
	// outdoneTimeouts is how many a leader waits before it gives way. It is more, so
	// that a peer whose own fault began at the same moment has owned up by then.
	outdoneTimeouts = faultTimeouts + 2
)

// Condition is what a member's owner knows, and Raft does not, of whether it could do a leader's job.
type Condition struct {
	// Obstacle says why it could not, or is empty.
	Obstacle string
	// Progress rises as the member keeps up with its work outside the log, whether it leads or not.
	Progress uint64
	// Reached is true while some client is connected. It may be false on all members.
	Reached bool
}

// ability has a leader that cannot do its job give way to a peer that can.
//
// Every member tells its peers of its condition, and a leader gives way only to one that has no fault
// of its own and is free of the leader's. So a fault that all share moves nothing, and the lead does not come
// back while the fault lasts. Being slow is no fault, but standing still while a peer is ahead is.
// No safety rests on any of this. See journal/bugs/A3-a-leader-that-could-not-work-kept-the-lead.md.
type ability struct {
	condition Condition
	// fault is what has held this member back for faultTimeouts on end, if anything has.
	fault       string
	faultyTicks int

	// These are as they were one heartbeat ago.
	applied, progress uint64
	// marks are how far this machine had got at the last two election timeouts, the older first.
	marks [2]uint64

	outdoneTicks int // for how long this leader has had a peer that would do better
	transfers    backoff
}

// SetCondition replaces what the core knows of this member's condition.
func (c *Core) SetCondition(condition Condition) { c.ability.condition = condition }

// unable reports whether this member should not be given the lead.
func (c *Core) unable() bool { return c.ability.condition.Obstacle != "" || c.ability.fault != "" }

func (c *Core) reportAbility() wire.Ability {
	return wire.Ability{
		Progress:    c.ability.condition.Progress,
		Unable:      c.unable(),
		Reached:     c.ability.condition.Reached,
		CutOff:      c.cutOff(),
		ReachesMost: c.reachesMost(),
	}
}

func (c *Core) tickAbility() {
	f := &c.ability
	if c.now%uint64(c.config.ElectionTicks) == 0 {
		f.marks = [2]uint64{f.marks[1], c.machine.applied.Index}
	}
	if c.now%TicksPerHeartbeat != 0 {
		return
	}
	c.noteFault()
	c.tickForwarding()
	c.giveWayIfOutdone()
	f.applied = c.machine.applied.Index
	f.progress = f.condition.Progress
}

// noteFault goes by whatever a peer last said, however long ago: that one has got so far remains true.
func (c *Core) noteFault() {
	f := &c.ability
	fault := f.condition.Obstacle
	for _, member := range c.membership.Members {
		if member.ID != c.config.ID {
			fault = cmp.Or(fault, c.whyStuckBehind(c.peer(member.ID)))
		}
	}
	f.faultyTicks += TicksPerHeartbeat
	if fault == "" {
		f.faultyTicks = 0
	}
	f.fault = ""
	if f.faultyTicks >= faultTimeouts*c.config.ElectionTicks {
		f.fault = fault
	}
}

// whyStuckBehind says in what this member has stood still since the last heartbeat, though a peer is ahead.
func (c *Core) whyStuckBehind(other *peer) string {
	f := &c.ability
	switch {
	case c.machine.applied.Index == f.applied && other.applied > f.applied:
		return "it is stuck at a log entry that a peer has applied"
	case f.condition.Progress == f.progress && other.ability.Progress > f.progress+c.config.ProgressSlack:
		return cmp.Or(c.config.Stalled, "it has stalled, and a peer has not")
	}
	return ""
}

// whyOutdoneBy says why a peer would make a better leader, if it would.
func (c *Core) whyOutdoneBy(other *peer) string {
	own := c.ability.condition
	switch {
	case other.ability.Unable || c.now-other.heard > uint64(c.config.ElectionTicks):
		return ""
	case own.Reached && !other.ability.Reached:
		return ""
	case !own.Reached && other.ability.Reached:
		return cmp.Or(own.Obstacle, "clients reach a peer, and not this member")
	}
	return cmp.Or(c.whyPeersCannotForward(other), own.Obstacle, c.whyStuckBehind(other)) // the first, so that its transfers are counted
}

// wouldKeepLead reports whether a peer that led would not be outdone by this member.
func (c *Core) wouldKeepLead(other *peer) bool {
	return c.unable() || !other.ability.Unable && (other.ability.Reached || !c.ability.condition.Reached)
}

// giveWayIfOutdone counts from when a peer could do better, and not from when the fault began.
// When a fault that all had comes to an end, the leader need not be the first to notice.
func (c *Core) giveWayIfOutdone() {
	f := &c.ability
	outdone := false
	timeouts := outdoneTimeouts
	var targets []wire.ID
	if c.role == raft.StateLeader {
		c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if wire.ID(id) == c.config.ID {
				return
			}
			other := c.peer(wire.ID(id))
			if c.whyOutdoneBy(other) == "" {
				return
			}
			outdone = true
			if c.whyPeersCannotForward(other) != "" {
				timeouts = 1 // the peers have waited already, each for a connection to time out
			}
			// Under load no peer is ever level with its leader, so it need only be where this one lately was.
			if min(progress.Match, other.applied) >= f.marks[0] {
				targets = append(targets, wire.ID(id))
			}
		})
	}
	if !outdone {
		f.outdoneTicks = 0
		return
	}
	f.outdoneTicks += TicksPerHeartbeat
	if len(targets) == 0 || f.outdoneTicks < timeouts*f.transfers.tolerance(c) {
		return
	}
	target := c.nextInCircle(targets)
	f.outdoneTicks = 0
	why := c.whyOutdoneBy(c.peer(target))
	if why == whyCutOff {
		c.noteCutOffTransfer()
	}
	c.giveWay(target, why, &f.transfers)
}

// nextInCircle returns the one of some peers that follows this member in the circle of IDs.
func (c *Core) nextInCircle(peers []wire.ID) wire.ID {
	return slices.MinFunc(peers, func(a, b wire.ID) int { return cmp.Compare(a-c.config.ID, b-c.config.ID) }) // lower IDs wrap round
}
