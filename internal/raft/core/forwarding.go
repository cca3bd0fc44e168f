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
	// maxCutOffTransfers is in how many terms a member gives way for this, with no such calm between them.
	maxCutOffTransfers = 3
	// probeBytes fills the largest packets of any Ethernet.
	probeBytes = 16 << 10

	whyCutOff = "most members cannot forward their proposals to this one"
)

// forwarding finds out a leader that hears its peers, and yet cannot be sent their proposals. A path that loses
// the large packets towards it does that. Load and slow disks break no connection, and so count for nothing here.
//
// Nobody can know whether a peer would do better before it has led. So each member gives way once on its peers' word
// alone. To do so again, or to count those that it no longer hears from, it needs a successor whose large probes reach
// a majority. Even then the lead stays after maxCutOffTransfers. No safety rests on this. See journal/bugs/N450 and N451.
type forwarding struct {
	lostIn, lostAt uint64 // the term and the tick in which proposals were last lost, or 0
	probeAt        uint64 // the tick from which the next probes are due

	gaveWayIn []uint64 // the terms since the last calm in which this member gave way because its peers were cut off
	troubleAt uint64   // the last tick at which it was cut off from its leader, or most peers were from it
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

// sendProbes forwards padding to the other followers, by the way that entries take.
// Nobody leads term 0, so it enters no log, and each member that takes part in Raft refuses it.
func (c *Core) sendProbes() {
	c.proposals.last++
	padding := wire.Entry{
		Kind:     wire.EntryCommand,
		Proposal: wire.ProposalID{Incarnation: c.config.Incarnation, Number: c.proposals.last},
		Size:     probeBytes,
		Data:     make([]byte, probeBytes),
	}
	for _, member := range c.membership.Members {
		if member.ID != c.config.ID && member.ID != c.leader {
			c.send(member.ID, &wire.Message{Kind: wire.KindForward, Entries: []wire.Entry{padding}})
		}
	}
}

// noteRefusal takes a peer's refusal of a forward as proof that the forward arrived.
func (c *Core) noteRefusal(id wire.ID) {
	c.peer(id).reachedUntil = c.now + uint64(c.config.ElectionTicks)
}

// reachesMost reports whether this member is cut off, and makes a majority with those that its probes reach.
func (c *Core) reachesMost() bool {
	return c.cutOff() && c.most(func(id wire.ID) bool {
		return id == c.config.ID || id != c.leader && c.now < c.peer(id).reachedUntil
	})
}

// most reports whether a majority of the members satisfies test.
func (c *Core) most(test func(wire.ID) bool) bool {
	count := 0
	for _, member := range c.membership.Members {
		if test(member.ID) {
			count++
		}
	}
	return count > len(c.membership.Members)/2
}

// saysCutOff reports whether this member leads, and hears a peer say that it is cut off.
func (c *Core) saysCutOff(id wire.ID) bool {
	return c.role == raft.StateLeader && id != c.config.ID && c.hears(id) && c.peer(id).ability.CutOff
}

// cannotForward also counts a peer that answers no heartbeats. It may be dead, or have lost
// a connection that cannot be made again, since a handshake has large packets too.
func (c *Core) cannotForward(id wire.ID) bool {
	if c.role != raft.StateLeader || id == c.config.ID {
		return false
	}
	return c.saysCutOff(id) || c.now-max(c.peer(id).followed, c.election.since) > uint64(c.config.ElectionTicks)
}

// tickForwarding runs once in a heartbeat.
func (c *Core) tickForwarding() {
	f := &c.forwarding
	if c.cutOff() || c.most(c.cannotForward) {
		f.troubleAt = c.now
	}
	if c.now-f.troubleAt > calmTimeouts*uint64(c.config.ElectionTicks) {
		f.gaveWayIn = nil
	}
	if c.cutOff() && c.now >= f.probeAt {
		f.probeAt = c.now + uint64(c.config.ElectionTicks)/2
		c.sendProbes()
	}
}

// whyPeersCannotForward returns whyCutOff if this member should give way to a peer for that.
// It takes a majority: fewer may be at fault themselves, and could not go on without this member.
func (c *Core) whyPeersCannotForward(other *peer) string {
	earlier := len(c.forwarding.gaveWayIn)
	if slices.Contains(c.forwarding.gaveWayIn, c.hard.Term) {
		earlier-- // a transfer that came to nothing is repeated
	}
	switch {
	case earlier == 0 && c.most(c.saysCutOff):
		return whyCutOff
	case earlier < maxCutOffTransfers && other.ability.ReachesMost && c.most(c.cannotForward):
		return whyCutOff
	}
	return ""
}

func (c *Core) noteCutOffTransfer() {
	if f := &c.forwarding; !slices.Contains(f.gaveWayIn, c.hard.Term) {
		f.gaveWayIn = append(f.gaveWayIn, c.hard.Term)
	}
}
