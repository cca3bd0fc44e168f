package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// A follower at another site than the leader's would hear of a commit a whole round trip after it got the entry. So
// members copy their acknowledgements to it, and it counts them as the leader will (journal/decisions/710).
// So does a follower beside the leader, which then needs nothing more of a slow leader than the entry (journal/decisions/800).
//
// Invariant: a follower commits only what its leader would, given the same acknowledgements. They are of the present
// term and of running incarnations (see peers), the entry is of that term, and the members are the leader's: both have
// committed an entry of that term, and no change of membership lies between it and this one.
//
// Sites decide only who is told, so wrong ones cost time and nothing else.

// earlyContext marks the heartbeat by which the library is told of such a commit, and so its answer.
const earlyContext = "early"

// SetSites says where each member stands. The map is not modified, and may lack any of them.
func (c *Core) SetSites(sites map[wire.ID]string) { c.sites = sites }

// shareAcknowledgement takes what this member has just told its leader, or itself if it leads.
func (c *Core) shareAcknowledgement(acknowledged wire.Position) {
	self := c.peer(c.config.ID)
	if !c.config.CommitEarly || acknowledged.Term != c.hard.Term || !self.acknowledged.Before(acknowledged) {
		return
	}
	self.acknowledged = acknowledged
	// It goes between the leader's site and another, or within another. By way of a third site it would come late.
	ours := c.sites[c.config.ID]
	leaders := c.sites[c.leader]
	for _, member := range c.membership.Members {
		theirs := c.sites[member.ID]
		if member.ID != c.config.ID && member.ID != c.leader && ((ours == leaders) != (theirs == leaders) || ours == theirs && ours != leaders) {
			c.send(member.ID, &wire.Message{Kind: wire.KindPing, Raft: wire.Raft{Term: acknowledged.Term, Index: acknowledged.Index}})
		}
	}
	c.commitEarly()
}

func (c *Core) receiveAcknowledgement(m *wire.Message) {
	sender := c.peer(m.From)
	if acknowledged := (wire.Position{Term: m.Raft.Term, Index: m.Raft.Index}); c.config.CommitEarly && sender.acknowledged.Before(acknowledged) {
		sender.acknowledged = acknowledged
		c.commitEarly()
		c.drain()
	}
}

// commitEarly leaves draining to its caller.
func (c *Core) commitEarly() {
	if term, _ := (storage{c}).Term(c.hard.Commit); c.role != raft.StateFollower || c.leader == 0 || term != c.hard.Term {
		return
	}
	commit := c.hard.Commit
	for _, member := range c.membership.Members {
		index := min(c.peer(member.ID).acknowledged.Index, c.log.last().Index)
		holds := func(id wire.ID) bool {
			acknowledged := c.peer(id).acknowledged
			return acknowledged.Term == c.hard.Term && acknowledged.Index >= index
		}
		if index > commit && c.log.membershipAt(index).Index == c.membership.Index && c.most(holds) {
			commit = index
		}
	}
	if commit == c.hard.Commit {
		return
	}
	// The library takes a commit only from its leader.
	c.raft.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(c.leader)), To: new(uint64(c.config.ID)),
		Term: new(c.hard.Term), Commit: &commit, Context: []byte(earlyContext),
	})
}

// readFloor returns how far a read that reaches this leader now must wait, beyond what it knows to be committed.
// A follower may have committed, and answered for, anything in its log.
func (c *Core) readFloor() uint64 {
	if !c.config.CommitEarly || c.role != raft.StateLeader {
		return 0
	}
	return c.log.last().Index
}
