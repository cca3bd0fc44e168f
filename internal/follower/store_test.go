package follower

import (
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/scenario"
)

func TestACheckpointFollowsCatchingUpAndThenKeepsItsInterval(t *testing.T) {
	s := must(openStore(t.TempDir(), scenario.Genesis(), false, parallel.Serial, quiet))
	defer s.close()
	start := s.saved
	for _, step := range []struct {
		name           string
		at             time.Duration
		current, saves bool
	}{
		{"behind", time.Second, false, false},
		{"caught up", 2 * time.Second, true, true},
		{"still current", 3 * time.Second, true, false},
		{"briefly behind", 4 * time.Second, false, false},
		{"current again", 5 * time.Second, true, false},
		{"an interval on", 2 * checkpointInterval, true, true},
	} {
		check(s.saveIfDue(start.Add(step.at), step.current))
		if saves := s.saving != nil; saves != step.saves {
			t.Fatalf("%s: saving is %v", step.name, saves)
		}
		check(s.wait())
	}
}

// crowded is a directory of a process that may open no more files.
type crowded struct{ disk.FS }

func (crowded) Create(string) (disk.File, error) { return nil, syscall.EMFILE }

func TestACheckpointThatLacksAFileEndsNoFollower(t *testing.T) {
	s := must(openStore(t.TempDir(), scenario.Genesis(), false, parallel.Serial, quiet))
	defer s.close()
	dir := s.dir
	s.dir = crowded{dir}
	for s.startSaving(); s.saving != nil; time.Sleep(time.Millisecond) {
		if err := s.saveIfDue(s.saved, false); err != nil {
			t.Fatal(err)
		}
	}
	s.dir = dir
	check(s.saveNow())
}
