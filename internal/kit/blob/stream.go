package blob

import (
	"bytes"
	"cmp"
	"io"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
)

// readAtOnce keep a disk busy.
const readAtOnce = 8

// Reader reads some blobs one after another, and holds few at a time.
type Reader struct {
	// Failure is why a blob could not be read, which says nothing of what it holds.
	Failure error

	blobs   []Blob
	run     parallel.Runner
	atOnce  int
	ready   [][]byte
	current bytes.Reader
}

// NewReader does not change blobs.
func NewReader(blobs []Blob) *Reader {
	return &Reader{blobs: blobs, atOnce: 1, run: func(_ int, only func(int)) { only(0) }}
}

// On has r fetch several blobs at the same time. It returns r.
func (r *Reader) On(run parallel.Runner) *Reader {
	r.run = run
	r.atOnce = readAtOnce
	return r
}

func (r *Reader) Read(into []byte) (int, error) {
	for r.current.Len() == 0 && len(r.ready)+len(r.blobs) > 0 {
		if len(r.ready) == 0 {
			r.fetch()
		}
		if r.Failure != nil {
			return 0, r.Failure
		}
		r.current.Reset(r.ready[0])
		r.ready = r.ready[1:]
	}
	return r.current.Read(into)
}

func (r *Reader) fetch() {
	r.ready = make([][]byte, min(r.atOnce, len(r.blobs)))
	failures := make([]error, len(r.ready))
	r.run(len(r.ready), func(i int) { r.ready[i], failures[i] = All(r.blobs[i]) })
	r.blobs = r.blobs[len(r.ready):]
	r.Failure = cmp.Or(failures...)
}

// Cut hands what write produces to take, in pieces of a size. The last may be smaller, and take may keep none of them.
func Cut(size int, take func(piece []byte) error, write func(io.Writer) error) error {
	c := &cutter{size: size, take: take}
	if err := write(c); err != nil || len(c.piece) == 0 {
		return err // as it is: whoever supplied write knows best what it was doing
	}
	return take(c.piece)
}

type cutter struct {
	size  int
	take  func([]byte) error
	piece []byte
}

func (c *cutter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		fits := min(len(data)-written, c.size-len(c.piece))
		c.piece = append(c.piece, data[written:written+fits]...)
		written += fits
		if len(c.piece) == c.size {
			err = c.take(c.piece)
			c.piece = c.piece[:0]
		}
	}
	return written, err
}
