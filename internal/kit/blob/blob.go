// Package blob lets a replicated machine hold large data that never changes, such as a sealed batch, without
// keeping it in memory or copying it into every snapshot. Raft's storage writes each blob once, and a snapshot
// there only names it. A snapshot that goes anywhere else carries the bytes (journal/decisions/185).
package blob

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// MaxSize bounds one blob.
const MaxSize = 1 << 30

// copiedMark begins a snapshot that carries its blobs. Their count follows, and then each with its size.
// No machine's own state begins like this.
const copiedMark = "\x00copied blobs"

var (
	// ErrGone means that a blob was deleted, because the newest snapshot has left it out.
	ErrGone = errors.New("already pruned")
	// ErrMalformed means that a snapshot's blobs are not as Attach writes them.
	ErrMalformed = errors.New("the snapshot's blobs are malformed")
)

// Blob is bytes that never change. Any goroutine may use it.
type Blob interface {
	Size() int
	// Read returns the bytes from one offset up to another. The caller must not change them.
	Read(from, to int) ([]byte, error)
}

// All reads the whole of a blob.
func All(b Blob) ([]byte, error) { return b.Read(0, b.Size()) }

// Keeper takes over data, and never waits. The blob lasts for as long as every later snapshot
// attaches it, and the machine is not restored. Any goroutine may call it.
type Keeper func(data []byte) Blob

// InMemory is the Keeper of a machine that has no disk.
func InMemory(data []byte) Blob { return inMemory(data) }

type inMemory []byte

func (m inMemory) Size() int                         { return len(m) }
func (m inMemory) Read(from, to int) ([]byte, error) { return m[from:to:to], nil }

// Namer is the writer of a snapshot that can name blobs, which it makes durable.
type Namer interface {
	// WriteBlob is a Keeper for bulk, which waits for the disk and leaves data to the caller. NameBlobs must follow.
	WriteBlob(data []byte) (Blob, error)
	// Separate keeps the blobs that are written next out of the files of those before, since they will not go together.
	Separate() error
	NameBlobs([]Blob) error
}

// Named is the reader of such a snapshot.
type Named interface{ NamedBlobs() []Blob }

// Attach must come before anything else that is written to a snapshot. With no blobs it writes nothing.
func Attach(w io.Writer, blobs []Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	if namer, names := w.(Namer); names {
		return namer.NameBlobs(blobs)
	}
	head := binary.BigEndian.AppendUint32([]byte(copiedMark), uint32(len(blobs)))
	for i, b := range blobs {
		data, err := All(b)
		if err == nil {
			_, err = w.Write(binary.BigEndian.AppendUint32(head, uint32(len(data))))
		}
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return fmt.Errorf("copying blob %d: %w", i, err)
		}
		head = head[:0]
	}
	return nil
}

// Detach returns the blobs that a snapshot was given, in their order, and the rest of it.
func Detach(r io.Reader) ([]Blob, io.Reader, error) { return DetachTo(InMemory, r) }

// DetachTo is Detach with a keeper for the blobs that the snapshot carries.
func DetachTo(keep Keeper, r io.Reader) (blobs []Blob, rest io.Reader, err error) {
	if named, names := r.(Named); names {
		return named.NamedBlobs(), r, nil
	}
	in := bufio.NewReader(r)
	marked, err := SkipMark(in, copiedMark)
	if !marked {
		return nil, in, err
	}
	count, err := readLength(in)
	for ; count > 0 && err == nil; count-- {
		var data []byte
		data, err = readBlob(in)
		if err == nil {
			blobs = append(blobs, keep(data))
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return blobs, in, err
}

// SkipMark reports whether a stream begins with a mark, and reads past that if it does.
func SkipMark(in *bufio.Reader, mark string) (bool, error) {
	start, err := in.Peek(len(mark))
	if err != nil && err != io.EOF {
		return false, fmt.Errorf("looking for blobs: %w", err)
	}
	if string(start) != mark {
		return false, nil
	}
	in.Discard(len(mark))
	return true, nil
}

func readLength(r io.Reader) (length uint32, err error) {
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return 0, fmt.Errorf("reading a length: %w", err)
	}
	if length > MaxSize {
		return 0, fmt.Errorf("%w: a length is %d", ErrMalformed, length)
	}
	return length, nil
}

func readBlob(r io.Reader) ([]byte, error) {
	size, err := readLength(r)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, fmt.Errorf("reading a blob of %d bytes: %w", size, err)
	}
	return data, nil
}
