package legacy

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
)

const (
	// leastSavedAccounts take about as long to write again as a file of their own takes to sync.
	leastSavedAccounts = 1 << 16
	statePieceSize     = 4 << 20
	// leastChangeCost bounds the number of changes, since a restore reads each by itself.
	leastChangeCost = 16 << 10
)

// storedState is a finalized state that one snapshot has put in storage, and the changes that later ones have added.
// Each names all of that, until the changes are as large as the state. Replicas differ in this, and no result does (journal/decisions/297).
type storedState struct {
	pieces, changes []blob.Blob
	room            int // for more changes
}

func (s *storedState) addPiece(piece blob.Blob) {
	s.pieces = append(s.pieces, piece)
	s.room += piece.Size()
}

// savedState is the finalized state as the last snapshot has it, and the changes since. Only jobs touch it.
type savedState struct {
	stored  *storedState // nil until that has been written, and empty unless it went to storage
	changes [][]byte
	cost    int
}

// noteChange is called from a job, with what encodes a change that it has made.
func (f *finalizedState) noteChange(encode func() []byte) {
	f.dropOutgrown()
	if f.saved != nil {
		change := encode()
		f.saved.changes = append(f.saved.changes, change)
		f.saved.cost += max(len(change), f.leastCost)
	}
}

func (f *finalizedState) dropOutgrown() {
	if f.saved == nil {
		return
	}
	if stored := f.saved.stored; stored != nil && f.saved.cost >= stored.room {
		f.saved = nil
	}
}

// capturedState is the finalized state in a snapshot. It has either a State, or pieces and changes.
type capturedState struct {
	settlement.Checkpoint
	stored  storedState
	changes [][]byte          // that have yet to join those
	publish func(storedState) // tells the next snapshot. It is nil if the snapshot has to hold the state itself
}

// capture returns a function that waits for the state as it is now.
func (f *finalizedState) capture(mayBeStored bool) func() (*capturedState, error) {
	c := new(capturedState)
	var failure error
	wait := f.audit.Later(func() {
		failure = f.failure
		f.dropOutgrown()
		if last := f.saved; last != nil && last.stored != nil {
			c.Checkpoint = settlement.Checkpoint{Height: f.engine.Height, Batch: f.engine.Batch}
			c.stored = *last.stored
			c.stored.room -= last.cost
			c.changes = last.changes
		} else {
			c.Checkpoint = f.engine.Clone()
		}
		f.saved = nil
		if mayBeStored && f.engine.State.Accounts() >= f.leastAccounts {
			next := new(savedState)
			f.saved = next
			c.publish = func(stored storedState) { f.audit.Later(func() { next.stored = &stored }) }
		}
	})
	return func() (*capturedState, error) {
		wait()
		return c, failure
	}
}

// attach begins a snapshot with the state's blobs, and then some others.
func (c *capturedState) attach(out io.Writer, others []blob.Blob) error {
	namer, names := out.(blob.Namer)
	if names && c.publish != nil {
		if err := c.store(namer); err != nil {
			return fmt.Errorf("storing the final state: %w", err)
		}
	}
	for _, change := range c.changes {
		c.stored.changes = append(c.stored.changes, blob.InMemory(change))
	}
	c.changes = nil
	if err := blob.Attach(out, slices.Concat(c.stored.pieces, c.stored.changes, others)); err != nil {
		return fmt.Errorf("attaching what the snapshot names: %w", err)
	}
	var durable storedState
	if names {
		durable = c.stored
	}
	if c.publish != nil {
		c.publish(durable)
	}
	return nil
}

func (c *capturedState) store(namer blob.Namer) error {
	if c.State != nil {
		pieces := bufio.NewWriterSize(pieceWriter{namer, &c.stored}, statePieceSize)
		return cmp.Or(codec.Write(pieces, c.WritePacked), pieces.Flush())
	}
	for ; len(c.changes) > 0; c.changes = c.changes[1:] {
		change, err := namer.WriteBlob(c.changes[0])
		if err != nil {
			return fmt.Errorf("writing a change: %w", err)
		}
		c.stored.changes = append(c.stored.changes, change)
	}
	return nil
}

func (c *capturedState) write(w *codec.Writer) {
	w.Len(len(c.stored.pieces))
	if len(c.stored.pieces) == 0 {
		c.WritePacked(w)
		return
	}
	w.Len(len(c.stored.changes))
	w.Uint(uint64(c.Height))
	w.BatchRef(c.Batch)
}

// restoreFinalized starts from what capturedState.write wrote.
func (m *Machine) restoreFinalized(r *namedReader) {
	var final settlement.Checkpoint
	var stored storedState
	unpack := func(r *codec.Reader) { final = settlement.ReadPackedCheckpoint(r, m.genesis, m.urgent) }
	for _, piece := range r.list() {
		stored.addPiece(piece)
	}
	if len(stored.pieces) == 0 {
		unpack(r.Reader)
	} else {
		r.Fail(codec.Read(&pieceReader{pieces: stored.pieces}, unpack))
		stored.changes = r.list()
		final.Height = r.Height()
		final.Batch = r.BatchRef()
	}
	if r.OK() {
		r.Fail(redoChanges(final.State, stored.changes, m.urgent))
	}
	if r.OK() {
		m.startFrom(final)
		m.finalized.resume(stored)
	}
}

// resume follows replace, with what the state was restored from.
func (f *finalizedState) resume(stored storedState) {
	for _, change := range stored.changes {
		stored.room -= max(change.Size(), f.leastCost)
	}
	f.audit.Later(func() { f.saved = &savedState{stored: &stored} })
}

type pieceWriter struct {
	namer blob.Namer
	to    *storedState
}

func (w pieceWriter) Write(data []byte) (int, error) {
	piece, err := w.namer.WriteBlob(data)
	if err != nil {
		return 0, err // as it is: a writer passes on the error of the one below it
	}
	w.to.addPiece(piece)
	return len(data), nil
}

type pieceReader struct {
	pieces  []blob.Blob
	current bytes.Reader
}

func (r *pieceReader) Read(into []byte) (int, error) {
	for r.current.Len() == 0 && len(r.pieces) > 0 {
		data, err := blob.All(r.pieces[0])
		if err != nil {
			return 0, fmt.Errorf("reading the final state: %w", err)
		}
		r.current.Reset(data)
		r.pieces = r.pieces[1:]
	}
	return r.current.Read(into)
}
