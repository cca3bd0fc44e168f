package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

type segment struct {
	disk.File
	salt uint64
}

// tail is the segment being written. Only Write's caller touches it.
type tail struct {
	file  disk.File
	end   wire.Place // of the next record
	room  int64      // how much of the file had been written in advance
	salt  uint64
	batch int64 // where the current batch began
	// The log is written in whole pages, past the kernel's cache. pages begins on one, and ends
	// at end. Between batches it is the part of the last page that is in use.
	pages []byte
	err   error  // of a write
	head  []byte // reused for the fixed part of each record
}

// Write makes a batch durable with one sync, sets the Place of its entries, and
// returns the segment that it went into. After an error the store must not be
// written again: the kernel may have dropped the pages that it failed to write.
func (s *Store) Write(batch *wire.Batch) (segment uint64, err error) {
	if err := s.markRefilling(s.refilling || batch.Refilling); err != nil {
		return 0, err
	}
	if batch.Install != nil {
		index := batch.Install.Index
		s.installing.Lock()
		err := s.rename(fileName(receivedPrefix, index), fileName(snapshotPrefix, index))
		s.installing.Unlock()
		if err != nil {
			return 0, err
		}
	}
	if err := s.rollIfFull(); err != nil {
		return 0, err
	}
	if err := s.tail.write(batch); err != nil {
		return 0, err
	}
	return s.tail.end.Segment, s.markRefilling(batch.Refilling)
}

func (t *tail) write(batch *wire.Batch) error {
	t.batch = t.end.Offset
	if batch.Install != nil {
		t.record(recordInstall, wire.AppendSnapshot(nil, *batch.Install), nil)
	}
	for i, entry := range batch.Entries {
		batch.Entries[i].Place = t.end
		t.head = wire.AppendEntryHeader(t.head[:0], entry)
		t.record(recordEntry, t.head, entry.Data)
	}
	t.record(recordState, wire.AppendHardState(t.head[:0], batch.State), nil)
	if err := t.flush(); err != nil {
		return fmt.Errorf("appending to segment %d: %w", t.end.Segment, err)
	}
	if err := t.file.Sync(); err != nil {
		return fmt.Errorf("syncing segment %d: %w", t.end.Segment, err)
	}
	return nil
}

func (t *tail) add(data []byte) {
	for len(data) > 0 {
		taken := min(len(data), pieceBytes-len(t.pages))
		t.pages = append(t.pages, data[:taken]...)
		t.end.Offset += int64(taken)
		data = data[taken:]
		if len(t.pages) == pieceBytes {
			t.flush()
		}
	}
}

// flush fills up the last page with zeros. After an error it writes nothing, and returns that again.
func (t *tail) flush() error {
	used := len(t.pages)
	t.pages = append(t.pages, zeroPage[:disk.WholePages(used)-used]...)
	if t.err == nil && used > 0 {
		_, t.err = disk.Direct(t.file).WriteAt(t.pages, t.end.Offset-int64(used))
	}
	t.pages = append(t.pages[:0], t.pages[used-used%disk.PageBytes:used]...)
	return t.err
}

// record leaves any error for flush.
func (t *tail) record(kind recordKind, head, data []byte) {
	header := recordHeader{
		kind:   kind,
		length: int64(len(head) + len(data)),
		batch:  t.batch,
		sum:    wire.Checksum(wire.Checksum(0, head), data),
	}
	encoded := header.encode(t.end, t.salt)
	var padding [recordAlignment]byte
	for _, part := range [][]byte{encoded[:], head, data, padding[:header.span()-recordHeaderBytes-header.length]} {
		t.add(part)
	}
}

// rollIfFull moves on to the spare segment. While there is none, a full segment
// grows for a time instead, which is slower but makes nobody wait for zeros.
func (s *Store) rollIfFull() error {
	if s.tail.end.Offset < s.tail.room {
		return nil
	}
	switch spare := s.takeSpare(); {
	case spare != nil:
		return s.roll(spare)
	case s.tail.end.Offset >= 2*s.segmentBytes:
		return s.rollWithoutSpare()
	}
	return nil
}

func (s *Store) rollWithoutSpare() error {
	file, err := s.zeros(min(s.segmentBytes, pieceBytes))
	if err != nil {
		return err
	}
	return s.roll(file)
}

func (s *Store) roll(file *partial) error {
	t := &s.tail
	previous := t.end
	salt := s.salt.Load()
	*t = tail{file: file.File, room: file.room, end: wire.Place{Segment: previous.Segment + 1}, pages: t.pages[:0]}
	s.mutex.Lock()
	s.segments[t.end.Segment] = &segment{file, salt}
	s.mutex.Unlock()

	opening := binary.LittleEndian.AppendUint64(nil, uint64(previous.Offset))
	if salt != 0 {
		opening = binary.LittleEndian.AppendUint64(opening, salt)
	}
	t.record(recordOpening, opening, nil)
	t.salt = salt
	if err := t.flush(); err != nil {
		return fmt.Errorf("starting segment %d: %w", t.end.Segment, err)
	}
	return s.publish(file, fileName(segmentPrefix, t.end.Segment))
}

// Load reads an entry's data back from its Place, unless it is in memory.
func (s *Store) Load(entry *wire.Entry) error {
	if entry.Loaded() {
		return nil
	}
	at := entry.Place
	file := s.segment(at.Segment)
	if file == nil {
		return fmt.Errorf("entry %d: %w", entry.Index, ErrPruned)
	}
	record := make([]byte, recordHeaderBytes+wire.EntryHeaderBytes+entry.Size)
	_, err := file.ReadAt(record, at.Offset)
	if s.segment(at.Segment) == nil { // its file may even have been reused
		err = ErrPruned
	}
	if err != nil {
		return fmt.Errorf("entry %d: %w", entry.Index, err)
	}
	header, valid := decodeRecordHeader(record, at, file.salt)
	body := record[recordHeaderBytes:]
	found, err := wire.DecodeEntry(body)
	if !valid || header.sum != wire.Checksum(0, body) || err != nil || found.Position != entry.Position {
		return corruptAt(at, fmt.Sprintf("entry %d fails its checksum", entry.Index))
	}
	entry.Data = found.Data
	return nil
}

func (s *Store) segment(number uint64) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segments[number]
}

func (s *Store) closeSegment(number uint64) error {
	s.mutex.Lock()
	file := s.segments[number]
	delete(s.segments, number)
	s.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}

func corruptAt(at wire.Place, what string) error {
	return fmt.Errorf("%w: %s, byte %d: %s", ErrCorrupt, fileName(segmentPrefix, at.Segment), at.Offset, what)
}
