package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// unmount leaves an empty folder in a directory's place.
func unmount(t *testing.T, path string) (mount func()) {
	volume := filepath.Join(t.TempDir(), "volume")
	must(0, errors.Join(os.Rename(path, volume), os.Mkdir(path, 0o700)))(t)
	return func() { must(0, errors.Join(os.Remove(path), os.Rename(volume, path)))(t) }
}

func TestTheFolderOfAVolumeThatIsNotMountedIsNoCopy(t *testing.T) {
	near := t.TempDir()
	far := t.TempDir()
	s := storeOfOneSegment(t, disk.Dir(near), disk.Dir(far))
	expectOnlyTheVolumeCounts := func(when string) {
		t.Helper()
		mount := unmount(t, far)
		if err := s.pruner.secure(t.Context(), 0); err == nil || !strings.Contains(err.Error(), far) || len(must(os.ReadDir(far))(t)) > 0 {
			t.Fatalf("%s, the bare folder is written to, or gives %v", when, err)
		}
		mount()
		must(0, s.pruner.secure(t.Context(), 0))(t)
	}
	must(0, s.pruner.secure(t.Context(), 0))(t)
	expectOnlyTheVolumeCounts("after a first use")

	s = storeOfOneSegment(t, disk.Dir(near), disk.Dir(far))
	expectOnlyTheVolumeCounts("at a node that was emptied")

	must(0, s.local.Prune(0))(t)
	for _, path := range []string{near, far} {
		for _, mark := range must(filepath.Glob(filepath.Join(path, ".*")))(t) {
			must(0, os.Remove(mark))(t)
		}
	}
	expectOnlyTheVolumeCounts("with archives of a release that left no marks")
}

func TestAnEmptyDirectoryIsFilledOnceItIsCalledNew(t *testing.T) {
	far := t.TempDir()
	s := storeOfOneSegment(t, disk.Dir(t.TempDir()), disk.Dir(far))
	must(0, s.pruner.secure(t.Context(), 0))(t)
	unmount(t, far)
	must(0, os.WriteFile(filepath.Join(far, "new-archive"), nil, 0o600))(t)
	must(0, s.pruner.secure(t.Context(), 0))(t)
	if len(must(filepath.Glob(filepath.Join(far, "*.blocks")))(t)) != 1 {
		t.Error("it has no copy")
	}
}

func TestAFolderOfTheSystemsDiskIsNoArchive(t *testing.T) {
	r := Retention{Dir: "/dev", Archives: []cold.Archive{cold.NewDirectory(t.Context(), disk.Dir("/etc"), "")}} // which are only looked at
	if err := checkIndependent(r.Dir, directoriesAmong(r.Archives), false); err == nil || !strings.Contains(err.Error(), "same file system") {
		t.Errorf("it gives %v", err)
	}
}

func TestTheOnlyDirectoryIsMissedBeforeAnythingHasMoved(t *testing.T) {
	only := t.TempDir() // as beside a bucket
	s := storeOfOneSegment(t, disk.Dir(only))
	must(0, s.pruner.checkMounted(s.pruner.Archives...))(t)
	unmount(t, only)
	if s.pruner.secure(t.Context(), 0) == nil {
		t.Error("the bare folder counts as a copy")
	}
}

func TestANewNodeMissesAVolumeThatItsPeersHaveUsed(t *testing.T) {
	for _, sign := range []string{".used-by-a-peer", "old.blocks"} {
		near := t.TempDir()
		far := t.TempDir()
		must(0, errors.Join(os.WriteFile(filepath.Join(near, sign), nil, 0o600), os.WriteFile(filepath.Join(far, sign), nil, 0o600)))(t)
		mount := unmount(t, far)
		s := storeOfOneSegment(t, disk.Dir(near), disk.Dir(far))
		if s.pruner.secure(t.Context(), 0) == nil || len(must(os.ReadDir(far))(t)) > 0 {
			t.Fatalf("beside %s, the bare folder is used", sign)
		}
		mount()
		must(0, s.pruner.secure(t.Context(), 0))(t)
	}
}

func TestAProductionNodeTakesAnEmptyDirectoryOnlyIfItIsCalledNew(t *testing.T) {
	only, err := os.MkdirTemp("/dev/shm", "archive")
	if err != nil {
		t.Skip("there is no second file system: ", err)
	}
	defer os.RemoveAll(only)
	s := storeOfOneSegment(t, disk.Dir(only))
	s.genesis.Params.Development = false
	if err := checkIndependent(s.pruner.Dir, directoriesAmong(s.pruner.Archives), false); err != nil {
		t.Skip(err)
	}
	if err := s.pruner.secure(t.Context(), 0); err == nil || !strings.Contains(err.Error(), cold.Invitation) {
		t.Fatalf("it gives %v", err)
	}
	must(0, os.WriteFile(filepath.Join(only, cold.Invitation), nil, 0o600))(t)
	must(0, s.pruner.secure(t.Context(), 0))(t)
}

func TestTheScrubMayBeginBeforeTheSnapshotIsRead(t *testing.T) {
	s := storeOfOneSegment(t, disk.Dir(t.TempDir()))
	s.genesis.Params.BlockTime = time.Microsecond
	s.History.Follow(protocol.Header{}, protocol.Header{}, nil)
	must(0, s.local.Prune(0))(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	must(0, s.pruner.curators[0].scrub(ctx))(t)
	_, err := s.History.fixedBlocks().Block(5)
	expectCode(t, "a block that the node has yet to reach", err, protocol.Unavailable)
}
