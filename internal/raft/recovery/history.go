package recovery

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// This file is invariant 12. Within one history the best log holds every committed membership, so a peer
// that is merely behind disputes nothing, and brings back no member that was removed. Across histories
// the best log is of the one that went on, by invariant 11. N342 in journal/bugs argues it.

// isBetterWitness goes by the log on the disk. Of two equal logs, it prefers the one that knows more to be committed.
func (r *Rule) isBetterWitness(report wire.Report) bool {
	if report.Durable.Index == 0 || report.Current.Index == 0 {
		return false
	}
	if report.Durable == r.witness.Durable {
		return report.Current.Index > r.witness.Current.Index
	}
	return r.witness.Durable.Before(report.Durable)
}

// isDisputed reports whether the best log lacks a membership that is said to be committed, and has no later one.
func (r *Rule) isDisputed(m wire.Membership) bool {
	current := r.witness.Current
	return current.Index > 0 && current.Index <= m.Index && !same(m, current) && !same(m, r.witness.Proposed)
}

// committed returns the committed membership with the highest index and, if that is disputed, then the best log's.
func (r *Rule) committed() []wire.Membership {
	if r.isDisputed(r.membership) {
		return []wire.Membership{r.membership, r.witness.Current}
	}
	return []wire.Membership{r.membership}
}

// isNewer reports whether an answer tells of a change to either of the committed memberships.
func (r *Rule) isNewer(report wire.Report) bool {
	return report.Current.Index > r.membership.Index ||
		r.isDisputed(r.membership) && r.isBetterWitness(report) && !same(report.Current, r.witness.Current)
}

func same(a, b wire.Membership) bool { return a.Index == b.Index && slices.Equal(a.Members, b.Members) }
