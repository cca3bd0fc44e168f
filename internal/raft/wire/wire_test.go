package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

var (
	members  = Membership{BootstrapID: 7, Index: 3, Members: []Member{{1, "a:1"}, {4, "b:2"}}}
	snapshot = Snapshot{Position{2, 9}, members}
	messages = []*Message{
		{Kind: KindRaft, Incarnation: 1, SessionNonce: 2, EchoedNonce: 3, BootstrapID: 9, Raft: Raft{3, 4, 5, 6, 7, 8, true, "context"}, Entries: []Entry{
			{Position: Position{4, 7}, Kind: EntryCommand, Proposal: ProposalID{8, 9}, Size: 3, Data: []byte("pay")},
			MembershipEntry(members),
		}},
		{Kind: KindRaft, Ability: Ability{Progress: 9, Unable: true}},
		{Kind: KindRaft, Ability: Ability{Reached: true}},
		{Kind: KindRaft, Ability: Ability{CutOff: true}},
		{Kind: KindRaft, Ability: Ability{ReachesMost: true}},
		{Kind: KindSnapshot, Snapshot: snapshot},
		{Kind: KindAnswer, Number: 5, Report: Report{Term: 3, Log: Position{2, 9}, Durable: Position{1, 7}, Current: members}},
		{Kind: KindAnswer, Report: Report{Refilling: true}},
		{Kind: KindAnswer, Report: Report{Recovered: true, StartedMs: 6}},
		{Kind: KindAnswer, Report: Report{Fresh: Position{2, 3}}},
	}
)

func encode(m *Message) []byte {
	var buffer bytes.Buffer
	WriteMessage(&buffer, m)
	return buffer.Bytes()
}

func framed(bodies ...[]byte) *bytes.Buffer {
	var buffer bytes.Buffer
	for _, body := range bodies {
		WriteFrame(&buffer, body, nil)
	}
	return &buffer
}

func TestMessagesSurviveTheTripButNoDamage(t *testing.T) {
	for _, m := range messages {
		encoded := encode(m)
		if got, err := ReadMessage(bytes.NewReader(append(framed(nil).Bytes(), encoded...))); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("got %+v, %v; want %+v", got, err, m)
		}
		for i := range encoded {
			damaged := bytes.Clone(encoded)
			damaged[i] ^= 1
			for _, input := range [][]byte{damaged, encoded[:i]} {
				if _, err := ReadMessage(bytes.NewReader(input)); err == nil {
					t.Fatalf("damage at byte %d of kind %d went unnoticed", i, m.Kind)
				}
			}
		}
	}
}

func TestFrameOverItsLimitIsRefused(t *testing.T) {
	if _, err := ReadFrame(framed(make([]byte, 11)), 10); !errors.Is(err, ErrMalformed) {
		t.Fatalf("got %v", err)
	}
}

// canonical fuzzes a decoder: what it accepts must encode to the same bytes.
func canonical[T any](f *testing.F, decode func([]byte) (T, error), encode func([]byte, T) []byte, seeds ...T) {
	for _, seed := range seeds {
		f.Add(encode(nil, seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if value, err := decode(input); err == nil && !bytes.Equal(encode(nil, value), input) {
			t.Fatalf("%x decodes to %+v, which encodes differently", input, value)
		}
	})
}

func FuzzHardState(f *testing.F) { canonical(f, DecodeHardState, AppendHardState, HardState{1, 2, 3}) }
func FuzzSnapshot(f *testing.F)  { canonical(f, DecodeSnapshot, AppendSnapshot, snapshot) }

func FuzzEntry(f *testing.F) {
	canonical(f, DecodeEntry, func(to []byte, e Entry) []byte { return append(AppendEntryHeader(to, e), e.Data...) }, messages[0].Entries...)
}

// FuzzMessage frames its input, or nearly all of it would stop at the checksum.
func FuzzMessage(f *testing.F) {
	for _, m := range messages {
		header, _ := ReadFrame(bytes.NewReader(encode(m)), maxHeaderBytes)
		f.Add(header, AppendEntryHeader(nil, Entry{}))
	}
	f.Fuzz(func(t *testing.T, header, entry []byte) {
		input := framed(header, entry, entry).Bytes()
		if m, err := ReadMessage(bytes.NewReader(input)); err == nil && len(header) > 0 && !bytes.HasPrefix(input, encode(m)) {
			t.Fatalf("%x decodes to %+v, which encodes differently", input, m)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(framed(nil, []byte("frame")).Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := ReadFrame(bytes.NewReader(input), 100); err == nil && !bytes.Contains(input, framed(frame).Bytes()) {
			t.Fatalf("%x is not in %x", frame, input)
		}
	})
}

// Release 27ebbd79 adds five numbers to its answer if the poller's last incarnation stopped cleanly.
func TestAnAnswerOfTheLastReleaseIsRead(t *testing.T) {
	sent := &Message{Kind: KindAnswer, Report: Report{Term: 3, Recovered: true}}
	var plain, longer bytes.Buffer
	if err := WriteMessage(&plain, sent); err != nil {
		t.Fatal(err)
	}
	header, err := ReadFrame(&plain, maxHeaderBytes)
	if err != nil {
		t.Fatal(err)
	}
	if err := WriteFrame(&longer, appendNumbers(header, 3, 3, 7, 1, 1000), nil); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadMessage(&longer); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("it is read as %+v, %v", got, err)
	}
}
