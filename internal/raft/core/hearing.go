package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// sendUnlessDeaf keeps a deaf leader quiet.
//
// A leader that sends but does not hear can commit nothing, yet its messages put off
// the election of one that could. The library takes up to two timeouts to notice, and
// only then does the followers' timeout begin. So we start theirs early. To Raft these
// messages are merely lost or late, and a leader that hears again in time keeps its term.
func (c *Core) sendUnlessDeaf(to wire.ID, m *wire.Message) {
	switch kind := raftpb.MessageType(m.Raft.Type); {
	case kind == raftpb.MsgApp && c.deaf():
		return // Raft sends it again
	case kind == raftpb.MsgHeartbeat && c.deaf():
		c.peer(to).withheld = m
		return
	case kind == raftpb.MsgHeartbeat:
		c.peer(to).withheld = nil
	}
	c.send(to, m)
}

// releaseHeartbeats answers a prompt at once, for the next heartbeat may be too late.
func (c *Core) releaseHeartbeats() {
	for _, member := range c.membership.Members {
		if m := c.peer(member.ID).withheld; m != nil && c.role == raft.StateLeader {
			c.sendUnlessDeaf(member.ID, m)
		}
	}
}

// deaf reports whether the leader has not heard from a majority for half an election timeout.
func (c *Core) deaf() bool {
	hears := 0
	for _, member := range c.membership.Members {
		if member.ID == c.config.ID || c.now-max(c.peer(member.ID).heard, c.election.since) <= uint64(c.config.ElectionTicks)/2 {
			hears++
		}
	}
	return hears <= len(c.membership.Members)/2
}

// promptLeader gives a sign of life to a leader whose heartbeat is late. Followers
// otherwise speak only when spoken to, so after a few lost messages each side would
// wait for the other, until an election that nobody needed.
func (c *Core) promptLeader() {
	if c.leader != 0 && c.now-c.election.since > TicksPerHeartbeat {
		c.send(c.leader, &wire.Message{Kind: wire.KindPing})
	}
}
