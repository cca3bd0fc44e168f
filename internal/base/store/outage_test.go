package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

func TestAnArchiveThatIsAwayHoldsUpNoOthersRepair(t *testing.T) {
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

// hanging is a directory whose files cannot be opened while it is hung, as on a hard mount that has lost its server.
type hanging struct {
	disk.SharedDir
	hung *sync.RWMutex
}

func (h hanging) Open(name string) (disk.File, error) {
	h.hung.RLock()
	defer h.hung.RUnlock()
	return h.SharedDir.Open(name)
}

func TestAHungArchiveHoldsUpNoReadAndNoRepair(t *testing.T) {
	var hung sync.RWMutex
	damaged := t.TempDir()
	s := storeOfOneSegment(t, hanging{SharedDir: disk.SharedDir{Dir: disk.Dir(t.TempDir())}, hung: &hung}, disk.Dir(t.TempDir()), disk.Dir(damaged))
	must(0, errors.Join(s.pruner.secure(t.Context(), 0), s.local.Prune(0)))(t)
	file := must(filepath.Glob(filepath.Join(damaged, "*.blocks")))(t)[0]
	must(0, os.Remove(file))(t)
	hung.Lock()
	defer hung.Unlock()

	done := make(chan error, 1)
	go func() { done <- errors.Join(s.History.Thaw(t.Context(), 7), s.pruner.curators[2].mend(t.Context(), 0)) }()
	select {
	case err := <-done:
		must(0, err)(t)
		must(os.Stat(file))(t)
	case <-time.After(25 * time.Second): // which is before the hung call is given up
		t.Fatal("they wait for the hung archive")
	}
}

func TestOnlyTheArchiveThatFailsIsNamed(t *testing.T) {
	away := t.TempDir()
	s := storeOfOneSegment(t, disk.Dir(away), disk.Dir(t.TempDir()))
	must(0, s.pruner.secure(t.Context(), 0))(t)
	failing := func() (flags [2]float64) {
		_ = s.pruner.secure(t.Context(), 0) // the metrics say
		for i, c := range s.pruner.curators {
			var metric dto.Metric
			must(0, c.unwritten.Write(&metric))(t)
			flags[i] = metric.GetGauge().GetValue()
		}
		return flags
	}
	mount := unmount(t, away)
	during := failing()
	mount()
	if after := failing(); during != [2]float64{1, 0} || after != [2]float64{} {
		t.Errorf("they are %v while the first is away, and then %v", during, after)
	}
}
