package recovery

import "github.com/kestrel-transit/kestrel/internal/raft/wire"

// This file is invariant 14. A fresh entry was made after this incarnation began, so no earlier one can have
// acknowledged it, and most members took it in its term without us. Two things follow, whatever our disk has forgotten:
//
//   - No later term had been won by then, so the entry follows all that we helped to commit.
//   - A candidate who has our forgotten vote in a later term lacks the entry, so those members will not elect it.
//
// The second needs an entry: a round of heartbeats would leave that candidate able to win.
// Nothing that outlives a process is believed, and no clock is read. The journal argues it in entry 570.

// mayJoinAfter reports whether a leader's answer ends the poll. A group that has lost most of its disks, or
// that was formed twice, is left to the full poll, which is how every member comes to hear of that.
func (r *Rule) mayJoinAfter(report wire.Report) bool {
	if r.joined || report.Fresh.Index == 0 {
		return false
	}
	return !report.Refilling && !r.restore.wentBack && !r.isForeign(report) && len(r.foreign) == 0
}

// joinAfter takes the fresh entry as the minimum, and not the end of the leader's log. What follows
// that entry may be lost with the leader, and no re-poll could lower the minimum while a member is dead.
func (r *Rule) joinAfter(report wire.Report) Actions {
	r.learn(report)
	if r.minimum.Term <= report.Fresh.Term {
		r.minimum = report.Fresh
	}
	r.unvouched = false
	r.mostEmpty = false
	r.restore.permitted = false
	r.joined = true
	r.dropMinimumIfReached()
	r.explain()
	return Actions{Join: true, Term: r.term}
}
