// Package image stores a large state in blobs, so that a snapshot writes little more than what has changed since the one before.
//
//	keys   pieces of 65,536, each written once
//	rows   runs of a million accounts: the pages as they once were, and then each later snapshot's changed rows
//
// Snapshots write the runs anew in turn, two accounts for each that has changed. So none writes everything, and
// the changes that a restart reads are about a quarter as many as the accounts. Nodes differ in their images, and no result does (journal/decisions/730).
package image

import (
	"bytes"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/mailbox"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
)

const (
	// rewrittenPerChange weighs what snapshots write against what a restart reads.
	rewrittenPerChange = 2
	// longestCycle bounds the snapshots that a run's changes come from, since a restart reads each list by itself.
	longestCycle = 512
	// blobBytes is the most in one blob.
	blobBytes = 4 << 20
)

// Shape is how a state is cut up. An image can be read whatever its shape was.
type Shape struct {
	LeastAccounts int // a smaller state goes whole into each snapshot
	KeysPerPiece  int
	PagesPerRun   int
}

// Usual is the shape that nodes use. Its least accounts take about as long to write again as a file takes to sync.
var Usual = Shape{LeastAccounts: 1 << 16, KeysPerPiece: 1 << 16, PagesPerRun: 1 << 10}

// Stored is what one snapshot names of a state. It never changes once that has been written.
type Stored struct {
	pagesPerRun int
	keyCount    int // of those after genesis, in keys
	keys        []blob.Blob
	runs        [][]blob.Blob
	turn        int // the run that is written anew next
	owed        int // accounts, towards that
}

// Image follows an engine from one snapshot to the next.
type Image struct {
	engine  *settlement.Engine
	shape   Shape
	changed []uint64 // a bit for each account, since the last Capture
	// last is where that leaves what it has stored. It is empty until then, and the next has to write everything.
	last *mailbox.Box[Stored]
}

// New takes what the engine's state was read from, or nil, before that has changed.
func New(engine *settlement.Engine, from *Stored, shape Shape) *Image {
	m := &Image{engine: engine, shape: shape, last: new(mailbox.Box[Stored])}
	if from != nil && from.pagesPerRun == shape.PagesPerRun {
		m.last.Put(0, from)
	}
	engine.OnCommit = m.note
	return m
}

func (m *Image) note(changed []int) {
	if words := (m.engine.State.Accounts() + 63) / 64; len(m.changed) < words {
		m.changed = append(m.changed, make([]uint64, words-len(m.changed))...)
	}
	for _, i := range changed {
		m.changed[i/64] |= 1 << (i % 64)
	}
}

// changedIn ascends.
func (m *Image) changedIn(run account.Run) (accounts []int) {
	const wordsPerPage = account.PageSize / 64
	for n := run.From * wordsPerPage; n < min(run.To*wordsPerPage, len(m.changed)); n++ {
		for word := m.changed[n]; word != 0; word &= word - 1 {
			accounts = append(accounts, 64*n+bits.TrailingZeros64(word))
		}
	}
	return accounts
}

// Capture is the state at one moment, on its way into a snapshot.
type Capture struct {
	// Checkpoint lacks its keys and accounts, unless the state is to go whole into the snapshot.
	settlement.Checkpoint
	Keys account.Directory

	shape    Shape
	accounts int
	stored   *Stored               // nil if it goes whole
	pages    []func(*codec.Writer) // for each run that is written anew
	changes  [][]byte              // for each of the others that has any
	writing  func() (done func())  // nil unless every run is
	publish  *mailbox.Box[Stored]
}

// Whole is Capture for a snapshot that is to name nothing.
func (m *Image) Whole() *Capture {
	m.last = new(mailbox.Box[Stored])
	whole := m.engine.Clone()
	return &Capture{Checkpoint: whole, Keys: whole.State.Directory()}
}

// Capture counts as a change to the engine, and takes time in proportion to what has changed. The rest may be done from any goroutine.
func (m *Image) Capture() *Capture {
	state := m.engine.State
	if state.Accounts() < m.shape.LeastAccounts {
		return m.Whole()
	}
	m.engine.Commit()
	_, table := state.Parts()
	runs := table.Runs(m.shape.PagesPerRun)
	c := &Capture{
		Checkpoint: settlement.Checkpoint{Height: m.engine.Height, Batch: m.engine.Batch, State: state.Rest()},
		Keys:       state.Directory(),
		shape:      m.shape,
		accounts:   state.Accounts(),
		stored:     &Stored{pagesPerRun: m.shape.PagesPerRun},
		pages:      make([]func(*codec.Writer), len(runs)),
		changes:    make([][]byte, len(runs)),
		publish:    new(mailbox.Box[Stored]),
	}
	if last := m.last.Take(1); len(last) > 0 {
		*c.stored = *last[0]
	} else {
		c.writing = table.Writer()
	}
	m.last = c.publish
	c.stored.takeTurns(len(runs), c.accounts, m.countChanged())
	for n, run := range runs {
		if c.stored.runs[n] == nil {
			c.pages[n] = table.Freeze(run)
		}
	}
	m.engine.Run(len(runs), func(n int) {
		if c.pages[n] != nil {
			return
		}
		if changed := m.changedIn(runs[n]); len(changed) > 0 {
			c.changes[n] = codec.Encode(func(w *codec.Writer) { table.WriteRows(w, changed) })
		}
	})
	clear(m.changed)
	return c
}

func (m *Image) countChanged() (count int) {
	for _, word := range m.changed {
		count += bits.OnesCount64(word)
	}
	return count
}

// takeTurns gives a copy of the last snapshot's a list of runs of its own, in which those that are to be written anew are nil.
func (s *Stored) takeTurns(runs, accounts, changed int) {
	had := len(s.runs)
	s.runs = slices.Concat(s.runs, make([][]blob.Blob, runs-had))
	if had == 0 || changed == 0 {
		return
	}
	perRun := s.pagesPerRun * account.PageSize
	s.owed = min(s.owed+max(rewrittenPerChange*changed, accounts/longestCycle), accounts)
	for {
		size := min(perRun, accounts-s.turn*perRun)
		if s.owed < size {
			return
		}
		s.owed -= size
		s.runs[s.turn] = nil
		s.turn = (s.turn + 1) % runs
	}
}

// IsWhole reports whether the state goes into the snapshot itself, and so has no blobs.
func (c *Capture) IsWhole() bool { return c.stored == nil }

// Attach begins a snapshot with the state's blobs, and then some others. Write must follow.
func (c *Capture) Attach(out io.Writer, others []blob.Blob) error {
	if c.IsWhole() {
		return blob.Attach(out, others) // as it is: it says which blob failed
	}
	namer, names := out.(blob.Namer)
	if !names {
		namer = copier{out: out}
	}
	if err := c.store(namer); err != nil {
		return fmt.Errorf("storing the state after block %d: %w", c.Height, err)
	}
	if err := blob.Attach(out, slices.Concat(c.stored.keys, slices.Concat(c.stored.runs...), others)); err != nil {
		return fmt.Errorf("attaching what the snapshot names: %w", err)
	}
	if names {
		c.publish.Put(0, c.stored)
	}
	return nil
}

func (c *Capture) store(namer blob.Namer) (err error) {
	if c.writing != nil {
		defer c.writing()()
	}
	s := c.stored
	if piece := c.shape.KeysPerPiece; c.Keys.Later()-s.keyCount >= piece {
		from := s.keyCount
		s.keyCount += (c.Keys.Later() - from) / piece * piece
		s.keys, err = AppendBlobs(s.keys, namer, func(w *codec.Writer) { c.Keys.WriteKeys(w, from, s.keyCount) })
		if err == nil {
			err = namer.Separate()
		}
	}
	for n := 0; n < len(s.runs) && err == nil; n++ {
		switch {
		case c.pages[n] != nil:
			s.runs[n], err = AppendBlobs(nil, namer, c.pages[n])
		case c.changes[n] != nil:
			s.runs[n], err = AppendBlobs(s.runs[n], namer, func(w *codec.Writer) { w.Fixed(c.changes[n]) })
		}
		c.pages[n] = nil // which lets go of the old ones
		c.changes[n] = nil
	}
	return err
}

// AppendBlobs stores a stream in pieces, and returns a new list.
func AppendBlobs(list []blob.Blob, namer blob.Namer, write func(*codec.Writer)) ([]blob.Blob, error) {
	list = slices.Clip(list)
	err := blob.Cut(blobBytes, func(piece []byte) error {
		written, err := namer.WriteBlob(piece)
		list = append(list, written)
		return err // as it is: it names the file
	}, func(out io.Writer) error { return codec.Write(out, write) })
	return list, err // as it is: the caller says what it was storing
}

// copier stands in for the storage of a snapshot that carries its blobs.
type copier struct {
	blob.Namer
	out io.Writer
}

func (c copier) WriteBlob(data []byte) (blob.Blob, error) {
	_, err := c.out.Write(nil)                   // which fails once Raft is stopping
	return blob.InMemory(bytes.Clone(data)), err // as it is: the caller says what it was storing
}

func (copier) Separate() error { return nil }

// Write writes what the blobs are, and all that is not in them.
func (c *Capture) Write(w *codec.Writer) {
	w.Len(c.accounts)
	if c.IsWhole() {
		c.WritePacked(w)
		return
	}
	s := c.stored
	for _, number := range []int{s.pagesPerRun, s.turn, s.owed, s.keyCount, len(s.keys), len(s.runs)} {
		w.Len(number)
	}
	for _, run := range s.runs {
		w.Len(len(run))
	}
	w.Len(c.Keys.Later() - s.keyCount)
	c.Keys.WriteKeys(w, s.keyCount, c.Keys.Later())
	writeRest(w, c.Checkpoint)
}

func writeRest(w *codec.Writer, c settlement.Checkpoint) {
	w.Uint(uint64(c.Height))
	w.BatchRef(c.Batch)
	c.State.WriteRest(w)
}
