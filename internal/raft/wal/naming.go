package wal

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// A snapshot that names blobs has this mark before the machine's state, and then a frame with the file, offset and size of each.
const (
	namedMark     = "\x00named blobs"
	nameBytes     = 8 + 4 + 4
	maxNamesBytes = 1 << 30
)

// namingWriter is the blob.Namer of a snapshot's file.
type namingWriter struct {
	io.Writer
	store *Store
	bulk  *blobWriter // has files of its own, since its blobs do not go when those around them do
}

func (w namingWriter) WriteBlob(data []byte) (blob.Blob, error) {
	written := &storedBlob{store: w.store, size: len(data), data: data}
	return written, w.store.failBlobs(w.bulk.add(written))
}

func (w namingWriter) Separate() error { return w.store.failBlobs(w.bulk.finish()) }

func (w namingWriter) NameBlobs(blobs []blob.Blob) error {
	blobs = slices.Clone(blobs)
	for i, b := range blobs {
		if stored, is := b.(*storedBlob); is && stored.store == w.store {
			continue
		}
		data, err := blob.All(b)
		if err != nil {
			return fmt.Errorf("taking over blob %d: %w", i, err)
		}
		blobs[i] = w.store.Keep(data)
	}
	if err := cmp.Or(w.store.failBlobs(w.bulk.finish()), w.store.writeBlobs(true)); err != nil {
		return err
	}
	var names []byte
	for _, b := range blobs {
		at := b.(*storedBlob).at
		names = binary.LittleEndian.AppendUint64(names, at.file)
		names = binary.LittleEndian.AppendUint32(names, uint32(at.offset))
		names = binary.LittleEndian.AppendUint32(names, uint32(b.Size()))
	}
	if _, err := io.WriteString(w, namedMark); err != nil {
		return fmt.Errorf("naming blobs: %w", err)
	}
	return wire.WriteFrame(w, nil, names)
}

// namedReader is the blob.Named of a snapshot's file.
type namedReader struct {
	io.Reader
	blobs []blob.Blob
}

func (r namedReader) NamedBlobs() []blob.Blob { return r.blobs }

// readNames takes a snapshot from the end of its head, and returns the machine's state.
func (s *Store) readNames(r *bufio.Reader) (io.Reader, error) {
	marked, err := blob.SkipMark(r, namedMark)
	if !marked {
		return r, err // as it is: it names the file
	}
	names, err := wire.ReadFrame(r, maxNamesBytes)
	if errors.Is(err, ErrPruned) {
		return nil, err // as it is: it names the file
	}
	if err != nil || len(names)%nameBytes != 0 {
		return nil, fmt.Errorf("%w: a snapshot's list of blobs is damaged", ErrCorrupt)
	}
	named := namedReader{Reader: r}
	for name := range slices.Chunk(names, nameBytes) {
		at := blobPlace{file: binary.LittleEndian.Uint64(name), offset: int64(binary.LittleEndian.Uint32(name[8:]))}
		named.blobs = append(named.blobs, &storedBlob{store: s, at: at, size: int(binary.LittleEndian.Uint32(name[12:]))})
	}
	return named, nil
}

// filesOf returns the numbers of the files that a snapshot names.
func filesOf(state io.Reader) (numbers []uint64) {
	named, _ := state.(namedReader)
	for _, b := range named.blobs {
		numbers = append(numbers, b.(*storedBlob).at.file)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// CopySnapshot writes out a snapshot with its blobs, for another member's ReceiveSnapshot.
func (s *Store) CopySnapshot(index uint64, to io.Writer) error {
	return s.ReadSnapshot(index, func(state io.Reader) error {
		named, _ := state.(namedReader)
		err := blob.Attach(to, named.blobs)
		if err == nil {
			_, err = io.Copy(to, state)
		}
		if err != nil {
			return fmt.Errorf("sending snapshot %d: %w", index, err)
		}
		return nil
	})
}

// ReceiveSnapshot durably stores a leader's snapshot and its blobs. It counts only once a batch installs it.
func (s *Store) ReceiveSnapshot(snapshot wire.Snapshot, from io.Reader) error {
	defer s.holdNewBlobFiles()()
	writer := blobWriter{store: s}
	var files []uint64
	var failure error
	blobs, state, err := blob.DetachTo(func(data []byte) blob.Blob {
		kept := &storedBlob{store: s, size: len(data), data: data}
		if failure != nil {
			return nil
		}
		failure = writer.add(kept)
		files = append(files, writer.end.file)
		return kept
	}, from)
	err = cmp.Or(failure, writer.finish(), err)
	if err == nil {
		err = s.writeSnapshot(receivedPrefix, snapshot, func(w io.Writer) error {
			err := blob.Attach(w, blobs)
			if err == nil {
				_, err = io.Copy(w, state)
			}
			return err // as it is: the caller says what it was writing
		})
	}
	if !errors.Is(err, ErrInterrupted) && !errors.Is(err, blob.ErrMalformed) {
		return err // the disk's own failures end the process, and the next one clears up
	}
	for _, number := range slices.Compact(files) {
		if err := s.removeBlobFile(number); err != nil {
			return err
		}
	}
	return errors.Join(ErrInterrupted, err)
}

// holdNewBlobFiles keeps the files that are begun from now on, whether a snapshot names them or not, until release.
func (s *Store) holdNewBlobFiles() (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := s.blobs.next
	s.blobs.receiving = append(s.blobs.receiving, first)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		i := slices.Index(s.blobs.receiving, first)
		s.blobs.receiving = slices.Delete(s.blobs.receiving, i, i+1)
	}
}

// settleBlobs follows the saving of each of the machine's snapshots. The next is not taken before that.
func (s *Store) settleBlobs() {
	s.blobs.writing.Lock()
	defer s.blobs.writing.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blobs.settled = s.blobs.settling
	s.blobs.settling = s.blobs.next
	if s.blobs.writer.file != nil {
		s.blobs.settling = s.blobs.writer.end.file
	}
}

// pruneBlobs deletes the settled files that no snapshot names.
func (s *Store) pruneBlobs() error {
	s.mutex.Lock()
	limit := slices.Min(append([]uint64{s.blobs.settled}, s.blobs.receiving...))
	s.mutex.Unlock()
	s.installing.Lock()
	names, err := s.fs.List() // afterwards, so that it has every snapshot which that limit relies on
	s.installing.Unlock()
	if err != nil {
		return fmt.Errorf("listing the files: %w", err)
	}
	unnamed := slices.DeleteFunc(numbered(names, blobsPrefix), func(number uint64) bool { return number >= limit })
	if len(unnamed) == 0 {
		return nil
	}
	for _, index := range append(numbered(names, receivedPrefix), numbered(names, snapshotPrefix)...) {
		for _, prefix := range []string{receivedPrefix, snapshotPrefix} { // in this order, since it may be installed meanwhile
			err := s.withSnapshot(prefix, index, func(_ wire.Snapshot, state io.Reader) error {
				named := filesOf(state)
				unnamed = slices.DeleteFunc(unnamed, func(number uint64) bool { return slices.Contains(named, number) })
				return nil
			})
			if err != nil && !errors.Is(err, ErrPruned) {
				return err
			}
		}
	}
	for _, number := range unnamed {
		if err := s.removeBlobFile(number); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeBlobFile(number uint64) error {
	s.mutex.Lock()
	delete(s.blobs.files, number)
	s.mutex.Unlock()
	return s.removeGently(fileName(blobsPrefix, number))
}
