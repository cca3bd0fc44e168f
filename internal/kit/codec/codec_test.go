package codec

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"github.com/kestrel-transit/kestrel/protocol"
)

// record has a field of every kind.
type record struct {
	number  uint64
	blob    []byte
	batch   protocol.BatchRef
	mark    protocol.QueueMark
	header  protocol.Header
	entries []protocol.Entry
	tx      *protocol.Tx
}

var sample = record{
	number: 1<<64 - 1, blob: []byte("blob"),
	batch: protocol.BatchRef{Number: 3, ID: protocol.Hash{4}}, mark: protocol.QueueMark{Length: 5, Hash: protocol.Hash{6}},
	header:  protocol.Header{Height: 7, Locked: 8},
	entries: []protocol.Entry{{Height: 9, Request: protocol.Request{Kind: protocol.KindDeposit, Amount: 10}}},
	tx:      protocol.NewFallback(protocol.Hash{}, 11),
}

func (c *record) write(w *Writer) {
	w.Uint(c.number)
	w.Bytes(c.blob)
	w.BatchRef(c.batch)
	w.QueueMark(c.mark)
	w.Header(&c.header)
	w.Entries(c.entries)
	w.Bytes(c.tx.Encoded)
}

func (c *record) read(r *Reader) {
	*c = record{r.Uint(), r.Bytes(), r.BatchRef(), r.QueueMark(), r.Header(), r.Entries(), r.Tx(protocol.Hash{})}
}

func TestFieldsComeBackHoweverTheStreamIsCut(t *testing.T) {
	long := sample
	long.blob = bytes.Repeat([]byte("long"), protocol.MaxTxSize/4+1)
	for _, want := range []record{sample, long} {
		var got record
		if err := Read(iotest.HalfReader(bytes.NewReader(Encode(want.write))), got.read); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a record with a blob of %d bytes came back changed: %v", len(want.blob), err)
		}
	}
}

func TestTooFewOrTooManyBytesAreMalformed(t *testing.T) {
	encoded := Encode(sample.write)
	for size := range len(encoded) + 2 {
		err := Decode(append(encoded, 0)[:size], new(record).read)
		if errors.Is(err, protocol.Malformed) == (size == len(encoded)) {
			t.Errorf("%d bytes of %d give %v", size, len(encoded), err)
		}
	}
}

func TestAHugeLengthIsNotBelieved(t *testing.T) {
	huge := Encode(func(w *Writer) { w.Uint(1 << 62) })
	for _, read := range []func(*Reader){func(r *Reader) { r.Bytes() }, func(r *Reader) { r.Entries() }} {
		if err := Decode(huge, read); !errors.Is(err, protocol.Malformed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestErrorsOfTheStreamAreReported(t *testing.T) {
	broken := errors.New("the disk is broken")
	if err := Read(io.MultiReader(bytes.NewReader(Encode(sample.write)), iotest.ErrReader(broken)), new(record).read); !errors.Is(err, broken) {
		t.Errorf("reading gives %v", err)
	}
	in, out := io.Pipe()
	in.CloseWithError(broken)
	if err := Write(out, sample.write); !errors.Is(err, broken) {
		t.Errorf("writing gives %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(Encode(sample.write))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second record
		if Decode(encoded, first.read) != nil {
			return
		}
		if err := Decode(Encode(first.write), second.read); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v: %v", first, second, err)
		}
	})
}

func TestWritingStopsAtTheFirstError(t *testing.T) {
	gone, out := io.Pipe()
	gone.Close()
	const fields = 1 << 20
	written := 0
	err := Write(out, func(w *Writer) {
		for ; written < fields; written++ {
			w.Uint(1)
		}
	})
	if !errors.Is(err, io.ErrClosedPipe) || written == fields {
		t.Errorf("it went through %d fields, and returned %v", written, err)
	}
}
