package receipts

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// maxNumber is beyond any table, and keeps an offset from overflowing.
const maxNumber = math.MaxInt64 / RecordSize

// damageReach is how many records on each side of a damaged one are doubted with it.
// Damage comes in sectors and pages, and would otherwise be found one read at a time.
const damageReach = 4096

// Table is a file of numbered records, and a note of its gaps. It is safe for concurrent use.
type Table struct {
	name     string
	file     disk.File
	noteFile disk.File

	syncing sync.Mutex // keeps the saved notes in order
	mutex   sync.Mutex // is never held while the disk is used
	note    note
	floor   uint64 // the records below it have gone with their blocks
}

// Open returns the table with a name, which it creates if need be.
func Open(dir disk.FS, name string) (*Table, error) {
	file, err := dir.OpenOrCreate(name)
	if err != nil {
		return nil, fmt.Errorf("opening a table of receipts: %w", err)
	}
	noteFile, err := dir.OpenOrCreate(name + noteSuffix)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the note of a table of receipts: %w", err), file.Close())
	}
	t := &Table{name: name, file: file, noteFile: noteFile, note: readNote(noteFile)}
	t.checkSize()
	return t, nil
}

// Name returns the name of the table's file.
func (t *Table) Name() string { return t.name }

// Expect says that every record below end should be there. Those that the table knows
// nothing of become a gap.
func (t *Table) Expect(end uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.note.gaps = t.note.gaps.with(Range{t.note.end, end})
	t.note.end = max(t.note.end, end)
}

// Forget gives up the records below a number, which are then no gap. It must be told again after each start.
func (t *Table) Forget(below uint64) error {
	t.mutex.Lock()
	t.floor = max(t.floor, below)
	t.mutex.Unlock()
	return disk.Punch(t.file, int64(below)*RecordSize)
}

// Forgot reports whether a record has been given up.
func (t *Table) Forgot(number uint64) bool { return number < t.Floor() }

// Floor returns the number of the first record that has not been given up.
func (t *Table) Floor() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.floor
}

// End returns the number after the last record that should be there.
func (t *Table) End() uint64 { return t.current().end }

// Gaps returns, in order, a few ranges that hold every record which is not known to be there.
// They may hold sound ones too, until those are checked.
func (t *Table) Gaps() []Range { return slices.Clone(t.current().gaps) }

// Lacks reports whether any record of a range is in a gap.
func (t *Table) Lacks(r Range) bool { return slices.ContainsFunc(t.current().gaps, r.overlaps) }

func (t *Table) current() note {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.floor > 0 {
		t.note.gaps = t.note.gaps.without(Range{0, t.floor})
	}
	return t.note
}

// doubt makes a gap of a range, as far as it should be there.
func (t *Table) doubt(r Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.note.gaps = t.note.gaps.with(Range{r.From, min(r.To, t.note.end)})
}

// vouch notes that the file has a range, which is not empty.
func (t *Table) vouch(r Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.note.gaps = t.note.gaps.with(Range{t.note.end, r.From}).without(r)
	t.note.end = max(t.note.end, r.To)
	t.note.size = max(t.note.size, int64(r.To)*RecordSize)
}

// checkSize doubts all of a file that has shrunk. It may be an older copy, with holes that
// have since been filled.
func (t *Table) checkSize() {
	least := t.current().size
	size, err := t.file.Size()
	if err == nil && size >= least {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.note.gaps = t.note.gaps.with(Range{0, t.note.end})
	t.note.size = 0
}

// Put writes records with consecutive numbers, or leaves a gap and says why. They survive
// a power cut only after Sync.
func (t *Table) Put(first uint64, records []Record) error {
	encoded := make([]byte, len(records)*RecordSize)
	for i := range records {
		records[i].encode(encoded[i*RecordSize:][:RecordSize], first+uint64(i))
	}
	return t.write(first, encoded)
}

func (t *Table) write(first uint64, encoded []byte) error {
	t.checkSize() // before this write hides that the file was cut short
	if len(encoded) == 0 {
		return nil
	}
	written := Range{first, first + uint64(len(encoded)/RecordSize)}
	err := t.writeInPieces(encoded, int64(first)*RecordSize)
	if err != nil {
		t.Expect(written.To)
		t.doubt(written)
		return fmt.Errorf("writing the receipts from %d: %w", first, err)
	}
	t.vouch(written)
	return nil
}

// writeInPieces sends each piece that it completes to the disk. Otherwise a Sync would find all the receipts since
// the last snapshot, and hold up every log on that disk while it wrote them (journal/decisions/244).
func (t *Table) writeInPieces(encoded []byte, offset int64) error {
	for len(encoded) > 0 {
		size := min(int64(len(encoded)), disk.BytesPerSync-offset%disk.BytesPerSync)
		_, err := t.file.WriteAt(encoded[:size], offset)
		encoded = encoded[size:]
		offset += size
		if err == nil && offset%disk.BytesPerSync == 0 {
			t.syncing.Lock() // the kernel may report a failure to this call in place of the next Sync
			err = t.doubtAllAfter(t.file.StartWriteback(offset))
			t.syncing.Unlock()
		}
		if err != nil {
			return err // as it is: the caller says what it was writing
		}
	}
	return nil
}

// doubtAllAfter takes the disk's answer to a sync, and returns it. The caller holds syncing.
func (t *Table) doubtAllAfter(refusal error) error {
	if refusal != nil {
		t.file.Evict() // or a check would read from memory what never reached the disk
		t.doubt(Range{0, maxNumber})
	}
	return refusal
}

// Get returns a record, or false if the table has no sound copy of it. If there should
// have been one, it is in a gap from then on.
func (t *Table) Get(number uint64) (Record, bool) {
	if number >= maxNumber {
		return Record{}, false
	}
	before := t.current()
	only := Range{number, number + 1}
	record, sound := decode(t.Read(only), number)
	// The floor is read last, since it rises before the hole is punched.
	if !sound && number < before.end && !slices.ContainsFunc(before.gaps, only.overlaps) && !t.Forgot(number) {
		t.doubt(Range{number - min(number, damageReach), number + damageReach})
	}
	return record, sound
}

// Read returns a range of records as they are in the file, for another table's Fill.
// What cannot be read is zeros, like a hole.
func (t *Table) Read(r Range) []byte { return read(t.file, r) }

func read(file io.ReaderAt, r Range) []byte {
	encoded := make([]byte, r.Len()*RecordSize)
	if r.To <= maxNumber {
		n, _ := file.ReadAt(encoded, int64(r.From)*RecordSize)
		clear(encoded[n:])
	}
	return encoded
}

// Fill writes those records from another table's Read that are sound, and that this one lacks.
func (t *Table) Fill(first uint64, encoded []byte) error {
	for run := range soundRuns(first, encoded) {
		if !t.Lacks(run) {
			continue
		}
		err := t.write(run.From, encoded[(run.From-first)*RecordSize:][:run.Len()*RecordSize])
		if err != nil {
			return err
		}
	}
	return nil
}

// Check reads a range, and brings the gaps into line with what is there. It reports whether all of it is, or has been given up.
func (t *Table) Check(r Range) (whole bool) {
	var lacksBelow uint64
	next := r.From
	for run := range soundRuns(r.From, t.Read(r)) {
		if next < run.From {
			t.doubt(Range{next, run.From})
			lacksBelow = run.From
		}
		t.vouch(run)
		next = run.To
	}
	if next < r.To {
		t.doubt(Range{next, r.To})
		lacksBelow = r.To
	}
	return lacksBelow <= t.Floor() // which may have risen during the read
}

// Sync makes every record that has been put survive a power cut, and saves the note. If the
// disk refuses, there is no telling what it has dropped, and the whole table is in doubt.
func (t *Table) Sync() error {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	t.checkSize()
	synced := t.current()
	if err := t.doubtAllAfter(t.file.Sync()); err != nil {
		return fmt.Errorf("syncing the receipts: %w", err)
	}
	_, err := t.noteFile.WriteAt(synced.encode(), 0)
	if err != nil {
		return fmt.Errorf("saving the note of the receipts' gaps: %w", err)
	}
	return nil
}

// Close syncs and closes the table.
func (t *Table) Close() error { return errors.Join(t.Sync(), t.file.Close(), t.noteFile.Close()) }
