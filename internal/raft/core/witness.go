package core

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// probeBytes fills the largest packets of any Ethernet.
	probeBytes = 16 << 10
	// overdueWeight is how many ticks on time make up for one in which a heartbeat is overdue. A sound leader's
	// hardly ever is, and that of one with a quarter of a core is for a sixth of the time (journal entry 254).
	overdueWeight = 12
	// earlyWeight is what each tick by which a heartbeat is early takes off the wait. A link that delays some loses
	// none, as a leader that does not run does. So a link is held against it only if they are overdue for a third of the time.
	earlyWeight = overdueWeight - 2
	// missWeight is what a tick that a witness misses takes off its wait. So it complains only of a leader that is four times worse.
	missWeight = 4 * overdueWeight
)

// witness is a follower's part in judging its leader. It sees the lateness that the leader cannot:
// commands that never get there, and the time for which the leader does not run, and so counts no ticks.
type witness struct {
	// stalled is true from when a forwarded command is overdue, until a probe has reached the leader.
	stalled bool
	// waited gains overdueWeight for each tick in which a heartbeat is overdue, and loses one for any other.
	waited      int
	heartbeatAt uint64 // appends do not count: a starved leader sends them whenever it runs
	probeAt     uint64 // the tick from which the next probes are due
}

// keptWaiting is this follower's word against its leader.
func (c *Core) keptWaiting() bool {
	return c.witness.stalled || c.witness.waited >= c.patience()
}

// patience is two election timeouts of waiting, so that a few stalls in a row are no reason for an election.
func (c *Core) patience() int { return 2 * c.config.ElectionTicks * overdueWeight }

// Missed reports ticks that the driver has dropped. A follower that is short of processor time itself
// cannot hold that against its leader, and a leader that keeps a peer waiting gains no time by it.
func (c *Core) Missed(ticks int) {
	c.witness.waited = max(c.witness.waited-missWeight*ticks, 0)
	for _, other := range c.peers.known {
		if other.outdoneTicks > 0 && other.ability.CutOff {
			other.outdoneTicks += ticks
		}
	}
}

func (c *Core) tickWitness() {
	if c.leader == 0 || c.leader == c.config.ID {
		return
	}
	w := &c.witness
	timeout := uint64(c.config.ElectionTicks)
	overdue := func(p *proposal) bool { return p.index == 0 && c.now-p.made >= timeout }
	w.stalled = !c.reaches(c.leader) && (w.stalled || slices.ContainsFunc(c.proposals.waiting, overdue))
	// If this member was lately no better as the leader, the cause is the load.
	if c.now-w.heartbeatAt > TicksPerHeartbeat+1 && c.judge.recentGiveWays == 0 {
		w.waited = min(w.waited+overdueWeight, c.patience()+c.config.ElectionTicks)
	} else {
		w.waited = max(w.waited-1, 0)
	}
	if c.keptWaiting() && c.now >= w.probeAt {
		w.probeAt = c.now + timeout/2
		c.sendProbes()
	}
}

func (c *Core) noteHeartbeat() {
	w := &c.witness
	early := max(TicksPerHeartbeat-1-int(c.now-w.heartbeatAt), 0)
	w.waited = max(w.waited-earlyWeight*early, 0)
	w.heartbeatAt = c.now
}

// sendProbes forwards padding to every peer, by the way that entries take.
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
		if member.ID != c.config.ID {
			c.send(member.ID, &wire.Message{Kind: wire.KindForward, Entries: []wire.Entry{padding}})
		}
	}
}

// noteArrival takes a peer's refusal of a forward as proof that the forward arrived.
func (c *Core) noteArrival(id wire.ID) {
	c.peer(id).reachedUntil = c.now + uint64(c.config.ElectionTicks)
}

func (c *Core) reaches(id wire.ID) bool { return c.now < c.peer(id).reachedUntil }

// follows reports whether a peer answers this leader's heartbeats.
func (c *Core) follows(id wire.ID) bool {
	return c.now-max(c.peer(id).followed, c.election.since) <= uint64(c.config.ElectionTicks)
}

// isUnserved reports whether a peer waits for this leader, or does not follow it at all.
// That one may be unable to connect again, since a handshake has large packets too.
func (c *Core) isUnserved(id wire.ID) bool {
	return id != c.config.ID && (c.peer(id).ability.CutOff || !c.follows(id))
}
