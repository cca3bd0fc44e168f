package core

import (
	"maps"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// maxPeers bounds the senders remembered, members or not.
	maxPeers = 8 * wire.MaxMembers
	// placeholder is a voter who never acknowledges anything. See forget.
	placeholder wire.ID = wire.MaxNumber + 1
)

// peers shuts out what a member said in an earlier life, and what was said to it.
//
// Lives are random, since an old disk would repeat a counter, so we cannot tell
// which of two is the later. Instead we issue a new ticket whenever a peer's life
// differs from the last one seen, and accept only messages that echo it. A life
// that has ended cannot learn the new ticket; the one that is running soon will.
type peers struct {
	known  map[wire.ID]*peer
	issued uint64 // the last ticket; they count up from our own life
}

type peer struct {
	life      uint64 // 0 until it has spoken
	ticket    uint64 // ours, for it to echo
	echo      uint64 // its own, for us to echo
	forwarded uint64 // the number of the last proposal that it forwarded
	heard     uint64 // the tick of its last message
	applied   uint64 // how far it last said that its machine had got; only the choice of an heir rests on it

	withheld *wire.Message // the last heartbeat for this life of it, if that was not sent
}

func (c *Core) peer(id wire.ID) *peer {
	if c.peers.known[id] == nil {
		if len(c.peers.known) >= maxPeers {
			maps.DeleteFunc(c.peers.known, func(id wire.ID, _ *peer) bool { return !c.membership.Has(id) })
		}
		c.peers.issued++
		c.peers.known[id] = &peer{ticket: c.peers.issued}
	}
	return c.peers.known[id]
}

// meet notes who sent a message, and reports whether it passes between current lives.
func (c *Core) meet(m *wire.Message) bool {
	sender := c.peer(m.From)
	if sender.life != 0 && sender.life != m.Incarnation {
		c.peers.issued++
		*sender = peer{ticket: c.peers.issued, echo: m.SessionNonce}
		c.forget(m.From)
	}
	sender.life = m.Incarnation
	sender.echo = m.SessionNonce
	sender.heard = c.now
	return m.EchoedNonce == sender.ticket
}

func (c *Core) send(to wire.ID, m *wire.Message) {
	receiver := c.peer(to)
	m.From = c.config.ID
	m.To = to
	m.Incarnation = c.config.Incarnation
	m.SessionNonce = receiver.ticket
	m.EchoedNonce = receiver.echo
	c.work.Messages = append(c.work.Messages, m)
}

// forget makes a leader believe nothing about what a peer holds. The library has
// no call for that, so we remove the peer and add it again, in this process only.
// The placeholder sits in meanwhile: without it a group of four would for a
// moment be a group of three, and commit what only two members hold.
func (c *Core) forget(id wire.ID) {
	if c.role != raft.StateLeader || !c.membership.Has(id) {
		return
	}
	c.changeVoter(raftpb.ConfChangeAddNode, placeholder)
	c.changeVoter(raftpb.ConfChangeRemoveNode, id)
	c.changeVoter(raftpb.ConfChangeAddNode, id)
	c.changeVoter(raftpb.ConfChangeRemoveNode, placeholder)
	c.drain()
}

func (c *Core) changeVoter(change raftpb.ConfChangeType, id wire.ID) {
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: new(uint64(id))})
}

// adopt makes a committed membership Raft's.
func (c *Core) adopt(next wire.Membership) {
	for _, member := range next.Members {
		if !c.membership.Has(member.ID) {
			c.changeVoter(raftpb.ConfChangeAddNode, member.ID)
			c.peer(member.ID).heard = c.now // it has to be spoken to before it can be missed
		}
	}
	for _, member := range c.membership.Members {
		if !next.Has(member.ID) {
			c.changeVoter(raftpb.ConfChangeRemoveNode, member.ID)
		}
	}
	c.membership = next
	// Save the commit index now, or after a power cut we would poll a member who is gone.
	c.nextWrite()
}

// Membership returns the newest membership known to be committed. Before there
// is any, it holds the configured members.
func (c *Core) Membership() wire.Membership {
	return c.recovery.Membership(c.membership)
}

// Contacts returns everyone whom this member may speak to unasked. Where an ID
// is repeated, the last address is the right one.
func (c *Core) Contacts() []wire.Member {
	return c.recovery.Contacts(c.membership)
}
