// Package codec streams the fields of snapshots and replicated commands. These
// are a node's private formats; whatever is signed or hashed is in protocol.
//
// A Writer stops at its first error, and a Reader remembers it and then does nothing,
// so that a caller lists its fields plainly and checks once.
package codec

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Writer writes fields to a stream.
type Writer struct{ out *bufio.Writer }

// abandoned unwinds the fields that are being written. Going through millions more for
// a caller who has hung up would cost a node much, and that caller nothing.
type abandoned struct{ cause error }

// Write runs fields against w, as far as the first error, which it returns.
func Write(w io.Writer, fields func(*Writer)) (err error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case abandoned:
			err = thrown.cause
		default:
			panic(thrown)
		}
	}()
	out := bufio.NewWriter(w)
	fields(&Writer{out})
	return out.Flush()
}

// Encode returns what fields writes.
func Encode(fields func(*Writer)) []byte {
	var b bytes.Buffer
	_ = Write(&b, fields) // a Buffer never fails
	return b.Bytes()
}

// Uint writes a number.
func (w *Writer) Uint(v uint64) { w.Fixed(binary.AppendUvarint(w.out.AvailableBuffer(), v)) }

// Len writes the length of the list that follows.
func (w *Writer) Len(n int) { w.Uint(uint64(n)) }

// Fixed writes bytes whose length the reader knows.
func (w *Writer) Fixed(b []byte) {
	if _, err := w.out.Write(b); err != nil {
		panic(abandoned{err})
	}
}

// Abandon ends the writing with an error. It does not return.
func (w *Writer) Abandon(err error) { panic(abandoned{err}) }

// Bytes writes bytes with their length.
func (w *Writer) Bytes(b []byte) {
	w.Len(len(b))
	w.Fixed(b)
}

// Reader reads what a Writer wrote.
type Reader struct {
	in  *bufio.Reader
	err error
}

// Read runs fields against r, which they must use up.
func Read(r io.Reader, fields func(*Reader)) error {
	reader := &Reader{in: bufio.NewReader(r)}
	fields(reader)
	if reader.err == nil {
		if _, err := reader.in.ReadByte(); err == nil {
			reader.Fail(errors.New("bytes are left over"))
		} else if err != io.EOF {
			reader.Fail(err)
		}
	}
	return reader.err
}

// Decode runs fields against encoded, which they must use up.
func Decode(encoded []byte, fields func(*Reader)) error {
	return Read(bytes.NewReader(encoded), fields)
}

// Fail records err, unless it is nil or there was an earlier one.
func (r *Reader) Fail(err error) {
	if r.err == nil && err != nil {
		r.err = fmt.Errorf("%w: %w", protocol.Malformed, err)
	}
}

// OK reports whether every field so far was read.
func (r *Reader) OK() bool { return r.err == nil }

// More reports whether anything is left to read, for a last field that may be absent.
func (r *Reader) More() bool {
	_, err := r.in.Peek(1)
	return r.err == nil && err == nil
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	if r.err != nil {
		return 0
	}
	if r.in.Buffered() >= binary.MaxVarintLen64 { // which is several times quicker
		ahead, _ := r.in.Peek(binary.MaxVarintLen64)
		if v, size := binary.Uvarint(ahead); size > 0 {
			r.in.Discard(size)
			return v
		}
	}
	v, err := binary.ReadUvarint(r.in)
	r.Fail(err)
	return v
}

// Each reads a list's length and yields once for every element. It stops at the
// first error, so a damaged length costs neither time nor memory.
func (r *Reader) Each(yield func() bool) {
	for n := r.Uint(); n > 0 && r.err == nil && yield(); n-- {
	}
}

// Fixed fills b.
func (r *Reader) Fixed(b []byte) {
	if r.err == nil {
		_, err := io.ReadFull(r.in, b)
		r.Fail(err)
	}
}

// Bytes reads bytes with their length, into memory of their own.
func (r *Reader) Bytes() []byte {
	const step = protocol.MaxTxSize // allocate no more than this on the word of a length
	var b []byte
	for n := r.Uint(); n > 0 && r.err == nil; n -= min(n, step) {
		start := len(b)
		b = append(b, make([]byte, min(n, step))...)
		r.Fixed(b[start:])
	}
	return b
}

// CopyRest writes all that is left to w.
func (r *Reader) CopyRest(w *Writer) {
	buffer := make([]byte, 64<<10)
	for r.err == nil {
		n, err := r.in.Read(buffer)
		w.Fixed(buffer[:n])
		if err == io.EOF {
			return
		}
		r.Fail(err)
	}
}
