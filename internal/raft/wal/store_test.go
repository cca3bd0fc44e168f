package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const segmentBytes = 4 << 10

var membership = wire.Membership{BootstrapID: 1, Index: 1, Members: []wire.Member{{ID: 1, Address: "a"}}}

func open(fs disk.FS) (*wal.Store, wire.Recovered, error) {
	return wal.Open(fs, "group", 1, segmentBytes)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// command makes an entry whose data follows from its position.
func command(at wire.Position) wire.Entry {
	data := bytes.Repeat(fmt.Append(nil, at), int(at.Index%7*30+1))
	return wire.Entry{Position: at, Kind: wire.EntryCommand, Size: len(data), Data: data}
}

var state = bytes.Repeat([]byte("state"), 500)

func writeState(blobs []blob.Blob) func(io.Writer) error {
	return func(w io.Writer) error {
		err := blob.Attach(w, blobs)
		if err == nil {
			_, err = w.Write(state)
		}
		return err
	}
}

// content makes a blob's data, which follows from its size.
func content(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func checkBlobs(blobs []blob.Blob) error {
	for i, b := range blobs {
		data, err := blob.All(b)
		if err != nil {
			return err
		}
		if !bytes.Equal(data, content(b.Size())) {
			return fmt.Errorf("blob %d is wrong", i)
		}
	}
	return nil
}

// checkState reads what writeState wrote, which had so many blobs.
func checkState(count int) func(io.Reader) error {
	return func(r io.Reader) error {
		blobs, r, err := blob.Detach(r)
		if err != nil {
			return err
		}
		rest, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		if len(blobs) != count || !bytes.Equal(rest, state) {
			return fmt.Errorf("the snapshot has %d blobs of %d, and %d bytes", len(blobs), count, len(rest))
		}
		return checkBlobs(blobs)
	}
}

// history does at random what a replica does, and knows what the disk must hold.
type history struct {
	random   *rand.Rand
	store    *wal.Store
	log      []wire.Entry // from index 1, as if nothing were ever pruned
	snapshot uint64
	term     uint64
	promised []wire.Entry // the part of log that a crash now must not lose

	blobs []blob.Blob    // that the machine holds
	named map[uint64]int // how many of them each snapshot has
}

// keep gives the machine a new blob, in place of an old one if it has many.
func (h *history) keep(keeper blob.Keeper) {
	h.blobs = append(h.blobs[max(0, len(h.blobs)-2):], keeper(content(h.random.IntN(5000))))
}

func (h *history) takeSnapshot() func(io.Writer) error {
	if h.named == nil {
		h.named = map[uint64]int{}
	}
	h.named[h.snapshot] = len(h.blobs)
	return writeState(h.blobs)
}

func (h *history) step() error {
	last := uint64(len(h.log))
	batch := wire.Batch{}
	switch choice := h.random.IntN(12); {
	case choice == 0:
		if h.random.IntN(2) == 0 {
			h.store.ReuseSegments(h.random.Uint64())
		}
		return h.store.PrepareSpare()
	case choice == 1 && last > h.snapshot:
		h.snapshot += 1 + h.random.Uint64N(last-h.snapshot)
		at := h.log[h.snapshot-1]
		write := func(w io.Writer) error {
			if h.snapshot%2 == 0 {
				bulk, err := w.(blob.Namer).WriteBlob(content(h.random.IntN(5000)))
				if err != nil {
					return err
				}
				h.blobs = append(h.blobs, bulk)
			}
			taken := h.takeSnapshot()
			h.keep(h.store.Keep) // the machine moves on meanwhile
			return taken(w)
		}
		if err := h.store.SaveSnapshot(wire.Snapshot{Position: at.Position, Membership: membership}, write); err != nil {
			return err
		}
		return errors.Join(h.store.Prune(at.Place.Segment, h.snapshot), checkBlobs(h.blobs))
	case choice == 2:
		h.term++
		h.grow(5)
		h.snapshot = uint64(len(h.log))
		batch.Install = &wire.Snapshot{Position: h.log[h.snapshot-1].Position, Membership: membership}
		h.blobs = nil
		for range h.random.IntN(3) {
			h.keep(blob.InMemory)
		}
		var sent bytes.Buffer
		if err := errors.Join(h.takeSnapshot()(&sent), h.store.ReceiveSnapshot(*batch.Install, &sent)); err != nil {
			return err
		}
	case choice == 4:
		h.keep(h.store.Keep)
	case choice == 5:
		h.keep(h.store.Keep)
		if err := h.store.WriteBlobs(); err != nil {
			return err
		}
	case choice == 3: // a new leader overwrites the end
		h.term++
		h.log = slices.Clone(h.log[:h.snapshot+h.random.Uint64N(last-h.snapshot+1)])
		h.promised = h.log
	}
	batch.Entries = h.grow(1 + h.random.IntN(4))
	batch.State = wire.HardState{Term: h.term, Commit: h.snapshot}
	if _, err := h.store.Write(&batch); err != nil {
		return err
	}
	h.promised = h.log
	return nil
}

func (h *history) grow(count int) []wire.Entry {
	for range count {
		h.log = append(h.log, command(wire.Position{Term: h.term, Index: uint64(len(h.log)) + 1}))
	}
	return h.log[len(h.log)-count:]
}

func (h *history) verify(disk disk.FS) error {
	reopened, found, err := open(disk)
	if err != nil {
		return err
	}
	if found.Snapshot.Index > 0 {
		if err := reopened.VerifySnapshot(found.Snapshot.Index); err != nil {
			return err
		}
		if err := reopened.ReadSnapshot(found.Snapshot.Index, checkState(h.named[found.Snapshot.Index])); err != nil {
			return err
		}
	}
	last := found.Base.Index + uint64(len(found.Entries))
	if last < uint64(len(h.promised)) || found.Base.Index > found.Snapshot.Index || found.State.Commit > last {
		return fmt.Errorf("found %d to %d with snapshot %d, and %d were promised", found.Base.Index, last, found.Snapshot.Index, len(h.promised))
	}
	for i, entry := range found.Entries {
		if err := reopened.Load(&entry); err != nil {
			return err
		}
		if entry.Index != found.Base.Index+uint64(i)+1 || !bytes.Equal(entry.Data, command(entry.Position).Data) ||
			entry.Index <= uint64(len(h.promised)) && entry.Position != h.promised[entry.Index-1].Position {
			return fmt.Errorf("entry %v is wrong", entry.Position)
		}
	}
	return nil
}

// powerCuts checks what a power cut would leave before every single operation on the disk.
func powerCuts(seed uint64, wrap func(disk.FS) disk.FS) (failure error) {
	h := &history{random: rand.New(rand.NewPCG(seed, 0)), term: 1}
	disk := &disktest.Disk{}
	disk.Fault = func() error {
		after := disk.AfterPowerCut(h.random)
		// And again, at one of the steps of the recovery itself.
		again := after
		countdown := h.random.IntN(12)
		after.Fault = func() error {
			countdown--
			if countdown == 0 {
				again = after.AfterPowerCut(h.random)
			}
			return nil
		}
		if err := h.verify(after); err != nil {
			return err
		}
		return h.verify(again)
	}
	h.store, _, failure = open(wrap(disk))
	for i := 0; i < 60 && failure == nil; i++ {
		failure = h.step()
	}
	return failure
}

func TestPowerCutAtEveryStepLosesNothingWritten(t *testing.T) {
	for seed := range uint64(8) {
		if err := powerCuts(seed, func(fs disk.FS) disk.FS { return fs }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

type neverSyncsDirectory struct{ disk.FS }

func (neverSyncsDirectory) Sync() error { return nil }

type neverSyncsFiles struct{ disk.FS }
type neverSynced struct{ disk.File }

func (neverSynced) Sync() error { return nil }

func (fs neverSyncsFiles) Create(name string) (disk.File, error) {
	file, err := fs.FS.Create(name)
	return neverSynced{file}, err
}

func TestPowerCutsCatchAMissingSync(t *testing.T) {
	if powerCuts(0, func(fs disk.FS) disk.FS { return neverSyncsDirectory{fs} }) == nil {
		t.Error("no harm came of never syncing the directory")
	}
	if powerCuts(0, func(fs disk.FS) disk.FS { return neverSyncsFiles{fs} }) == nil {
		t.Error("no harm came of never syncing a file")
	}
}

func TestFullDiskFailsTheWriteAndLosesNothing(t *testing.T) {
	for budget := range 300 {
		h := &history{random: rand.New(rand.NewPCG(1, 0)), term: 1}
		disk := &disktest.Disk{Fault: func() error {
			budget--
			if budget < 0 {
				return syscall.ENOSPC
			}
			return nil
		}}
		var err error
		for h.store, _, err = open(disk); err == nil; {
			err = h.step()
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("got %v, want the disk's error", err)
		}
		disk.Fault = nil
		check(t, h.verify(disk))
	}
}

// onDisk writes forty batches of one entry to a real directory, and returns the entries.
func onDisk(t testing.TB) (dir string, fs disk.FS, entries []wire.Entry) {
	dir = t.TempDir()
	fs, err := disk.OpenDir(dir)
	check(t, err)
	s, _, err := open(fs)
	check(t, err)
	for index := range uint64(40) {
		batch := wire.Batch{Entries: []wire.Entry{command(wire.Position{Term: 1, Index: index + 1})}}
		_, err := s.Write(&batch)
		check(t, err)
		entries = append(entries, batch.Entries...)
	}
	check(t, s.Close())
	return dir, fs, entries
}

func segmentPath(dir string, at wire.Place) string {
	return filepath.Join(dir, fmt.Sprintf("raft-log-%020d", at.Segment))
}

func flip(t *testing.T, dir string, at wire.Place, offset int64) {
	content, err := os.ReadFile(segmentPath(dir, at))
	check(t, err)
	content[at.Offset+offset] ^= 0x10
	check(t, os.WriteFile(segmentPath(dir, at), content, 0o600))
}

func TestTornTailIsCutOff(t *testing.T) {
	for _, cut := range []int64{0, 5, 30, 100} {
		dir, fs, entries := onDisk(t)
		last := entries[39].Place
		check(t, os.Truncate(segmentPath(dir, last), last.Offset+cut))
		for range 2 { // the repair must itself be readable
			s, found, err := open(fs)
			check(t, err)
			check(t, s.Close())
			if len(found.Entries) != 39 {
				t.Fatalf("cut at %d: %d entries are left, want 39", cut, len(found.Entries))
			}
		}
	}
}

func TestOtherDamageIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(dir string, entries []wire.Entry){
		"header in the last segment": func(dir string, e []wire.Entry) { flip(t, dir, e[38].Place, 4) },
		"body in the last segment":   func(dir string, e []wire.Entry) { flip(t, dir, e[38].Place, 60) },
		"body in an earlier segment": func(dir string, e []wire.Entry) { flip(t, dir, e[3].Place, 60) },
		"opening record":             func(dir string, e []wire.Entry) { flip(t, dir, wire.Place{Segment: e[39].Place.Segment}, 1) },
		"earlier segment cut short":  func(dir string, e []wire.Entry) { os.Truncate(segmentPath(dir, e[3].Place), e[3].Place.Offset) },
		"first segment missing":      func(dir string, e []wire.Entry) { os.Remove(segmentPath(dir, e[0].Place)) },
		"middle segment missing":     func(dir string, e []wire.Entry) { os.Remove(segmentPath(dir, wire.Place{Segment: 2})) },
		"identity missing":           func(dir string, e []wire.Entry) { os.Remove(filepath.Join(dir, "raft-identity")) },
	} {
		dir, fs, entries := onDisk(t)
		damage(dir, entries)
		if _, _, err := open(fs); !errors.Is(err, wal.ErrCorrupt) {
			t.Errorf("%s: got %v, want ErrCorrupt", name, err)
		}
	}
}

func TestLoadTellsDamageFromPruning(t *testing.T) {
	dir, fs, _ := onDisk(t)
	s, found, err := open(fs)
	check(t, err)
	defer s.Close()
	entry := found.Entries[3]
	flip(t, dir, entry.Place, 60)
	if err := s.Load(&entry); !errors.Is(err, wal.ErrCorrupt) {
		t.Errorf("got %v, want ErrCorrupt", err)
	}
	check(t, s.Prune(entry.Place.Segment+1, 0))
	if err := s.Load(&entry); !errors.Is(err, wal.ErrPruned) {
		t.Errorf("got %v, want ErrPruned", err)
	}
}

func TestSnapshotPrunedUnderItsReaderIsNotCorruption(t *testing.T) {
	s, _, err := open(&disktest.Disk{})
	check(t, err)
	check(t, s.SaveSnapshot(wire.Snapshot{Position: wire.Position{Term: 1, Index: 1}, Membership: membership}, func(w io.Writer) error {
		_, err := w.Write(make([]byte, 20<<20))
		return err
	}))
	err = s.ReadSnapshot(1, func(state io.Reader) error {
		check(t, s.Prune(0, 2))
		_, err := io.Copy(io.Discard, state)
		return err
	})
	if !errors.Is(err, wal.ErrPruned) {
		t.Fatalf("got %v, want ErrPruned", err)
	}
}

// FuzzOpen overwrites part of any one file. The store must refuse the directory, or return only true entries.
func FuzzOpen(f *testing.F) {
	h := &history{random: rand.New(rand.NewPCG(3, 0)), term: 1}
	original := &disktest.Disk{}
	h.store, _, _ = open(original)
	for range 30 {
		check(f, h.step())
	}
	h.promised = nil
	for which := range uint8(6) {
		f.Add(which, uint16(which)*9, []byte{0xff, 0, 0, 0}, which%2 == 0)
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, garbage []byte, cut bool) {
		disk := original.AfterPowerCut(rand.New(rand.NewPCG(0, 0)))
		names, _ := disk.List()
		file, _ := disk.Open(names[int(which)%len(names)])
		size, _ := file.Size()
		at := int64(offset) % (size + 1)
		file.WriteAt(garbage, at)
		if cut {
			file.Truncate(at + int64(len(garbage)))
		}
		if err := h.verify(disk); err != nil && !errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, wal.ErrForeign) {
			t.Fatal(err)
		}
	})
}

func TestADirectoryOfTheFirstFormatIsRefused(t *testing.T) {
	files := &disktest.Disk{}
	identity, err := files.Create("raft-identity")
	if err != nil {
		t.Fatal(err)
	}
	if err := wire.WriteFrame(io.NewOffsetWriter(identity, 0), []byte(`member 1 of "group", format 1`), nil); err != nil {
		t.Fatal(err)
	}
	_, _, err = wal.Open(files, "group", 1, 4<<10)
	if !errors.Is(err, wal.ErrForeign) || !errors.Is(err, wire.ErrVersion) {
		t.Fatalf("got %v", err)
	}
}

// Whenever the power fails, a disk with part of its log says so. After the last part it no longer does.
func TestPartOfALogIsNeverFoundWithoutItsMark(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	files := &disktest.Disk{}
	store, _, err := open(files)
	check(t, err)
	const whole = 3
	files.Fault = func() error {
		_, found, err := open(files.AfterPowerCut(random))
		check(t, err)
		if held := len(found.Entries); held > 0 && held < whole && !found.Refilling {
			t.Fatalf("%d entries of %d pass for a whole log", held, whole)
		}
		return nil
	}
	for index := uint64(1); index <= whole; index++ {
		entry := command(wire.Position{Term: 1, Index: index})
		_, err := store.Write(&wire.Batch{Entries: []wire.Entry{entry}, Refilling: index < whole})
		check(t, err)
	}
	_, found, err := open(files.Synced())
	check(t, err)
	if found.Refilling {
		t.Fatal("the whole log is still marked")
	}
}
