package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// A member's patience with itself doubles at each resignation, this many times at
	// most. Where all are slow, the lead would otherwise go round for ever.
	maxDoublings = 5
	// forgetAfter is the election timeouts after which a resignation no longer counts.
	forgetAfter = 200
)

// fitness makes a leader resign when it is the one that holds the group up.
//
// Raft replaces a leader only if it falls silent. But a leader answers a proposal
// from its own machine, which applies only what is on its own disk. So one whose
// disk is slow, or which is still replaying its log, keeps everybody waiting while
// its heartbeats go out on time. The measure is not speed, which no constant would
// suit, but whether the others have committed what the leader has not yet caught up with.
type fitness struct {
	mark         uint64 // the commit index one heartbeat ago
	strain       int    // ticks spent behind the mark, less those spent ahead of it
	resignations int
	resignedAt   uint64
}

func (c *Core) tickFitness() {
	f := &c.fitness
	if c.now%TicksPerHeartbeat != 0 {
		return
	}
	if c.now-f.resignedAt > forgetAfter*uint64(c.config.ElectionTicks) {
		f.resignations = 0
	}
	patience := c.config.ElectionTicks << min(f.resignations, maxDoublings)
	why := c.unfit()
	quiet := f.mark == c.hard.Commit
	f.mark = c.hard.Commit
	switch {
	case c.role != raft.StateLeader && quiet && c.machine.applied.Index < f.mark:
		// It does not catch up even while nothing is committed, as when the leader has
		// died. If it is elected, nobody should wait for it to find that out again.
		f.strain = min(f.strain+TicksPerHeartbeat, c.config.ElectionTicks)
	case c.role != raft.StateLeader:
		f.strain = 0
	case why == "":
		f.strain = max(0, f.strain-TicksPerHeartbeat)
	default:
		f.strain = min(f.strain+TicksPerHeartbeat, patience) // a long wait for an heir is not held against it
	}
	if c.role != raft.StateLeader || why == "" || f.strain < patience {
		return
	}
	if heir := c.heir(); heir != 0 {
		c.config.Log.Warn("handing over the lead", "to", heir, "why", why)
		f.strain = 0
		f.resignations = f.resignations + 1
		f.resignedAt = c.now
		c.TransferLeadership(heir)
	}
}

// unfit says how this member trails the mark, if it does. A machine that is slow in
// mid-term does not count: the same commands make every other machine slow too.
func (c *Core) unfit() string {
	switch {
	case c.disk.durable.Index < c.fitness.mark:
		return "this disk is slower than the others"
	case !c.leading() && c.machine.applied.Index < c.fitness.mark && c.canConfirmBarriers():
		return "this member is still replaying its log"
	}
	return ""
}

// heir returns the next member in the circle of IDs that is better placed to lead, or 0:
// its disk holds all that is committed, and it has nothing left to replay.
func (c *Core) heir() wire.ID {
	var able []wire.ID
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if wire.ID(id) != c.config.ID && progress.Match >= c.hard.Commit && c.hasReplayed(wire.ID(id)) {
			able = append(able, wire.ID(id))
		}
	})
	if len(able) == 0 {
		return 0
	}
	return slices.MinFunc(able, func(a, b wire.ID) int { return cmp.Compare(a-c.config.ID, b-c.config.ID) }) // lower IDs wrap round
}

// hasReplayed reports whether a peer's machine has come into this term, and is no further back than ours.
func (c *Core) hasReplayed(id wire.ID) bool {
	applied := c.peer(id).applied
	term, _ := storage{c}.Term(applied)
	return term == c.hard.Term && applied >= c.machine.applied.Index
}
