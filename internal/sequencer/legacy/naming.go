package legacy

import (
	"cmp"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy/legacypb"
	"github.com/kestrel-transit/kestrel/protocol"
)

// namingWriter lists the blobs of a snapshot, in the order in which a namedReader takes them.
type namingWriter struct {
	*codec.Writer
	blobs []blob.Blob
}

func (w *namingWriter) name(blobs ...blob.Blob) { w.blobs = append(w.blobs, blobs...) }

type namedReader struct {
	*codec.Reader
	blobs []blob.Blob
}

func (r *namedReader) next() blob.Blob {
	if len(r.blobs) == 0 {
		r.Fail(errors.New("it lacks a blob"))
		return nil
	}
	first := r.blobs[0]
	r.blobs = r.blobs[1:]
	return first
}

// list takes as many blobs as the next number says.
func (r *namedReader) list() (blobs []blob.Blob) {
	for range r.Each {
		if next := r.next(); next != nil {
			blobs = append(blobs, next)
		}
	}
	return blobs
}

// writeNaming writes the parts of which most is in storage.
func (s *snapshot) writeNaming(w *namingWriter) {
	w.Len(len(s.unfinalized))
	for _, b := range s.unfinalized {
		b.tx.write(w)
		w.name(b.effects)
		b.failed.write(w.Writer)
		writeFlags(w.Writer, b.forged)
		w.Uint(uint64(b.postBy))
	}
	w.Bytes(s.open.ops)
	w.Bytes(s.open.effects)
	s.open.failed.write(w.Writer)
	s.attempts.write(w)
	if s.rebase == nil {
		return
	}
	s.rebase.write(w.Writer, func(old *abandoned) {
		w.name(old.ops)
		writePlaces(w.Writer, old.failed.tries)
	})
	w.Len(len(s.admissions.pieces))
	w.name(s.admissions.pieces...)
}

// named is what writeNaming wrote, and is yet to be read from storage or executed.
type named struct {
	batches    []batch
	open       openBatch
	admissions storedAdmissions
}

func (m *Machine) readNaming(r *namedReader, head *legacypb.SnapshotHead) (n named) {
	for range r.Each {
		n.batches = append(n.batches, batch{
			tx:      readSealed(r),
			effects: r.next(),
			failed:  readFailures(r.Reader),
			forged:  readFlags(r.Reader),
			postBy:  r.Height(),
		})
	}
	n.open = openBatch{ops: r.Bytes(), effects: r.Bytes(), failed: readFailures(r.Reader)}
	m.attempts.read(r)
	if head.GetRebase() == nil {
		return n
	}
	m.rebase = readRebase(r.Reader, head.GetRebase(), func(old *abandoned) {
		old.ops = r.next()
		old.failed.tries = readPlaces(r.Reader)
	})
	n.admissions.pieces = r.list()
	return n
}

func (m *Machine) load(rest *named) error {
	var tablesErr, batchesErr error
	m.urgent(2, func(job int) {
		if job == 0 {
			m.prepareStates()
			batchesErr = m.reload(rest.batches)
			return
		}
		tablesErr = m.attempts.open()
		if m.rebase != nil && tablesErr == nil {
			tablesErr = m.rebase.before.load(rest.admissions)
		}
	})
	open := new(loaded)
	if err := cmp.Or(tablesErr, batchesErr, open.decode(rest.open.ops, rest.open.effects, rest.open.failed, new(m.unsafeState.Keys()))); err != nil {
		return err
	}
	settlement.ExecuteDecoded(m.unsafeState, open.ops, nil)
	m.index(open)
	m.openFailed = rest.open.failed
	for _, op := range rest.open.ops.All() {
		m.open.Add(op)
	}
	return nil
}

// write spells out what could be had from the bytes, to spare a restore from hashing them.
func (s *Sealed) write(w *namingWriter) {
	w.Fixed(s.ID[:])
	w.Bytes(s.head)
	w.name(s.ops)
	w.BatchRef(s.Batch.Parent)
	w.QueueMark(s.Batch.Queue)
	w.Fixed(s.Batch.OpsHash[:])
	w.Fixed(s.Batch.Signature[:])
	w.Len(s.Batch.Shape.Requests)
	w.Uint(uint64(s.Batch.Shape.LeadingClock))
	w.Uint(uint64(s.Batch.Shape.ClosingClock))
}

func readSealed(r *namedReader) *Sealed {
	s := &Sealed{ID: r.Hash(), head: r.Bytes(), ops: r.next()}
	s.Batch = protocol.Batch{Parent: r.BatchRef(), Queue: r.QueueMark(), OpsHash: r.Hash()}
	r.Fixed(s.Batch.Signature[:])
	s.Batch.Shape = protocol.Shape{Requests: int(r.Uint()), LeadingClock: r.Height(), ClosingClock: r.Height()}
	return s
}

func (f *failures) write(w *codec.Writer) {
	writePlaces(w, f.tries)
	writePlaces(w, f.void)
}

func readFailures(r *codec.Reader) failures {
	return failures{tries: readPlaces(r), void: readPlaces(r)}
}

func writeFlags(w *codec.Writer, flags []bool) {
	w.Len(len(flags))
	for _, set := range flags {
		if set {
			w.Uint(1)
		} else {
			w.Uint(0)
		}
	}
}

func readFlags(r *codec.Reader) (flags []bool) {
	for range r.Each {
		flags = append(flags, r.Uint() != 0)
	}
	return flags
}
