package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// slowFile takes a millisecond to sync, and notes its size at each.
type slowFile struct {
	disk.File
	syncedAt []int64
}

func (f *slowFile) Sync() error {
	time.Sleep(time.Millisecond)
	size, err := f.Size()
	f.syncedAt = append(f.syncedAt, size)
	return err
}

func TestAWriterSyncsAsItGoesAndRestsAsItsSpeedSays(t *testing.T) {
	closed := make(chan struct{})
	close(closed)
	for throttle, perSync := range map[disk.Throttle]time.Duration{
		{}:                         time.Millisecond,
		{Speed: disk.HalfSpeed}:    2 * time.Millisecond,
		{Speed: disk.QuarterSpeed}: 4 * time.Millisecond,
		{Speed: disk.QuarterSpeed, Unthrottle: closed}: time.Millisecond,
	} {
		bubble.Test(t, func(t *testing.T) {
			dir := new(disktest.Disk)
			created, err := dir.Create("file")
			check(t, err)
			file := &slowFile{File: created}
			content := bytes.Repeat([]byte("abcdefg"), disk.BytesPerSync/2)
			began := time.Now()
			check(t, disk.Stream(file, 0, throttle, disk.Bytes(slices.Collect(slices.Chunk(content, 300_000))...)))
			if !slices.Equal(file.syncedAt, []int64{disk.BytesPerSync, 2 * disk.BytesPerSync, 3 * disk.BytesPerSync}) {
				t.Errorf("%+v synced at %v", throttle, file.syncedAt)
			}
			if took := time.Since(began); took != 3*perSync {
				t.Errorf("%+v took %v", throttle, took)
			}
			found, err := disk.ReadFile(dir, "file")
			if err != nil || !bytes.Equal(found, content) {
				t.Errorf("%+v wrote something else: %v", throttle, err)
			}
		})
	}
}

func TestAReplacedFileIsOldOrNewWhereverThePowerIsCut(t *testing.T) {
	before := bytes.Repeat([]byte("old"), 3000)
	after := bytes.Repeat([]byte("new"), 4000)
	dir := new(disktest.Disk)
	check(t, disk.Replace(dir, "file", disk.Throttle{}, disk.Bytes(before)))
	random := rand.New(rand.NewPCG(1, 1))
	expect := func(allowed ...[]byte) {
		for range 20 {
			for _, left := range []disk.FS{dir.AfterPowerCut(random), dir.AfterUnorderedPowerCut(50, random)} {
				found, err := disk.ReadFile(left, "file")
				check(t, err)
				if !slices.ContainsFunc(allowed, func(content []byte) bool { return bytes.Equal(content, found) }) {
					t.Fatalf("a power cut left %d bytes", len(found))
				}
			}
		}
	}
	dir.Fault = func() error {
		expect(before, after)
		return nil
	}
	check(t, disk.Replace(dir, "file", disk.Throttle{}, disk.Bytes(after)))
	expect(after)
}

func TestAPowerCutLosesWhatWasNotSyncedInASubdirectory(t *testing.T) {
	root := new(disktest.Disk)
	dir, err := root.Sub("sub")
	check(t, err)
	file, err := dir.Create("named")
	check(t, errors.Join(err, dir.Sync()))
	_, err = file.WriteAt([]byte("lost"), 0)
	check(t, errors.Join(err, file.StartWriteback(4)))
	_, err = dir.Create("nameless")
	check(t, err)

	left, err := root.Synced().Sub("sub")
	check(t, err)
	names, err := left.List()
	check(t, err)
	content, err := disk.ReadFile(left, "named")
	check(t, err)
	if !slices.Equal(names, []string{"named"}) || len(content) > 0 {
		t.Fatalf("%v survive, with %q", names, content)
	}
}

func TestAFailedReplacementLeavesTheOldFileAlone(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	check(t, disk.Replace(dir, "file", disk.Throttle{}, disk.Bytes([]byte("old"))))
	err := disk.Replace(dir, "file", disk.Throttle{}, func(io.Writer) error { return io.ErrShortWrite })
	names, _ := dir.List()
	content, _ := disk.ReadFile(dir, "file")
	if !errors.Is(err, io.ErrShortWrite) || len(names) != 1 || string(content) != "old" {
		t.Fatalf("after %v there are %v, with %q", err, names, content)
	}
}

func TestADirectoryHasOneUserAndOneFormat(t *testing.T) {
	dir := t.TempDir()
	lock, err := disk.Lock(dir, "follower", disk.Formats{Oldest: 1, Newest: 1}, protocol.Hash{})
	check(t, err)
	if _, err := disk.Lock(dir, "follower", disk.Formats{Oldest: 1, Newest: 1}, protocol.Hash{}); !errors.Is(err, protocol.DirectoryInUse) {
		t.Errorf("a second user gets %v", err)
	}
	check(t, lock.Close())
	if _, err := disk.Lock(dir, "follower", disk.Formats{Oldest: 2, Newest: 3}, protocol.Hash{}); !errors.Is(err, protocol.WrongGenesis) {
		t.Errorf("a newer format gets %v", err)
	}
}

func TestAnOlderProgramOpensADirectoryUntilItsFormatIsRaised(t *testing.T) {
	dir := t.TempDir()
	older := disk.Formats{Oldest: 1, Newest: 1}
	newer := disk.Formats{Oldest: 1, Newest: 2}
	for _, step := range []struct {
		program       disk.Formats
		finds, raises int
	}{{newer, 1, 1}, {older, 1, 1}, {newer, 1, 2}, {newer, 2, 1}, {newer, 2, 2}} {
		lock, err := disk.Lock(dir, "follower", step.program, protocol.Hash{})
		check(t, err)
		if lock.Format() != step.finds {
			t.Fatalf("at %+v the format is %d", step, lock.Format())
		}
		check(t, errors.Join(lock.Raise(step.raises), lock.Close()))
	}
	if _, err := disk.Lock(dir, "follower", older, protocol.Hash{}); !errors.Is(err, protocol.WrongGenesis) {
		t.Errorf("the older program gets %v", err)
	}
}
