package core

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// maxCachedBytes bounds the commands that stay in memory once they are on disk.
	maxCachedBytes = 32 << 20
	// entryOverhead is added to each entry's size, so that limits on bytes bound numbers too.
	entryOverhead = 128
	// sideloadScale is how many real bytes one byte of a stub represents.
	// Raft's limits on bytes are divided by it, and so keep their meaning.
	sideloadScale = 1 << 10
	// sideloadOverhead is added to each stub, so that Raft's limits bound numbers too. It
	// fills a follower's whole window in one step, and no heartbeat goes out meanwhile.
	sideloadOverhead = 4
)

// sideloadPadding is what all stubs are cut from.
var sideloadPadding [sideloadOverhead + wire.MaxCommandBytes/sideloadScale]byte

// log is the whole log, whether written yet or not.
type log struct {
	base     wire.Position // of the entry before the first slot
	baseCost int64
	slots    slots
	evicted  uint64 // commands up to this index are on disk only
	snapshot wire.Snapshot
	changes  []wire.Membership // set by the entries after the snapshot
}

type slot struct {
	wire.Entry
	total int64 // the cost of this entry and all before it
}

func cost(size int) int64 { return int64(size) + entryOverhead }

func (l *log) has(index uint64) bool { return index > l.base.Index && index <= l.last().Index }
func (l *log) at(index uint64) *slot { return l.slots.at(int(index - l.base.Index - 1)) }

func (l *log) last() wire.Position {
	if l.slots.count == 0 {
		return l.base
	}
	return l.slots.at(l.slots.count - 1).Position
}

func (l *log) costUpTo(index uint64) int64 {
	if index <= l.base.Index {
		return l.baseCost
	}
	return l.at(index).total
}

func (l *log) costAfter(index uint64) int64 { return l.costUpTo(l.last().Index) - l.costUpTo(index) }

// append adds consecutive entries, replacing any at or after the first of them.
func (l *log) append(entries []wire.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	l.slots.keepFirst(int(first - l.base.Index - 1))
	l.changes = slices.DeleteFunc(l.changes, func(m wire.Membership) bool { return m.Index >= first })
	l.evicted = min(l.evicted, first-1)
	for _, entry := range entries {
		l.slots.push(slot{Entry: entry, total: l.costUpTo(entry.Index-1) + cost(entry.Size)})
		if entry.Kind == wire.EntryMembership && entry.Index > l.snapshot.Index {
			change := entry.Membership()
			change.Index = entry.Index
			l.changes = append(l.changes, change)
		}
	}
}

// membershipAt returns the membership after the entry at index, which is not before the snapshot.
func (l *log) membershipAt(index uint64) wire.Membership {
	for _, change := range slices.Backward(l.changes) {
		if change.Index <= index {
			return change
		}
	}
	return l.snapshot.Membership
}

// provenCommitted returns an index that the entries alone show to be committed. The first always
// is, and a change of membership is proposed only once the one before it is committed.
// Starting from there, a member's quorum is at most one change behind its log.
func (l *log) provenCommitted() uint64 {
	if count := len(l.changes); count > 1 {
		return l.changes[count-2].Index
	}
	return min(l.last().Index, 1)
}

// evict drops the oldest commands that can be read back.
func (l *log) evict() {
	l.evicted = max(l.evicted, l.base.Index)
	for l.costAfter(l.evicted) > maxCachedBytes {
		next := l.at(l.evicted + 1)
		if next.Place == (wire.Place{}) {
			return
		}
		if next.Kind == wire.EntryCommand {
			next.Data = nil
		}
		l.evicted++
	}
}

// compact adopts a snapshot of our own, and keeps about slack bytes before it for slow followers.
func (l *log) compact(snapshot wire.Snapshot, slack int64) {
	l.snapshot = snapshot
	l.changes = slices.DeleteFunc(l.changes, func(m wire.Membership) bool { return m.Index <= snapshot.Index })
	cutoff := l.costUpTo(snapshot.Index) - slack
	drop := sort.Search(l.slots.count, func(i int) bool { return l.slots.at(i).total > cutoff })
	if drop > 0 {
		lastDropped := l.slots.at(drop - 1)
		l.base = lastDropped.Position
		l.baseCost = lastDropped.total
		l.slots.dropFirst(drop)
	}
}

// sideload returns the stub that Raft sees in place of an entry, whose data stays with us.
func sideload(entry wire.Entry) *raftpb.Entry {
	stub := &raftpb.Entry{Term: &entry.Term, Index: &entry.Index}
	if entry.Kind == wire.EntryMembership {
		stub.Type = raftpb.EntryConfChange.Enum() // Raft does not campaign while one of these is unapplied
	} else {
		stub.Data = sideloadPadding[:sideloadOverhead+entry.Size/sideloadScale]
	}
	return stub
}

// resolve returns the real entries for the stubs that Raft has appended. One
// that was not offered is the blank with which a new leader opens its term.
func (o offer) resolve(stubs []*raftpb.Entry) []wire.Entry {
	entries := make([]wire.Entry, len(stubs))
	for i, stub := range stubs {
		entries[i].Position = wire.Position{Term: stub.GetTerm(), Index: stub.GetIndex()}
		if len(o.entries) > 0 {
			entries[i] = o.entries[stub.GetIndex()-o.entries[0].Index]
		}
	}
	return entries
}

// storage shows the log to Raft.
type storage struct{ core *Core }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := s.core.hard
	return &raftpb.HardState{Term: &hard.Term, Vote: new(uint64(hard.Vote)), Commit: &hard.Commit},
		confState(s.core.membership), nil
}

func (s storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	// Raft counts each stub's encoding, of which this much is not its data.
	const encodingBytes = 12
	log := &s.core.log
	if low <= log.base.Index {
		return nil, raft.ErrCompacted
	}
	var stubs []*raftpb.Entry
	for index, size := low, uint64(0); index < high; index++ {
		stub := sideload(log.at(index).Entry)
		size += uint64(len(stub.Data)) + encodingBytes
		if size > maxSize && index > low {
			break
		}
		stubs = append(stubs, stub)
	}
	return slices.Clip(stubs), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch log := &s.core.log; {
	case index < log.base.Index:
		return 0, raft.ErrCompacted
	case index == 0 && log.beginsInAnotherGroup(): // so an empty peer is sent a snapshot
		return 0, raft.ErrCompacted
	case index == log.base.Index:
		return log.base.Term, nil
	case log.has(index):
		return log.at(index).Term, nil
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error) { return s.core.log.base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.core.log.last().Index, nil }

func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	if log := &s.core.log; log.snapshot.Index == 0 || log.regroupedBy(log.last().Index) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return sideloadSnapshot(s.core.log.snapshot), nil
}

func sideloadSnapshot(snapshot wire.Snapshot) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: &snapshot.Term, Index: &snapshot.Index, ConfState: confState(snapshot.Membership),
	}}
}

func confState(membership wire.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.Members {
		state.Voters = append(state.Voters, uint64(member.ID))
	}
	return state
}
