package recovery

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// This file is invariant 13. It only ever makes a member wait longer, so the others hold with it
// as they do without. The journal argues it in entry 117.

// restore is what a member knows of a loss of most disks, in a group with Config.ReportsLoss.
type restore struct {
	isNew     bool      // the owner knows of no earlier group, so empty disks have lost nothing
	permitted bool      // the administrator has said to go on with the disks that there are
	declared  bool      // she has said so at any time since a loss was last recorded
	awaited   bool      // the last complete round could not end the poll without that
	wentBack  bool      // see WentBack
	deaf      []wire.ID // those who were told of that in the last complete round, and did not take it in
}

// AllowNewGroup says whether, as far as the owner can tell, this group has never existed.
func (r *Rule) AllowNewGroup(allowed bool) Actions {
	r.restore.isNew = allowed
	return r.reconsider()
}

// Restored is the administrator's word that no better disks will come. It counts only for the poll under way.
func (r *Rule) Restored() Actions {
	r.restore.permitted = !r.joined
	r.restore.declared = true
	return r.reconsider()
}

// reconsider is for a member with no peer, to whom no answer will come that would make it.
func (r *Rule) reconsider() Actions {
	if r.joined {
		return Actions{}
	}
	return r.advance()
}

// WentBack reports whether the group goes on from disks of which most were empty or copies,
// so that it may lack entries which were committed. It holds until LossRecorded.
func (r *Rule) WentBack() bool { return r.restore.wentBack }

// TellsOfLoss reports whether our polls must pass WentBack on.
func (r *Rule) TellsOfLoss() bool { return r.restore.wentBack && !r.joined }

// ToldOfLoss takes such a poll. A member that has kept running has no other way to know, and may be the next leader.
func (r *Rule) ToldOfLoss() { r.restore.wentBack = r.config.ReportsLoss }

// LossRecorded says that the log now has whatever the owner must do about WentBack.
func (r *Rule) LossRecorded() {
	r.restore.wentBack = false
	r.restore.declared = false
}

// isInDoubt reports whether peers must count our disk as lost, though it holds a log.
func (r *Rule) isInDoubt() bool { return r.config.Copied && !r.recovered() || r.restore.wentBack }

// mayFormGroup reports whether empty disks need nobody's word, or have it. Our own owner
// may be unable to tell, so the word of most members will do: no group can have gone on without all of them.
func (r *Rule) mayFormGroup() bool {
	saysSo := func(id wire.ID) bool { return r.round.said(id).NewGroup }
	return !r.config.ReportsLoss || r.restore.isNew || r.restore.permitted || r.mostMembers(saysSo)
}

// mayLackEntries goes by a complete round. A group that has only its first entry has none to lack.
func (r *Rule) mayLackEntries() bool {
	if !r.config.ReportsLoss || r.minimum.Index <= 1 || r.survivorIsVouchedFor() {
		return false
	}
	lost := func(id wire.ID) bool {
		if id == r.config.ID {
			return r.startedEmpty || r.config.Copied
		}
		return !r.round.kept(id)
	}
	return slices.ContainsFunc(r.committed(), func(m wire.Membership) bool { return wire.Most(m.Members, lost) })
}

// settleLoss is the last step before joining, and reports whether we may. Otherwise we wait
// for the administrator, or for one more round, whose polls tell every peer.
func (r *Rule) settleLoss() (mayJoin bool) {
	switch {
	case !r.mayLackEntries():
		return true
	case r.startedEmpty && !r.restore.permitted:
		r.restore.awaited = true
		return false
	}
	r.restore.wentBack = true
	if !r.round.toldOfLoss {
		return len(r.round.answered) == 0
	}
	// Any of them may be elected, and one that is in no doubt would answer as if nothing were lost.
	r.restore.deaf = slices.DeleteFunc(slices.Clone(r.round.answered), func(id wire.ID) bool { return !r.round.kept(id) })
	return len(r.restore.deaf) == 0
}
