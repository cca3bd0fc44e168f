package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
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
	d := newDecoder(encoded)
	e := Entry{
		Position: d.position(),
		Proposal: ProposalID{Incarnation: d.uint64(), Number: d.uint64()},
		Kind:     EntryKind(d.Byte()),
	}
	e.Data = slices.Clip(d.Rest())
	e.Size = len(d.Rest())
	switch e.Kind {
	case EntryBlank:
	case EntryCommand:
		d.TakeRest()
	case EntryMembership:
		d.Require(len(d.membership().Members) > 0)
	default:
		d.Require(false)
	}
	return e, d.finish("entry")
}

// AppendHardState appends the encoding of state.
func AppendHardState(to []byte, state HardState) []byte {
	return appendNumbers(to, state.Term, uint64(state.Vote), state.Commit)
}

// DecodeHardState is the inverse of AppendHardState.
func DecodeHardState(encoded []byte) (HardState, error) {
	d := newDecoder(encoded)
	state := HardState{Term: d.number(), Vote: ID(d.number()), Commit: d.number()}
	return state, d.finish("hard state")
}

// AppendSnapshot appends the encoding of a snapshot's description.
func AppendSnapshot(to []byte, snapshot Snapshot) []byte {
	return appendMembership(appendNumbers(to, snapshot.Term, snapshot.Index), snapshot.Membership)
}

// DecodeSnapshot is the inverse of AppendSnapshot.
func DecodeSnapshot(encoded []byte) (Snapshot, error) {
	d := newDecoder(encoded)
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

// A decoder adds this package's types and byte order to fields.Decoder. It yields zeros
// after its first failure, so that its users read straight through and check once.
type decoder struct{ fields.Decoder }

func newDecoder(encoded []byte) *decoder { return &decoder{fields.NewDecoder(encoded)} }

func (d *decoder) finish(what string) error {
	if d.Failed() || d.More() {
		return fmt.Errorf("%w: %s", ErrMalformed, what)
	}
	return nil
}

func (d *decoder) uint64() uint64 { return binary.LittleEndian.Uint64(d.Fixed(8)) }
func (d *decoder) name() string   { return string(d.Bytes(uint64(d.Byte()))) }

func (d *decoder) number() uint64 {
	number := d.uint64()
	d.Require(number <= MaxNumber)
	return number
}

func (d *decoder) id() ID {
	id := ID(d.uint64())
	d.Require(id.Valid())
	return id
}

func (d *decoder) position() Position { return Position{Term: d.number(), Index: d.number()} }

func (d *decoder) membership() Membership {
	m := Membership{BootstrapID: d.uint64(), Index: d.number()}
	count := int(d.Byte())
	d.Require(count <= MaxMembers)
	for i := 0; i < count && !d.Failed(); i++ {
		m.Members = append(m.Members, Member{ID: d.id(), Address: d.name()})
		d.Require(i == 0 || m.Members[i-1].ID < m.Members[i].ID)
	}
	return m
}

func (d *decoder) snapshot() Snapshot {
	snapshot := Snapshot{Position: d.position(), Membership: d.membership()}
	d.Require(snapshot.Term > 0 && snapshot.Index > 0 && len(snapshot.Membership.Members) > 0)
	return snapshot
}
