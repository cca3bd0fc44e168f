package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

func TestAnArchiveThatIsAwayHoldsUpNoOthersRepair(t *testing.T) {
	knownbug.Open(t, "R6")
	away := t.TempDir()
	damaged := t.TempDir()
	s := storeOfOneSegment(t, disk.Dir(away), disk.Dir(damaged))
	must(0, s.pruner.secure(t.Context(), 0))(t)
	file := must(filepath.Glob(filepath.Join(damaged, "*.blocks")))(t)[0]
	must(0, os.Remove(file))(t)
	unmount(t, away)
	if s.pruner.secure(t.Context(), 0) == nil {
		t.Error("an archive that is away counts as a copy")
	}
	must(os.Stat(file))(t)
}
