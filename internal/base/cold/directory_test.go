package cold

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
)

// stuck opens no file until back is closed.
type stuck struct {
	disk.FS
	back chan struct{}
}

func (s stuck) Open(name string) (disk.File, error) {
	<-s.back
	return s.FS.Open(name)
}

func TestAHungDirectoryCostsOneWaitAndNoShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := stuck{FS: new(disktest.Disk), back: make(chan struct{})}
		expectFailure := func(s *Segment, after time.Duration) {
			t.Helper()
			began := time.Now()
			if _, err := s.Block(&s.Last); err == nil || MayLack(err) || time.Since(began) != after {
				t.Errorf("it gives %v after %v", err, time.Since(began))
			}
		}
		s := secondSegment(NewDirectory(t.Context(), files, "1"))
		if err := s.Write(blockAt); err != nil {
			t.Fatal(err)
		}
		expectFailure(s, stallLimit)
		expectFailure(s, 0)

		stopping, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		expectFailure(secondSegment(NewDirectory(stopping, files, "2")), time.Second)

		close(files.back)
		synctest.Wait()
		if err := s.Check(headerAt); err != nil {
			t.Errorf("once it is back: %v", err)
		}
	})
}

// The superuser may open anything, so this looks at what is asked for.
func TestACopyIsForAllToReadAndIsOpenedForReadingAlone(t *testing.T) {
	files := disk.SharedDir{Dir: disk.Dir(t.TempDir())}
	s := secondSegment(NewDirectory(t.Context(), files, "1"))
	err := errors.Join(s.Write(blockAt), s.Check(headerAt))
	info, statErr := os.Stat(filepath.Join(files.String(), s.name()))
	file, openErr := files.Open(s.name())
	if err := errors.Join(err, statErr, openErr); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte{1}, 0); err == nil || info.Mode().Perm() != 0o644 {
		t.Errorf("its mode is %v, and a write gives %v", info.Mode(), err)
	}
}
