package recovery

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// This file is invariant 10. While only a minority of disks is bad, no case here gives up a committed
// entry's last copy. With more they may, and so none applies to a group that must wait for a vouch.
// N101 and N102 in journal/bugs argue them.

// stranger is a peer whose answer had another bootstrap ID.
type stranger struct {
	id          wire.ID
	bootstrapID uint64
	holdsLog    bool
}

// giveWayTo abandons our group if most machines hold the log of this other one.
// Either ours is a backup from before a rebuild, or it has lost most of its disks.
func (r *Rule) giveWayTo(bootstrapID uint64) Actions {
	holdsIt := func(id wire.ID) bool {
		return slices.Contains(r.foreign, stranger{id: id, bootstrapID: bootstrapID, holdsLog: true})
	}
	switch {
	case !r.config.BootstrapWhenAllEmpty || !most(r.config.Members, holdsIt):
		return Actions{}
	case !r.hasLog:
		return r.startOver()
	}
	return Actions{Discard: "most members hold a group that was formed apart from this disk's"}
}

// mayBeInTheWay reports whether we hold a log that others may wait for, and that we cannot bring them.
func (r *Rule) mayBeInTheWay(local Local) bool {
	return r.config.BootstrapWhenAllEmpty && local.Outsider
}

// whyInTheWay goes by a complete re-poll. It is empty if our log is to be kept.
func (r *Rule) whyInTheWay() string {
	local := r.repoll.local
	// Everyone's minimum would fall to our log and no further, and no leader could reach it.
	if r.mayBeInTheWay(local) && r.repoll.bestOfMembers.Before(r.repoll.durable) {
		return "its node is no member by this log, and no member holds as much of it"
	}
	// Going on from it would bring back members that may all be gone. Our disk counts as lost in any case.
	cutShort := r.startedEmpty && r.hasLog && r.repoll.best.Durable.Before(r.minimum)
	if r.config.BootstrapWhenAllEmpty && cutShort && local.Newest.Index < r.membership.Index {
		return "it is the start of a log whose rest is lost, from before the last change of members"
	}
	return ""
}
