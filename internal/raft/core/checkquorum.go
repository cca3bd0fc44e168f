package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// sendIfQuorumActive is an early check-quorum: it silences a leader that hears no majority.
//
// A leader that sends but does not hear, or whose entries alone are lost, can commit nothing,
// yet its messages put off the election of one that could. The library takes up to two timeouts to notice, and
// only then does the followers' timeout begin. So we start theirs early. To Raft these
// messages are merely lost or late, and a leader that hears again in time keeps its term.
func (c *Core) sendIfQuorumActive(to wire.ID, m *wire.Message) {
	switch kind := raftpb.MessageType(m.Raft.Type); {
	case kind == raftpb.MsgApp && !c.quorumActive():
		return // Raft sends it again
	case kind == raftpb.MsgHeartbeat && !c.quorumActive():
		c.peer(to).withheld = m
		return
	case kind == raftpb.MsgHeartbeat:
		c.peer(to).withheld = nil
	}
	c.send(to, m)
}

// releaseHeartbeats answers a ping at once, for the next heartbeat may be too late.
func (c *Core) releaseHeartbeats() {
	for _, member := range c.membership.Members {
		if m := c.peer(member.ID).withheld; m != nil && c.role == raft.StateLeader {
			c.sendIfQuorumActive(member.ID, m)
		}
	}
}

// quorumActive reports whether the leader hears a majority, and can send it entries.
func (c *Core) quorumActive() bool {
	active := 0
	for _, member := range c.membership.Members {
		if member.ID == c.config.ID || c.hears(member.ID) && !c.cannotBeSentEntries(member.ID) {
			active++
		}
	}
	return active > len(c.membership.Members)/2
}

// hears reports whether a peer has spoken within half an election timeout.
func (c *Core) hears(id wire.ID) bool {
	return c.now-max(c.peer(id).heard, c.election.since) <= uint64(c.config.ElectionTicks)/2
}

// losses follows a peer that the leader hears, while the connection that takes entries to it fails again and
// again. A path that loses only large packets does that. A slow disk or a long snapshot breaks no connection.
type losses struct {
	term, match uint64 // they count only while both stay the same
	first, last uint64 // ticks
}

func (c *Core) noteLostEntries(id wire.ID) {
	if c.role != raft.StateLeader {
		return
	}
	l := &c.peer(id).losses
	switch match := c.matchOf(id); {
	case !c.hears(id) || match >= c.log.last().Index:
		*l = losses{}
	case l.term != c.hard.Term || l.match != match:
		*l = losses{term: c.hard.Term, match: match, first: c.now, last: c.now}
	default:
		l.last = c.now
	}
}

func (c *Core) cannotBeSentEntries(id wire.ID) bool {
	l := &c.peer(id).losses
	return l.term == c.hard.Term && l.last-l.first >= uint64(c.config.ElectionTicks) && l.match == c.matchOf(id)
}

// matchOf returns how far the leader knows a peer's log to be its own.
func (c *Core) matchOf(id wire.ID) (match uint64) {
	c.raft.WithProgress(func(number uint64, _ raft.ProgressType, progress tracker.Progress) {
		if wire.ID(number) == id {
			match = progress.Match
		}
	})
	return match
}

// pingLeader speaks to a leader whose heartbeat is late. Followers
// otherwise speak only when spoken to, so after a few lost messages each side would
// wait for the other, until an election that nobody needed.
func (c *Core) pingLeader() {
	if c.leader != 0 && c.now-c.election.since > TicksPerHeartbeat {
		c.send(c.leader, &wire.Message{Kind: wire.KindPing})
	}
}
