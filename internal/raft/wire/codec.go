package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// EntryHeaderBytes is the length of what precedes an entry's data.
const EntryHeaderBytes = 4*8 + 1

// AppendEntryHeader appends everything of an entry but its data, which callers
// write straight after it so that large commands are not copied.
func AppendEntryHeader(to []byte, e Entry) []byte {
	return append(appendNumbers(to, e.Term, e.Index, e.Proposal.Incarnation, e.Proposal.Number), byte(e.Kind))
}

// DecodeEntry decodes a header and the data after it. The entry's Data points into encoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	d := decoder{rest: encoded}
	e := Entry{Position: d.position(), Proposal: ProposalID{d.uint64(), d.uint64()}, Kind: EntryKind(d.byte())}
	e.Data = slices.Clip(d.rest)
	e.Size = len(d.rest)
	switch e.Kind {
	case EntryBlank:
	case EntryCommand:
		d.take(e.Size)
	case EntryMembership:
		d.require(len(d.membership().Members) > 0)
	default:
		d.require(false)
	}
	return e, d.finish("entry")
}

// AppendHardState appends the encoding of state.
func AppendHardState(to []byte, state HardState) []byte {
	return appendNumbers(to, state.Term, uint64(state.Vote), state.Commit)
}

// DecodeHardState is the inverse of AppendHardState.
func DecodeHardState(encoded []byte) (HardState, error) {
	d := decoder{rest: encoded}
	state := HardState{Term: d.number(), Vote: ID(d.number()), Commit: d.number()}
	return state, d.finish("hard state")
}

// AppendSnapshot appends the encoding of a snapshot's description.
func AppendSnapshot(to []byte, snapshot Snapshot) []byte {
	return appendMembership(appendNumbers(to, snapshot.Term, snapshot.Index), snapshot.Membership)
}

// DecodeSnapshot is the inverse of AppendSnapshot.
func DecodeSnapshot(encoded []byte) (Snapshot, error) {
	d := decoder{rest: encoded}
	snapshot := d.snapshot()
	return snapshot, d.finish("snapshot description")
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		to = binary.LittleEndian.AppendUint64(to, number)
	}
	return to
}

func appendName(to []byte, name string) []byte {
	return append(append(to, byte(len(name))), name...)
}

func appendBool(to []byte, value bool) []byte {
	if value {
		return append(to, 1)
	}
	return append(to, 0)
}

func appendMembership(to []byte, m Membership) []byte {
	to = append(appendNumbers(to, m.BootstrapID, m.Index), byte(len(m.Members)))
	for _, member := range m.Members {
		to = appendName(appendNumbers(to, uint64(member.ID)), member.Address)
	}
	return to
}

// A decoder remembers its first failure and yields zeros from then on, so that
// its users read straight through and check once.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) require(condition bool) {
	if !condition {
		d.failed = true
		d.rest = nil
	}
}

func (d *decoder) finish(what string) error {
	if d.failed || len(d.rest) > 0 {
		return fmt.Errorf("%w: %s", ErrMalformed, what)
	}
	return nil
}

func (d *decoder) take(count int) []byte {
	d.require(count <= len(d.rest))
	if d.failed {
		return make([]byte, min(count, 8))
	}
	taken := d.rest[:count]
	d.rest = d.rest[count:]
	return taken
}

func (d *decoder) byte() byte     { return d.take(1)[0] }
func (d *decoder) uint64() uint64 { return binary.LittleEndian.Uint64(d.take(8)) }
func (d *decoder) name() string   { return string(d.take(int(d.byte()))) }

func (d *decoder) bool() bool {
	value := d.byte()
	d.require(value <= 1)
	return value == 1
}

func (d *decoder) number() uint64 {
	number := d.uint64()
	d.require(number <= MaxNumber)
	return number
}

func (d *decoder) id() ID {
	id := ID(d.uint64())
	d.require(id.Valid())
	return id
}

func (d *decoder) position() Position { return Position{Term: d.number(), Index: d.number()} }

func (d *decoder) membership() Membership {
	m := Membership{BootstrapID: d.uint64(), Index: d.number()}
	count := int(d.byte())
	d.require(count <= MaxMembers)
	for i := 0; i < count && !d.failed; i++ {
		m.Members = append(m.Members, Member{ID: d.id(), Address: d.name()})
		d.require(i == 0 || m.Members[i-1].ID < m.Members[i].ID)
	}
	return m
}

func (d *decoder) snapshot() Snapshot {
	snapshot := Snapshot{Position: d.position(), Membership: d.membership()}
	d.require(snapshot.Term > 0 && snapshot.Index > 0 && len(snapshot.Membership.Members) > 0)
	return snapshot
}
