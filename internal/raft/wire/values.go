// Package wire defines the values that a replica keeps on disk and sends to its
// peers, with their encodings. What opens a connection, a directory or a snapshot is
// protobuf with a version. Messages and log entries are flat, with little-endian
// integers of fixed width. Every decoder checks its input fully, and never panics.
package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxCommandBytes bounds one entry's data.
	MaxCommandBytes = 1 << 30
	// MaxMembers bounds a group.
	MaxMembers = 16
	// MaxNameBytes bounds an address or a group's name.
	MaxNameBytes = 255
	// MaxNumber bounds IDs, terms and indexes, so that arithmetic on them cannot
	// overflow and the IDs above it are free for internal use.
	MaxNumber = 1 << 62
)

// ErrMalformed is wrapped by every decoding error but ErrVersion.
var ErrMalformed = errors.New("malformed data")

// ID names a member of a group. IDs start at 1.
type ID uint64

// Valid reports whether a member may have this ID.
func (id ID) Valid() bool { return id >= 1 && id <= MaxNumber }

// Member is one replica, with the host:port of its peer listener.
type Member struct {
	ID      ID
	Address string
}

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p is less current than one that ends at other.
func (p Position) Before(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Membership says who is in the group from one log entry on.
type Membership struct {
	// BootstrapID tells apart groups that were formed from nothing under the same
	// name. Their logs reuse terms and indexes, and so must never meet.
	BootstrapID uint64
	Index       uint64   // of the entry that set it
	Members     []Member // sorted by ID, and never modified
}

// Has reports whether id is a member.
func (m Membership) Has(id ID) bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return member.ID == id })
}

// Most reports whether those who count are a majority of members.
func Most(members []Member, counts func(ID) bool) bool {
	count := 0
	for _, member := range members {
		if counts(member.ID) {
			count++
		}
	}
	return 2*count > len(members)
}

// SortMembers returns a sorted copy of members, or says why they cannot be a group.
func SortMembers(members []Member) ([]Member, error) {
	if len(members) == 0 || len(members) > MaxMembers {
		return nil, fmt.Errorf("a group has 1 to %d members, not %d", MaxMembers, len(members))
	}
	sorted := slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	for i, member := range sorted {
		if !member.ID.Valid() || i > 0 && member.ID == sorted[i-1].ID {
			return nil, fmt.Errorf("member ID %d is out of range or repeated", member.ID)
		}
		if len(member.Address) > MaxNameBytes {
			return nil, fmt.Errorf("the address of member %d is longer than %d bytes", member.ID, MaxNameBytes)
		}
	}
	return sorted, nil
}

// EntryKind says what an entry's data is.
type EntryKind uint8

const (
	EntryBlank      EntryKind = iota // opens a leader's term, or shows a restarted member that the others commit without it
	EntryCommand                     // for the state machine
	EntryMembership                  // the next membership, holding the Index of the one that it follows
)

// ProposalID lets the proposer recognise its entry in the log.
type ProposalID struct{ Incarnation, Number uint64 }

// Place is where an entry lies in the local log's files. The zero value means not yet written.
type Place struct {
	Segment uint64
	Offset  int64
}

// Entry is one entry of the replicated log.
type Entry struct {
	Position
	Kind     EntryKind
	Proposal ProposalID
	Size     int    // of the data, whether or not it is in memory
	Data     []byte // never modified
	Place    Place  // local, and not encoded
}

// Loaded reports whether Data is present. If not, it has to be read from Place.
func (e Entry) Loaded() bool { return len(e.Data) == e.Size }

// MembershipEntry returns an entry, as yet without a position, that sets the given membership.
func MembershipEntry(next Membership) Entry {
	data := appendMembership(nil, next)
	return Entry{Kind: EntryMembership, Size: len(data), Data: data}
}

// Membership decodes the data of an EntryMembership, which DecodeEntry has checked.
func (e Entry) Membership() Membership {
	return newDecoder(e.Data).membership()
}

// HardState is what Raft must remember besides its log.
type HardState struct {
	Term   uint64
	Vote   ID
	Commit uint64
}

// Snapshot describes the state machine as of one entry. The zero value is the machine's initial state.
type Snapshot struct {
	Position
	Membership Membership
}

// Batch is one durable write. Its parts take effect in the order of the fields.
type Batch struct {
	Install *Snapshot // a received snapshot, which replaces the whole log
	Entries []Entry   // each replaces any entries at or after its index
	State   HardState
	// Refilling says that the disk was lost, and is not whole yet. If it is true it takes effect first.
	Refilling bool
}

// BootstrapBatch is the first write of a new group: one committed entry that names its members.
func BootstrapBatch(bootstrapID uint64, members []Member) Batch {
	entry := MembershipEntry(Membership{BootstrapID: bootstrapID, Members: members})
	entry.Position = Position{Term: 1, Index: 1}
	return Batch{Entries: []Entry{entry}, State: HardState{Term: 1, Commit: 1}}
}

// Recovered is what a disk held at start.
type Recovered struct {
	State     HardState
	Snapshot  Snapshot
	Base      Position // of the entry before Entries[0]; at or before the snapshot
	Entries   []Entry  // commands are left on disk
	Segment   uint64   // the segment that holds State
	Refilling bool     // as in the last Batch, or the one before if that was cut short
}

// Empty reports whether the disk has never held any part of a group's log.
func (r Recovered) Empty() bool { return r.Base.Index == 0 && len(r.Entries) == 0 }
