package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// ErrNoRegroup means that a disk may not be the start of a new group.
var ErrNoRegroup = errors.New("this directory cannot start a new group")

// Regroup returns the write that makes a stopped member the only one of a new group, with all of its
// log committed. No majority agrees to that, so whatever the old group committed without it is lost.
//
// The new group has a bootstrap ID of its own. So it never mixes with a disk of the old one, and
// the restart rule holds it back for as long as any listed machine has such a disk.
func Regroup(recovered wire.Recovered, id wire.ID, listed []wire.Member, bootstrapID uint64) (*wire.Batch, error) {
	if recovered.Empty() || recovered.Refilling {
		return nil, fmt.Errorf("%w: it is empty, or was emptied and has not caught up since", ErrNoRegroup)
	}
	held := log{base: recovered.Base, snapshot: recovered.Snapshot}
	held.append(recovered.Entries)
	old := held.membershipAt(max(recovered.State.Commit, held.provenCommitted()))
	remaining := slices.DeleteFunc(slices.Clone(listed), func(m wire.Member) bool { return !old.Has(m.ID) })
	self := slices.IndexFunc(remaining, func(m wire.Member) bool { return m.ID == id })
	if self < 0 {
		return nil, fmt.Errorf("%w: its node is retired, or no member", ErrNoRegroup)
	}
	if 2*len(remaining) > len(old.Members) {
		return nil, fmt.Errorf("%w: %d of its %d members are not retired, which is a majority", ErrNoRegroup, len(remaining), len(old.Members))
	}
	entry := wire.MembershipEntry(wire.Membership{
		BootstrapID: bootstrapID,
		Index:       held.membershipAt(held.last().Index).Index,
		Members:     remaining[self : self+1],
	})
	entry.Position = wire.Position{Term: recovered.State.Term + 1, Index: held.last().Index + 1}
	return &wire.Batch{Entries: []wire.Entry{entry}, State: wire.HardState{Term: entry.Term, Commit: entry.Index}}, nil
}

// Invariant: no peer is ever sent a part of the log that ends before a regrouping. A disk that held only
// that would pass for one of the old group after a restart. So an empty peer begins from a snapshot
// of the new group, which is taken as soon as the regrouping has been applied (N120 in journal/bugs).

// beginsInAnotherGroup reports whether the log still has its first entry, and has regrouped since.
func (l *log) beginsInAnotherGroup() bool {
	return l.has(1) && l.at(1).Kind == wire.EntryMembership &&
		l.at(1).Membership().BootstrapID != l.membershipAt(l.last().Index).BootstrapID
}

// regroupedBy reports whether there is a regrouping after the snapshot, and no later than index.
func (l *log) regroupedBy(index uint64) bool {
	return l.membershipAt(index).BootstrapID != l.membershipAt(max(l.snapshot.Index, 1)).BootstrapID
}
