package recovery

import "github.com/kestrel-transit/kestrel/internal/raft/wire"

// repoll is one more round of the poll, for a member below its minimum that no leader
// comes for (invariant 5).
//
// A minimum may name an entry that was never committed, and has since been overwritten
// or lost with its only disk. No leader could ever bring it. Any round after the
// first finds every entry that our earlier incarnations helped to commit, so long as only
// a minority of disks is bad. So the minimum may fall to the best log that is on a disk
// now. Where most disks are plainly empty it stays, and the group waits for a Vouch for one that is left,
// unless it is one that may start from nothing.
type repoll struct {
	open bool
	late bool        // it was still open when the next was due
	best wire.Report // of the best log on any disk, ours included
	// bestOfMembers is the best log on the disk of one that takes itself for a member, and so may campaign.
	bestOfMembers wire.Position
	// Our own state and log when it began, which is before any peer answered.
	local   Local
	durable wire.Position
}

// needsRepoll is true below the minimum, and for a log that may have to be discarded.
func (r *Rule) needsRepoll() bool { return r.BelowMinimum() || r.mayBeInTheWay(r.repoll.local) }

// Repoll begins a re-poll, unless one is under way or none is needed. The caller has
// heard no leader for an election timeout, and sends Polls next.
func (r *Rule) Repoll(local Local) Actions {
	if !r.joined || !r.BelowMinimum() && !r.mayBeInTheWay(local) {
		return Actions{}
	}
	if r.repoll.open {
		r.repoll.late = true
		r.explain()
		return Actions{}
	}
	r.nextRound()
	r.repoll = repoll{open: true, local: local, durable: r.durable}
	return r.advanceRepoll(r.config.ID, r.report(local))
}

func (r *Rule) advanceRepoll(from wire.ID, report wire.Report) Actions {
	r.learnMembers(report)
	if best := r.repoll.best.Durable; best.Before(report.Durable) || best == report.Durable && report.Recovered {
		r.repoll.best = report
	}
	if from != r.config.ID && report.Current.Has(from) && r.repoll.bestOfMembers.Before(report.Durable) {
		r.repoll.bestOfMembers = report.Durable
	}
	if len(r.absentFrom(r.round.answered)) > 0 {
		r.explain()
		return Actions{}
	}
	if r.round.restarted { // the next re-poll decides
		r.repoll = repoll{}
		r.explain()
		return Actions{}
	}
	if r.logIsGone() {
		return r.startOver()
	}
	if reason := r.whyInTheWay(); reason != "" {
		return Actions{Discard: reason}
	}
	best := r.repoll.best.Durable
	outOfReach := best.Before(r.minimum)
	mayFall := r.enoughDisksWereKept() || r.survivorIsVouchedFor() || r.config.BootstrapWhenAllEmpty && best.Index > 0
	r.unvouched = r.unvouched && !mayFall
	r.mostEmpty = (outOfReach || r.unvouched) && !mayFall && best.Index > 0
	if outOfReach && mayFall {
		r.minimum = best
		r.dropMinimumIfReached()
	}
	if mayFall {
		r.forgetMembersUnknownTo(r.repoll.best)
	}
	r.repoll = repoll{}
	r.explain()
	return Actions{}
}

// forgetMembersUnknownTo is invariant 9 for a member that stays below its minimum, as one outside the
// group does. The best disk holds all that is committed, so a membership that it lacks has been given up.
func (r *Rule) forgetMembersUnknownTo(best wire.Report) {
	if best.Recovered && r.membership.Index > max(best.Current.Index, best.Proposed.Index) {
		r.membership = best.Current
		r.proposed = []wire.Membership{best.Proposed}
		r.witness = best
	}
}

// enoughDisksWereKept counts neither an excused member's disk, nor our own if we know that it was lost.
// It takes most of them, or one of two, since a group of two commits nothing without both.
func (r *Rule) enoughDisksWereKept() bool {
	kept := func(id wire.ID) bool {
		return r.round.kept(id) || id == r.config.ID && !r.startedEmpty
	}
	if r.mostDisksAreLost() {
		return false
	}
	for _, m := range r.committed() {
		oneOfTwo := len(m.Members) == 2 && (kept(m.Members[0].ID) || kept(m.Members[1].ID))
		if !oneOfTwo && !wire.Most(m.Members, kept) {
			return false
		}
	}
	return true
}
