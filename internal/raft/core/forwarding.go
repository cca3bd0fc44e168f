package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// cutOffTimeouts is for how many election timeouts a failed connection to the leader counts.
	// Only a large proposal may break it, and a client that was failed tries the other members first.
	cutOffTimeouts = 20
	// calmTimeouts is how many must pass with nobody cut off, before a member that gave way for that will do so again.
	calmTimeouts = 2 * cutOffTimeouts

	whyCutOff = "most members cannot forward their proposals to this one"
)

// forwarding finds out a leader that hears its peers, and yet cannot be sent their proposals. A path that loses
// the large packets towards it does that. Load and slow disks break no connection, and so count for nothing here.
//
// Nobody can know whether a peer would do better before it has led. So each member gives way
// once, and if the lead comes back with the trouble not over, it stays. No safety rests on this.
type forwarding struct {
	lostIn, lostAt uint64 // the term and the tick in which proposals were last lost, or 0

	gaveWayIn uint64 // the term in which this member gave way because its peers were cut off, or 0
	troubleAt uint64 // the last tick at which it was cut off from its leader, or most peers were from it
}

// noteLostForwards counts a connection that had stalled before it failed, and not one that was merely reset.
func (c *Core) noteLostForwards(id wire.ID) {
	overdue := func(p *proposal) bool { return p.index == 0 && c.now-p.made >= uint64(c.config.ElectionTicks) }
	if id == c.leader && c.hears(id) && slices.ContainsFunc(c.proposals.waiting, overdue) {
		c.forwarding.lostIn = c.hard.Term
		c.forwarding.lostAt = c.now
	}
}

// cutOff reports whether this member has lately lost proposals on their way to a leader that it heard.
func (c *Core) cutOff() bool {
	f := &c.forwarding
	return f.lostIn != 0 && f.lostIn == c.hard.Term && c.now-f.lostAt <= cutOffTimeouts*uint64(c.config.ElectionTicks)
}

// mostAreCutOff reports whether this member leads, and hears a majority say that it is cut off.
// Fewer may be at fault themselves, and could not go on without this member.
func (c *Core) mostAreCutOff() bool {
	count := 0
	for _, member := range c.membership.Members {
		if member.ID != c.config.ID && c.hears(member.ID) && c.peer(member.ID).ability.CutOff {
			count++
		}
	}
	return c.role == raft.StateLeader && count > len(c.membership.Members)/2
}

func (c *Core) tickForwarding() {
	f := &c.forwarding
	if c.cutOff() || c.mostAreCutOff() {
		f.troubleAt = c.now
	}
	if c.now-f.troubleAt > calmTimeouts*uint64(c.config.ElectionTicks) {
		f.gaveWayIn = 0
	}
}

// whyPeersCannotForward returns whyCutOff if this member should give way for that. A transfer that came to nothing is repeated.
func (c *Core) whyPeersCannotForward() string {
	if term := c.forwarding.gaveWayIn; c.mostAreCutOff() && (term == 0 || term == c.hard.Term) {
		return whyCutOff
	}
	return ""
}
