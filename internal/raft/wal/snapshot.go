package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// A snapshot file is a frame with its head, the machine's state, and a
// checksum of all that comes before it.
const trailerBytes = 4

// SaveSnapshot durably stores what write produces as this member's own snapshot. The writer is a blob.Namer.
func (s *Store) SaveSnapshot(snapshot wire.Snapshot, write func(io.Writer) error) error {
	err := s.writeSnapshot(snapshotPrefix, snapshot, write)
	if err == nil {
		s.settleBlobs()
	}
	return err
}

func (s *Store) writeSnapshot(prefix string, snapshot wire.Snapshot, write func(io.Writer) error) error {
	file, err := s.begin()
	if err != nil {
		return err
	}
	err = disk.Stream(file.File, 0, disk.Throttle{Speed: disk.HalfSpeed}, func(to io.Writer) error { return s.fillSnapshot(to, snapshot, write) })
	if err != nil {
		return errors.Join(err, s.discard(file))
	}
	return errors.Join(s.publish(file, fileName(prefix, snapshot.Index)), file.Close())
}

func (s *Store) fillSnapshot(to io.Writer, snapshot wire.Snapshot, write func(io.Writer) error) error {
	out := &summingWriter{to: to}
	buffer := bufio.NewWriterSize(out, pieceBytes)
	if err := wire.WriteSnapshotHead(buffer, snapshot); err != nil {
		return fmt.Errorf("writing the head: %w", err)
	}
	bulk := &blobWriter{store: s, paced: true}
	defer bulk.close() // it is still open only after a failure
	if err := write(namingWriter{Writer: buffer, store: s, bulk: bulk}); err != nil {
		return fmt.Errorf("writing the machine's state: %w", err)
	}
	if err := buffer.Flush(); err != nil {
		return fmt.Errorf("writing the end of the machine's state: %w", err)
	}
	if _, err := out.Write(binary.LittleEndian.AppendUint32(nil, out.sum)); err != nil {
		return fmt.Errorf("writing the checksum: %w", err)
	}
	return nil
}

type summingWriter struct {
	to  io.Writer
	sum uint32
}

func (w *summingWriter) Write(data []byte) (int, error) {
	written, err := w.to.Write(data)
	w.sum = wire.Checksum(w.sum, data[:written])
	return written, err // as it is: a writer passes on the error of the one below it
}

// ReadSnapshot lends read the machine's state as of index, and returns its error.
// The stream ends in io.EOF only if the checksum holds, and in ErrCorrupt otherwise.
func (s *Store) ReadSnapshot(index uint64, read func(io.Reader) error) error {
	err := s.withSnapshot(snapshotPrefix, index, func(_ wire.Snapshot, state io.Reader) error { return read(state) })
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	// What a snapshot names may go once the snapshot has gone, while a slow peer is still being sent it.
	if _, now := s.describeSnapshot(index); errors.Is(now, ErrPruned) {
		return now
	}
	return err
}

// VerifySnapshot reads a snapshot to its end, and looks for the files that it names. Blobs are checked as they are read.
func (s *Store) VerifySnapshot(index uint64) error {
	return s.ReadSnapshot(index, func(state io.Reader) error {
		if _, err := io.Copy(io.Discard, state); err != nil {
			return fmt.Errorf("verifying the checksum: %w", err)
		}
		for _, number := range filesOf(state) {
			if !s.hasBlobFile(number) {
				return fmt.Errorf("%w: %s is missing", ErrCorrupt, fileName(blobsPrefix, number))
			}
		}
		return nil
	})
}

func (s *Store) describeSnapshot(index uint64) (snapshot wire.Snapshot, err error) {
	err = s.withSnapshot(snapshotPrefix, index, func(found wire.Snapshot, _ io.Reader) error {
		snapshot = found
		return nil
	})
	return snapshot, err
}

func (s *Store) withSnapshot(prefix string, index uint64, use func(wire.Snapshot, io.Reader) error) error {
	name := fileName(prefix, index)
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", name, ErrPruned)
	} else if err != nil {
		return fmt.Errorf("opening snapshot %d: %w", index, err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return fmt.Errorf("measuring %s: %w", name, err)
	}
	checked := &checkedReader{fs: s.fs, file: file, name: name, end: size - trailerBytes}
	reader := bufio.NewReaderSize(checked, int(min(size, pieceBytes)))
	snapshot, err := wire.ReadSnapshotHead(reader)
	if errors.Is(err, ErrPruned) {
		return err // as it is: it names the file
	}
	if errors.Is(err, wire.ErrVersion) {
		return fmt.Errorf("%w: %s was %w", ErrForeign, name, err)
	}
	if err != nil || snapshot.Index != index {
		return fmt.Errorf("%w: %s: the head is damaged", ErrCorrupt, name)
	}
	state, err := s.readNames(reader)
	if err != nil {
		return err
	}
	return use(snapshot, state)
}

// checkedReader reads a snapshot file up to its trailer, and checks that in place of ending.
type checkedReader struct {
	fs          disk.FS
	file        disk.File
	name        string
	offset, end int64
	sum         uint32
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	if r.offset >= r.end {
		var trailer [trailerBytes]byte
		if _, err := r.file.ReadAt(trailer[:], r.offset); err != nil || binary.LittleEndian.Uint32(trailer[:]) != r.sum {
			return 0, r.blame(err)
		}
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.end-r.offset)]
	if _, err := r.file.ReadAt(buffer, r.offset); err != nil {
		return 0, r.blame(err)
	}
	r.offset += int64(len(buffer))
	r.sum = wire.Checksum(r.sum, buffer)
	return len(buffer), nil
}

// blame explains a failed read. Prune shrinks a file under its readers, but takes its name away first.
func (r *checkedReader) blame(cause error) error {
	again, err := r.fs.Open(r.name)
	if err == nil {
		again.Close()
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", r.name, ErrPruned)
	case cause == nil || errors.Is(cause, io.EOF):
		return fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, r.name)
	}
	return cause
}
