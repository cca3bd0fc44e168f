package wire

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/raft/wire/wirepb"
)

func marshal(t *testing.T, message proto.Message) []byte {
	t.Helper()
	encoded, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestAnotherFormatIsRefusedAsSuch(t *testing.T) {
	const field15 = "\x78\x01"
	for name, body := range map[string][]byte{
		"the first format's hello":    []byte("\x0ekestrel peer 1\x01g"),
		"the first format's identity": []byte(`member 1 of "g", format 1`),
		"the first format's head":     AppendSnapshot(nil, snapshot),
		"a later version":             marshal(t, &wirepb.Identity{Version: max(FormatVersion, PeerVersion) + 1}),
		"a hello's unknown field":     append(marshal(t, &wirepb.Identity{Version: PeerVersion}), field15...),
		"an unknown field":            append(marshal(t, &wirepb.Identity{Version: FormatVersion}), field15...),
	} {
		_, hello := ReadHello(framed(body))
		_, identity := ReadIdentity(framed(body))
		_, head := ReadSnapshotHead(framed(body))
		for _, err := range []error{hello, identity, head} {
			if !errors.Is(err, ErrVersion) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

// Files and peers have versions of their own, and the next of each is refused.
func TestTheNextVersionOfAFileIsRefused(t *testing.T) {
	next := marshal(t, &wirepb.Identity{Version: FormatVersion + 1})
	_, identity := ReadIdentity(framed(next))
	_, head := ReadSnapshotHead(framed(next))
	if !errors.Is(identity, ErrVersion) || !errors.Is(head, ErrVersion) {
		t.Errorf("got %v and %v", identity, head)
	}
}

func TestAPeerWhoseMessagesLackItsAbilityIsRefused(t *testing.T) {
	old := marshal(t, &wirepb.Hello{Version: 2, From: &wirepb.Member{Id: 1}, To: 2})
	if _, err := ReadHello(framed(old)); !errors.Is(err, ErrVersion) {
		t.Fatalf("got %v", err)
	}
}

func TestValuesOutOfRangeAreRefused(t *testing.T) {
	long := strings.Repeat("x", MaxNameBytes+1)
	for name, hello := range map[string]Hello{
		"no sender":      {To: 2},
		"no receiver":    {From: Member{ID: 1}},
		"a huge ID":      {From: Member{ID: MaxNumber + 1}, To: 2},
		"a long group":   {Group: long, From: Member{ID: 1}, To: 2},
		"a long address": {From: Member{ID: 1, Address: long}, To: 2},
	} {
		if _, err := roundTrip(hello, WriteHello, ReadHello); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for name, spoil := range map[string]func(*Snapshot){
		"term 0":                  func(s *Snapshot) { s.Term = 0 },
		"a huge index":            func(s *Snapshot) { s.Index = MaxNumber + 1 },
		"a huge membership index": func(s *Snapshot) { s.Membership.Index = MaxNumber + 1 },
		"no members":              func(s *Snapshot) { s.Membership.Members = nil },
		"members out of order":    func(s *Snapshot) { s.Membership.Members = []Member{{ID: 2}, {ID: 1}} },
	} {
		spoiled := snapshot
		spoil(&spoiled)
		if _, err := roundTrip(spoiled, WriteSnapshotHead, ReadSnapshotHead); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func roundTrip[T any](value T, write func(io.Writer, T) error, read func(io.Reader) (T, error)) (T, error) {
	var buffer bytes.Buffer
	if err := write(&buffer, value); err != nil {
		return value, err
	}
	return read(&buffer)
}

// lossless fuzzes a reader of protobuf, whose bytes are not canonical: what it accepts must
// be written as a message equal to the input. The input is framed, to get past the checksum.
func lossless[T any](f *testing.F, write func(io.Writer, T) error, read func(io.Reader) (T, error), kind proto.Message, seed T) {
	body := func(value T) []byte {
		var buffer bytes.Buffer
		write(&buffer, value)
		return buffer.Bytes()[frameHeaderBytes:]
	}
	if got, err := roundTrip(seed, write, read); err != nil || !reflect.DeepEqual(got, seed) {
		f.Fatalf("got %+v, %v; want %+v", got, err, seed)
	}
	f.Add(body(seed))
	f.Fuzz(func(t *testing.T, input []byte) {
		value, err := read(framed(input))
		if err != nil {
			return
		}
		given := proto.Clone(kind)
		written := proto.Clone(kind)
		err = errors.Join(proto.Unmarshal(input, given), proto.Unmarshal(body(value), written))
		if err != nil || !proto.Equal(given, written) {
			t.Fatalf("%x decodes to %+v, which encodes differently: %v", input, value, err)
		}
	})
}

func FuzzHello(f *testing.F) {
	lossless(f, WriteHello, ReadHello, &wirepb.Hello{}, Hello{Group: "group", From: Member{ID: 1, Address: "a:1"}, To: 2})
}

func FuzzIdentity(f *testing.F) {
	lossless(f, WriteIdentity, ReadIdentity, &wirepb.Identity{}, Identity{Group: "group", Member: 2})
}

func FuzzSnapshotHead(f *testing.F) {
	lossless(f, WriteSnapshotHead, ReadSnapshotHead, &wirepb.SnapshotHead{}, snapshot)
}
