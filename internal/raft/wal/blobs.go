package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// A file of blobs holds the bytes of each, and then a checksum for each block of those. Only snapshots say where
// they lie. A file is synced and closed before a snapshot names it, so a crash can tear none that will be read again.
const (
	blobFileBytes = 32 << 20
	blockBytes    = 4 << 10
	sumBytes      = 4
)

// blobs is the store's part in package blob.
type blobs struct {
	due chan struct{}

	writing sync.Mutex
	writer  blobWriter

	// The store's mutex guards the rest.
	queue     []*storedBlob
	failure   error           // of any write or read. No snapshot is saved after it
	files     map[uint64]bool // those that should exist
	next      uint64          // the number of the next file
	receiving []uint64        // what next was when each transfer that is under way began
	// A file below settled is needed only if a snapshot names it. A file below settling has had all
	// its blobs since before the next snapshot is taken, and so is settled once that has been saved.
	settled, settling uint64
}

// storedBlob has its data until that is in a file.
type storedBlob struct {
	store *Store
	size  int
	data  []byte // guarded by the store's mutex, as is at
	at    blobPlace
}

type blobPlace struct {
	file   uint64 // 0 until it is written
	offset int64
}

// Keep is a blob.Keeper. The data stays in memory until WriteBlobs.
func (s *Store) Keep(data []byte) blob.Blob {
	kept := &storedBlob{store: s, size: len(data), data: data}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blobs.queue = append(s.blobs.queue, kept)
	await.Wake(s.blobs.due)
	return kept
}

// BlobsDue tells when it is time for WriteBlobs.
func (s *Store) BlobsDue() <-chan struct{} { return s.blobs.due }

// WriteBlobs moves what has been kept to the disk. It also fails once any blob could not be read.
func (s *Store) WriteBlobs() error { return s.writeBlobs(false) }

func (s *Store) writeBlobs(durably bool) error {
	s.blobs.writing.Lock()
	defer s.blobs.writing.Unlock()
	s.mutex.Lock()
	queue := s.blobs.queue
	s.blobs.queue = nil
	err := s.blobs.failure
	s.mutex.Unlock()
	for i := 0; i < len(queue) && err == nil; i++ {
		err = s.blobs.writer.add(queue[i])
	}
	if durably && err == nil {
		err = s.blobs.writer.finish()
	}
	return s.failBlobs(err)
}

// failBlobs remembers an error, unless it is nil, and returns it.
func (s *Store) failBlobs(err error) error {
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.blobs.failure = cmp.Or(s.blobs.failure, err)
		await.Wake(s.blobs.due)
	}
	return err
}

// blobWriter appends blobs to files of its own.
type blobWriter struct {
	store *Store
	paced bool      // it leaves the log half of the disk's time
	file  disk.File // nil between files
	end   blobPlace
}

func (w *blobWriter) add(b *storedBlob) error {
	if w.file == nil {
		if err := w.begin(); err != nil {
			return err
		}
	}
	at := w.end
	sums := blockSums(b.data, at)
	throttle := disk.Throttle{WritebackOnly: true}
	if w.paced {
		throttle = disk.Throttle{Speed: disk.HalfSpeed}
	}
	if err := disk.Stream(w.file, at.offset, throttle, disk.Bytes(b.data, sums)); err != nil {
		return fmt.Errorf("appending to %s: %w", fileName(blobsPrefix, at.file), err)
	}
	w.end.offset += int64(len(b.data) + len(sums))
	w.store.mutex.Lock()
	b.at = at
	b.data = nil
	w.store.mutex.Unlock()
	if w.end.offset >= blobFileBytes {
		return w.finish()
	}
	return nil
}

func (w *blobWriter) begin() error {
	s := w.store
	s.mutex.Lock()
	w.end = blobPlace{file: s.blobs.next}
	s.blobs.next++
	s.blobs.files[w.end.file] = true
	s.mutex.Unlock()
	file, err := s.fs.Create(fileName(blobsPrefix, w.end.file))
	if err != nil {
		return fmt.Errorf("starting a file of blobs: %w", err)
	}
	w.file = file
	return nil
}

// finish makes all that was added durable. What is added later goes to another file.
func (w *blobWriter) finish() error {
	if w.file == nil {
		return nil
	}
	if err := errors.Join(w.file.Sync(), w.close()); err != nil {
		return fmt.Errorf("syncing %s: %w", fileName(blobsPrefix, w.end.file), err)
	}
	return w.store.fs.Sync()
}

func (w *blobWriter) close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// blockSums covers each block's place too, so that a block is valid nowhere else.
func blockSums(data []byte, at blobPlace) (sums []byte) {
	for block := range slices.Chunk(data, blockBytes) {
		sums = binary.LittleEndian.AppendUint32(sums, placedSum(block, wire.Place{Segment: at.file, Offset: at.offset}))
		at.offset += blockBytes
	}
	return sums
}

func blocksIn(size int) int { return (size + blockBytes - 1) / blockBytes }

func (b *storedBlob) Size() int { return b.size }

func (b *storedBlob) Read(from, to int) ([]byte, error) {
	s := b.store
	s.mutex.Lock()
	data := b.data
	at := b.at
	s.mutex.Unlock()
	if at.file == 0 {
		return data[from:to:to], nil
	}
	start := from / blockBytes * blockBytes
	data, err := b.readBlocks(at, start, min(blocksIn(to)*blockBytes, b.size))
	switch {
	case err == nil:
		return slices.Clip(data[from-start : to-start]), nil
	case !s.hasBlobFile(at.file):
		return nil, fmt.Errorf("%s: %w", fileName(blobsPrefix, at.file), ErrPruned)
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%w: it is missing", ErrCorrupt)
	}
	return nil, s.failBlobs(fmt.Errorf("%s, byte %d: %w", fileName(blobsPrefix, at.file), at.offset+int64(start), err))
}

func (b *storedBlob) readBlocks(at blobPlace, from, to int) ([]byte, error) {
	file, err := b.store.fs.Open(fileName(blobsPrefix, at.file))
	if err != nil {
		return nil, fmt.Errorf("opening it: %w", err)
	}
	defer file.Close()
	data := make([]byte, to-from)
	sums := make([]byte, blocksIn(len(data))*sumBytes)
	first := blobPlace{file: at.file, offset: at.offset + int64(from)}
	if _, err := disk.Direct(file).ReadAt(data, first.offset); err != nil {
		return nil, fmt.Errorf("reading %d bytes: %w", len(data), err)
	}
	if _, err := file.ReadAt(sums, at.offset+int64(b.size+from/blockBytes*sumBytes)); err != nil {
		return nil, fmt.Errorf("reading checksums: %w", err)
	}
	if !slices.Equal(sums, blockSums(data, first)) {
		return nil, fmt.Errorf("%w: it fails its checksum", ErrCorrupt)
	}
	return data, nil
}

func (s *Store) hasBlobFile(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blobs.files[number]
}
