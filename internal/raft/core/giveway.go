package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// A leader gives way once a peer has outdone it for an election timeout. Two kinds of work are given longer.
const (
	// ownerTimeouts is for work outside the log. It is more than faultTimeouts, so
	// that a peer whose own fault began at the same moment has owned up by then.
	ownerTimeouts = faultTimeouts + 2
	// transitTimeouts is for entries on a sound connection. They may be huge, and would be under any leader.
	transitTimeouts = 22
	// A machine has a queue if it has yet to apply what was committed so many heartbeats ago.
	queueHeartbeats = 2

	// Where the lateness follows the lead, giving way does not help. So each time makes a member more patient,
	// up to maxGiveWays times, until it has not given way for forgetTimeouts, or has led on time for transitTimeouts.
	maxGiveWays    = 3
	forgetTimeouts = 600
)

// judge holds the one test by which a leader gives way: its work is overdue, and a peer is doing that work on time.
//
// Raft replaces a leader only if it falls silent, and heartbeats say nothing of commands. So we follow a command
// from end to end: it reaches the leader, is committed, and is applied. Why it is late does not matter, and
// lateness that the peers share moves nothing. No safety rests on any of this. See journal entry 155.
type judge struct {
	marks []mark // one for each recent heartbeat, the newest last
	// lostEntries says that a connection has failed under the entries that are overdue.
	lostEntries bool
	outrun      bool // as in Status
	lateTicks   int  // spent with overdue commands, less those spent with none
	calmTicks   int  // for which this member has led with nothing overdue

	giveWays, recentGiveWays int
	gaveWayAt                uint64
	// handedIn is the term in which this member was handed the lead, until it has led on time for transitTimeouts.
	handedIn uint64
}

// mark is how far this member's log had got at one heartbeat, and the furthest machine among the peers that it heard.
type mark struct{ last, durable, commit, applied, peersApplied uint64 }

// ago returns the mark of so many heartbeats ago.
func (j *judge) ago(heartbeats int) mark {
	if heartbeats >= len(j.marks) {
		return mark{}
	}
	return j.marks[len(j.marks)-1-heartbeats]
}

// delay returns for how many heartbeats the entry after index has been in the log.
func (j *judge) delay(index uint64) (heartbeats int) {
	for j.ago(heartbeats).last > index {
		heartbeats++
	}
	return heartbeats
}

// allowance returns the heartbeats in which a member that has given way so often should apply what is committed.
func allowance(giveWays int) int { return 1 << (2 * giveWays) }

func (c *Core) timeoutHeartbeats() int { return c.config.ElectionTicks / TicksPerHeartbeat }

// commitOverdue reports whether entries have long been on this member's disk, and not on most.
func (c *Core) commitOverdue() bool {
	return c.hard.Commit < c.judge.ago(c.timeoutHeartbeats()+allowance(c.judge.recentGiveWays)).durable
}

func (c *Core) addMark() {
	now := mark{last: c.log.last().Index, durable: c.disk.durable.Index, commit: c.hard.Commit, applied: c.machine.applied.Index}
	for _, member := range c.membership.Members {
		if other := c.peer(member.ID); c.now-other.heard <= uint64(c.config.ElectionTicks) {
			now.peersApplied = max(now.peersApplied, other.applied)
		}
	}
	kept := faultTimeouts*c.timeoutHeartbeats() + allowance(maxGiveWays)
	c.judge.marks = append(c.judge.marks[max(0, len(c.judge.marks)-kept):], now)
}

// leaderIsOutrun goes by what the last heartbeat, or its answers, said of the others' machines.
func (c *Core) leaderIsOutrun() bool {
	j := &c.judge
	if c.role == raft.StateLeader {
		return c.machine.applied.Index < j.ago(queueHeartbeats).peersApplied && j.ago(0).peersApplied >= j.ago(c.timeoutHeartbeats()).commit
	}
	return c.leader != 0 && c.peer(c.leader).applied < j.ago(queueHeartbeats).applied
}

// tickJudge runs once in a heartbeat.
func (c *Core) tickJudge() {
	c.addMark()
	j := &c.judge
	j.outrun = c.leaderIsOutrun()
	j.lostEntries = j.lostEntries && c.commitOverdue()
	if c.now-j.gaveWayAt > forgetTimeouts*uint64(c.config.ElectionTicks) || j.calmTicks >= transitTimeouts*c.config.ElectionTicks {
		j.recentGiveWays = 0
	}
	if j.calmTicks >= transitTimeouts*c.config.ElectionTicks {
		j.handedIn = 0
	}
	late := j.delay(c.machine.applied.Index) > c.timeoutHeartbeats() || c.most(c.isUnserved)
	j.lateTicks = min(tally(j.lateTicks, late), 2*faultTimeouts*c.config.ElectionTicks)
	if c.role != raft.StateLeader || c.givingWay() {
		j.lateTicks = 0
		j.calmTicks = 0
		for _, member := range c.membership.Members {
			c.peer(member.ID).outdoneTicks = 0
			c.peer(member.ID).marginTicks = 0
			c.peer(member.ID).quickerTicks = 0
		}
		return
	}

	match := map[wire.ID]uint64{}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { match[wire.ID(id)] = progress.Match })
	j.calmTicks += TicksPerHeartbeat
	queued := j.ago(queueHeartbeats).commit
	hasQueue := c.machine.applied.Index < queued
	var successors []wire.ID
	for _, member := range c.membership.Members {
		other := c.peer(member.ID)
		// Equals are ahead by turns. So it takes twice the peer's worst recent delay, which is rounded up by half a heartbeat.
		other.marginTicks = max(0, other.marginTicks-1, (2*j.delay(other.applied)-1)*TicksPerHeartbeat)
		why, timeouts := c.whyOutdoneBy(other, match[member.ID])
		other.outdoneTicks = tally(other.outdoneTicks, why != "")
		other.quickerTicks = tally(other.quickerTicks, hasQueue && other.applied >= queued && c.couldLead(other))
		// Only another leader can show whether this one is slow or busy. If the queue follows the lead, one trial has shown it.
		worthATrial := j.handedIn != c.hard.Term && other.quickerTicks >= transitTimeouts*c.config.ElectionTicks<<j.recentGiveWays
		if late || why != "" || hasQueue {
			j.calmTicks = 0
		}
		if member.ID != c.config.ID && (worthATrial || why != "" && other.outdoneTicks >= timeouts*c.config.ElectionTicks<<j.recentGiveWays) {
			successors = append(successors, member.ID)
		}
	}
	if len(successors) > 0 {
		// The longest log can win the election. Among equals the lead goes round, for lower IDs wrap.
		to := slices.MinFunc(successors, func(a, b wire.ID) int {
			return cmp.Or(cmp.Compare(match[b], match[a]), cmp.Compare(a-c.config.ID, b-c.config.ID))
		})
		why, _ := c.whyOutdoneBy(c.peer(to), match[to])
		c.giveWay(to, cmp.Or(why, "its machine has long had a queue, and a peer's has none"))
	}
}

// tally counts a heartbeat for or against. So what comes and goes adds up only if it is there for most of the time.
func tally(ticks int, holds bool) int {
	if holds {
		return ticks + TicksPerHeartbeat
	}
	return max(0, ticks-TicksPerHeartbeat)
}

// whyOutdoneBy names the work that this leader is late with and a peer is not, and the election timeouts for which that may last.
func (c *Core) whyOutdoneBy(other *peer, match uint64) (why string, timeouts int) {
	j := &c.judge
	applied := c.machine.applied.Index
	longCommitted := j.ago(c.timeoutHeartbeats()).commit
	appliesLate := applied < min(j.ago(allowance(j.recentGiveWays)).commit, other.applied)
	peerWouldHave := j.ago(other.marginTicks / TicksPerHeartbeat).commit
	switch {
	case c.now-other.heard > uint64(c.config.ElectionTicks), min(match, other.applied) < longCommitted:
		return "", 0 // the peer is late itself
	case !c.couldLead(other) && !c.unable():
		return "", 0 // it would only give the lead back
	case appliesLate && !c.leading() && applied < longCommitted:
		return "it is still replaying its log", 0 // it has served nobody yet, so there is nothing to lose
	// Only like is compared with like. Every member syncs the same entries, but a leader's machine shares its cores with
	// the callers, so under load it trails a standby's whoever leads. No load makes it stand still (journal/decisions/712).
	case appliesLate && c.disk.durable.Index < peerWouldHave:
		return "its disk is slower than a peer's", 1
	case appliesLate && applied < peerWouldHave && applied == j.ago(1).applied:
		return "its machine stands still, and a peer's does not", 1
	case appliesLate && c.owner.fault == Trails: // which is further than callers let a queue grow
		return Trails, 1
	case c.couldLead(other) && (c.owner.Obstacle != "" || other.ability.Reached && !c.owner.Reached):
		return cmp.Or(c.owner.Obstacle, "clients reach a peer, and not this member"), ownerTimeouts
	case c.couldLead(other) && c.owner.fault != "" && c.isAhead(other):
		return c.owner.fault, ownerTimeouts - faultTimeouts
	case j.recentGiveWays == maxGiveWays:
		return "", 0 // of the rest, a peer can show that it does better only by leading, and that has been tried
	case other.ability.ReachesMost && c.most(c.isUnserved):
		return "it keeps most members waiting, and they reach each other", 1
	case c.commitOverdue() && c.most(func(id wire.ID) bool { return id != c.config.ID && c.follows(id) }):
		timeouts = transitTimeouts
		if j.lostEntries {
			timeouts = 1
		}
		return "its entries are slow to reach the others", timeouts
	}
	return "", 0
}

func (c *Core) giveWay(to wire.ID, why string) {
	c.config.Log.Warn("transferring leadership", "to", to, "why", why)
	if c.commitOverdue() { // a transfer would wait for those very entries
		c.sendRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(to)), Term: new(c.hard.Term)})
	} else {
		c.TransferLeadership(to)
	}
	j := &c.judge
	j.giveWays++
	j.recentGiveWays = min(j.recentGiveWays+1, maxGiveWays)
	j.gaveWayAt = c.now
}

// givingWay reports whether this member has just asked a peer to take over.
func (c *Core) givingWay() bool {
	return c.judge.giveWays > 0 && c.now-c.judge.gaveWayAt <= 2*uint64(c.config.ElectionTicks)
}
