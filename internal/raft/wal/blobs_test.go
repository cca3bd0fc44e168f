package wal_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func snapshotAt(index uint64) wire.Snapshot {
	return wire.Snapshot{Position: wire.Position{Term: 1, Index: index}, Membership: membership}
}

func filesWith(prefix string, files disk.FS) []string {
	names, _ := files.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func blobFiles(files disk.FS) []string { return filesWith("raft-blobs-", files) }

// withBlobs returns a store whose snapshot 1 names blobs of some sizes.
func withBlobs(t *testing.T, sizes ...int) (s *wal.Store, files *disktest.Disk, blobs []blob.Blob) {
	files = &disktest.Disk{}
	s, _, err := open(files)
	check(t, err)
	for _, size := range sizes {
		blobs = append(blobs, s.Keep(content(size)))
	}
	check(t, s.SaveSnapshot(snapshotAt(1), writeState(blobs)))
	return s, files, blobs
}

func TestAnyPartOfABlobCanBeRead(t *testing.T) {
	_, _, blobs := withBlobs(t, 7, 10_000)
	edges := []int{0, 1, 4095, 4096, 4097, 8192, 9999, 10_000}
	for i, from := range edges {
		for _, to := range edges[i:] {
			got, err := blobs[1].Read(from, to)
			if err != nil || !bytes.Equal(got, content(10_000)[from:to]) {
				t.Errorf("from %d to %d there are %d other bytes: %v", from, to, len(got), err)
			}
		}
	}
}

func TestABlobIsWrittenOnceAndGoesWithItsLastSnapshot(t *testing.T) {
	s, files, blobs := withBlobs(t, 1<<20)
	for index := uint64(2); index < 5; index++ {
		check(t, s.SaveSnapshot(snapshotAt(index), writeState(blobs)))
		check(t, s.Prune(0, index))
		saved, err := disk.ReadFile(files, filesWith("raft-snapshot-", files)[0])
		check(t, errors.Join(err, s.ReadSnapshot(index, checkState(1))))
		if len(saved) > len(state)+100 || len(blobFiles(files)) != 1 {
			t.Fatalf("snapshot %d has %d bytes, beside %q", index, len(saved), blobFiles(files))
		}
	}
	check(t, s.SaveSnapshot(snapshotAt(5), writeState(nil)))
	check(t, s.Prune(0, 5))
	if err := checkBlobs(blobs); !errors.Is(err, blob.ErrGone) || len(blobFiles(files)) > 0 {
		t.Fatalf("%q are left, and reading gives %v", blobFiles(files), err)
	}
	check(t, s.WriteBlobs()) // that is no fault of the disk
}

func TestEveryDamageToABlobIsCorruption(t *testing.T) {
	const size = 4200
	damages := []func(disk.FS, disk.File){
		func(files disk.FS, _ disk.File) { files.Remove(blobFiles(files)[0]) },
		func(_ disk.FS, file disk.File) { file.Truncate(size + 7) },
	}
	for _, at := range []int64{0, 4095, 4096, size - 1, size, size + 7} {
		damages = append(damages, func(_ disk.FS, file disk.File) {
			var b [1]byte
			file.ReadAt(b[:], at)
			file.WriteAt([]byte{b[0] ^ 1}, at)
		})
	}
	for i, damage := range damages {
		s, files, _ := withBlobs(t, size)
		file, err := files.Open(blobFiles(files)[0])
		check(t, err)
		damage(files, file)
		restarted, _, err := open(files)
		check(t, err)
		for doing, err := range []error{
			s.CopySnapshot(1, io.Discard),
			s.WriteBlobs(), // which stops the node, whoever met the damage
			errors.Join(restarted.VerifySnapshot(1), restarted.ReadSnapshot(1, checkState(1))),
		} {
			if !errors.Is(err, wal.ErrCorrupt) {
				t.Errorf("damage %d, call %d: got %v, want ErrCorrupt", i, doing, err)
			}
		}
	}
}

// Linux reports a lost write to one sync, and the next one succeeds.
func TestNoSnapshotNamesABlobWhoseWriteOrSyncHasFailed(t *testing.T) {
	const operations = 4 // creating the file, the write, its sync and the directory's
	for failing := range operations {
		s, files, _ := withBlobs(t)
		blobs := []blob.Blob{s.Keep(content(100))}
		countdown := 1 + failing // the snapshot's own file comes first
		files.Fault = func() error {
			countdown--
			if countdown == -1 {
				return syscall.EIO
			}
			return nil
		}
		for index := uint64(2); index < 4; index++ {
			if err := s.SaveSnapshot(snapshotAt(index), writeState(blobs)); !errors.Is(err, syscall.EIO) {
				t.Errorf("after operation %d has failed, snapshot %d gives %v", failing, index, err)
			}
		}
	}
}

func TestNoSnapshotNamesBulkThatItCouldNotWriteOrSync(t *testing.T) {
	write := func(w io.Writer) error {
		bulk, err := w.(blob.Namer).WriteBlob(content(disk.BytesPerSync + 100))
		if err != nil {
			return err
		}
		return writeState([]blob.Blob{bulk})(w)
	}
	for _, fault := range []error{syscall.EIO, syscall.ENOSPC} {
		for failing, countdown := 0, -1; countdown < 0; failing++ {
			s, files, _ := withBlobs(t, 100)
			countdown = failing
			files.Fault = func() error {
				countdown--
				if countdown == -1 {
					return fault
				}
				return nil
			}
			err := s.SaveSnapshot(snapshotAt(2), write)
			files.Fault = nil
			if errors.Is(err, fault) != (countdown < 0) {
				t.Fatalf("with %v at operation %d, the snapshot gives %v", fault, failing, err)
			}
			left := files.Synced()
			s, _, err = open(left)
			check(t, err)
			check(t, s.ReadSnapshot(uint64(len(filesWith("raft-snapshot-", left))), checkState(1)))
		}
	}
}

func TestATransferBringsTheBlobsOrLeavesNothing(t *testing.T) {
	leader, _, _ := withBlobs(t, 0, 5000, 30)
	var sent bytes.Buffer
	check(t, leader.CopySnapshot(1, &sent))
	files := &disktest.Disk{}
	s, _, err := open(files)
	check(t, err)
	for cut := 0; cut < sent.Len(); cut += 13 {
		err := s.ReceiveSnapshot(snapshotAt(1), io.MultiReader(bytes.NewReader(sent.Bytes()[:cut]), iotest.ErrReader(wal.ErrInterrupted)))
		if !errors.Is(err, wal.ErrInterrupted) || len(blobFiles(files)) > 0 {
			t.Fatalf("a transfer of %d bytes leaves %q: %v", cut, blobFiles(files), err)
		}
	}
	check(t, s.ReceiveSnapshot(snapshotAt(1), &sent))
	_, err = s.Write(&wire.Batch{Install: new(snapshotAt(1))})
	check(t, err)
	s, _, err = open(files.Synced())
	check(t, err)
	check(t, s.ReadSnapshot(1, checkState(3)))
}

// interlude is a reader that has nothing, and takes its time.
type interlude func()

func (i interlude) Read([]byte) (int, error) {
	i()
	return 0, io.EOF
}

func TestPruningSparesATransferUntilItIsInstalledOrOvertaken(t *testing.T) {
	s, files, _ := withBlobs(t)
	own := uint64(1)
	saveTwice := func() {
		for range 2 {
			own++
			check(t, errors.Join(s.SaveSnapshot(snapshotAt(own), writeState(nil)), s.Prune(0, own)))
		}
	}
	var sent bytes.Buffer
	check(t, writeState([]blob.Blob{blob.InMemory(content(9000))})(&sent))
	check(t, s.ReceiveSnapshot(snapshotAt(6), io.MultiReader(&sent, interlude(saveTwice))))
	saveTwice()
	_, err := s.Write(&wire.Batch{Install: new(snapshotAt(6))})
	check(t, errors.Join(err, s.ReadSnapshot(6, checkState(1))))
	own = 6
	saveTwice()
	if left := blobFiles(files); len(left) > 0 {
		t.Fatalf("%q are left", left)
	}
}

func TestWhatOnlyAPrunedSnapshotNamesIsNotDamaged(t *testing.T) {
	s, _, _ := withBlobs(t)
	if err := s.ReadSnapshot(1, func(io.Reader) error { return wal.ErrCorrupt }); !errors.Is(err, wal.ErrCorrupt) {
		t.Errorf("with the snapshot in use, a loss gives %v", err)
	}
	err := s.ReadSnapshot(1, func(io.Reader) error {
		check(t, errors.Join(s.SaveSnapshot(snapshotAt(2), writeState(nil)), s.Prune(0, 2)))
		return wal.ErrCorrupt
	})
	if !errors.Is(err, wal.ErrPruned) {
		t.Errorf("with the snapshot replaced meanwhile, it gives %v", err)
	}
}
