package wire

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft/wire/wirepb"
)

// FormatVersion begins every directory and snapshot. It covers the flat
// encodings that follow, so a change to any of them must raise it.
const FormatVersion = 2

// PeerVersion begins every connection. It rises with FormatVersion, and by itself when only
// the messages change, so that such a release can still read its directory.
const PeerVersion = 4

// ErrVersion means that data is in a format that this release does not read.
var ErrVersion = errors.New("written by a release with another format")

// Hello opens every connection.
type Hello struct {
	Group string
	From  Member // the address lets a replica answer a member that it has not heard of yet
	To    ID
}

// WriteHello writes hello as one frame.
func WriteHello(w io.Writer, hello Hello) error {
	return writeVersioned(w, &wirepb.Hello{
		Version: PeerVersion,
		Group:   []byte(hello.Group),
		From:    memberToProto(hello.From),
		To:      uint64(hello.To),
	})
}

// ReadHello is the inverse of WriteHello.
func ReadHello(r io.Reader) (Hello, error) {
	var message wirepb.Hello
	if err := readVersioned(r, &message, PeerVersion); err != nil {
		return Hello{}, err
	}
	from, valid := memberFromProto(message.From)
	hello := Hello{Group: string(message.Group), From: from, To: ID(message.To)}
	if !valid || !hello.To.Valid() || len(hello.Group) > MaxNameBytes {
		return Hello{}, fmt.Errorf("%w: hello", ErrMalformed)
	}
	return hello, nil
}

// Identity says whose a directory is.
type Identity struct {
	Group  string
	Member ID
}

func (i Identity) String() string { return fmt.Sprintf("member %d of %q", i.Member, i.Group) }

// WriteIdentity writes identity as one frame.
func WriteIdentity(w io.Writer, identity Identity) error {
	return writeVersioned(w, &wirepb.Identity{
		Version: FormatVersion,
		Group:   []byte(identity.Group),
		Member:  uint64(identity.Member),
	})
}

// ReadIdentity is the inverse of WriteIdentity.
func ReadIdentity(r io.Reader) (Identity, error) {
	var message wirepb.Identity
	if err := readVersioned(r, &message, FormatVersion); err != nil {
		return Identity{}, err
	}
	return Identity{Group: string(message.Group), Member: ID(message.Member)}, nil
}

// WriteSnapshotHead writes the frame with which a snapshot's file begins.
func WriteSnapshotHead(w io.Writer, snapshot Snapshot) error {
	membership := &wirepb.Membership{BootstrapId: snapshot.Membership.BootstrapID, Index: snapshot.Membership.Index}
	for _, member := range snapshot.Membership.Members {
		membership.Members = append(membership.Members, memberToProto(member))
	}
	return writeVersioned(w, &wirepb.SnapshotHead{
		Version:    FormatVersion,
		Term:       snapshot.Term,
		Index:      snapshot.Index,
		Membership: membership,
	})
}

// ReadSnapshotHead is the inverse of WriteSnapshotHead.
func ReadSnapshotHead(r io.Reader) (Snapshot, error) {
	var head wirepb.SnapshotHead
	if err := readVersioned(r, &head, FormatVersion); err != nil {
		return Snapshot{}, err
	}
	membership, valid := membershipFromProto(head.Membership)
	if !valid || min(head.Term, head.Index) == 0 || max(head.Term, head.Index) > MaxNumber {
		return Snapshot{}, fmt.Errorf("%w: a snapshot's head", ErrMalformed)
	}
	return Snapshot{Position: Position{Term: head.Term, Index: head.Index}, Membership: membership}, nil
}

func writeVersioned(w io.Writer, message proto.Message) error {
	return WriteFrame(w, versioned.Marshal(message), nil)
}

// readVersioned reads one frame into message. The frame's checksum has ruled out damage,
// so whatever does not parse is another format, such as the first, which was not protobuf.
func readVersioned(r io.Reader, message proto.Message, version uint32) error {
	frame, err := ReadFrame(r, maxHeaderBytes)
	if err != nil {
		return err
	}
	if err := versioned.Unmarshal(frame, message, version); err != nil {
		return fmt.Errorf("%w: %w", ErrVersion, err)
	}
	return nil
}

func memberToProto(member Member) *wirepb.Member {
	return &wirepb.Member{Id: uint64(member.ID), Address: []byte(member.Address)}
}

func memberFromProto(message *wirepb.Member) (member Member, valid bool) {
	member = Member{ID: ID(message.GetId()), Address: string(message.GetAddress())}
	return member, member.ID.Valid() && len(member.Address) <= MaxNameBytes
}

func membershipFromProto(message *wirepb.Membership) (membership Membership, valid bool) {
	membership = Membership{BootstrapID: message.GetBootstrapId(), Index: message.GetIndex()}
	for _, encoded := range message.GetMembers() {
		member, valid := memberFromProto(encoded)
		if !valid {
			return Membership{}, false
		}
		membership.Members = append(membership.Members, member)
	}
	sorted, err := SortMembers(membership.Members)
	if err != nil || !slices.Equal(sorted, membership.Members) {
		return Membership{}, false
	}
	return membership, membership.Index <= MaxNumber
}
