package follower

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
)

const (
	checkpointFile = "state"
	// checkpointInterval bounds the work that a crash loses.
	checkpointInterval = 30 * time.Second
	// What is pruned stays on the disk until a checkpoint, and a replay can prune a day's blocks in one interval.
	// So one is also due once that is an eighth of what is kept, and worth some syncs (journal/decisions/300).
	keptPerPruned = 8
	leastPruned   = 1 << 20
)

// store keeps a Core in a directory.
type store struct {
	core    *Core
	history *history.History
	dir     disk.FS
	log     *slog.Logger

	savedCurrent bool  // a save has begun while the Core was current
	savedPruned  int64 // the bytes of the log that had been pruned when the last one began

	saved      time.Time
	unthrottle chan struct{} // closed to make the save in progress finish at full speed
	saving     chan error    // the outcome of the save in progress; nil if there is none
}

func newStore(dir string, log *slog.Logger) *store {
	return &store{dir: disk.Dir(dir), log: log, saved: time.Now()}
}

// openStore loads a directory, or fails with history.ErrDamaged. To rebuild is to
// start from the genesis, and keep only the sound part of the history's log.
func openStore(dir string, genesis *account.Genesis, rebuild bool, run parallel.Runner, log *slog.Logger) (*store, error) {
	s := newStore(dir, log)
	if rebuild {
		if err := errors.Join(s.dir.RemoveAll(checkpointFile), s.dir.Sync(), s.dir.RemoveAll(imageDir)); err != nil {
			return nil, fmt.Errorf("removing the checkpoint, to rebuild: %w", err)
		}
	}
	from, err := loadCheckpoint(s.dir, checkpointFile, genesis, readCheckpointIn)
	if err != nil {
		return nil, err
	}
	var snapshot *history.Snapshot
	if from != nil {
		snapshot = from.History
	}
	s.history, err = history.Open(s.dir, snapshot)
	if err != nil {
		return nil, fmt.Errorf("opening the history in %s: %w", dir, err)
	}
	s.core, err = NewCore(genesis, from, s.history, run)
	if err != nil {
		return nil, errors.Join(err, s.history.Close())
	}
	s.saved = time.Now() // a large state takes an interval to load, and another checkpoint would only slow its catching up
	return s, nil
}

// loadCheckpoint returns nil if there is no such file.
func loadCheckpoint(dir disk.FS, name string, genesis *account.Genesis, read func(disk.FS, io.ReaderAt, int64, *account.Genesis) (*Checkpoint, error)) (*Checkpoint, error) {
	file, err := dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("opening the checkpoint: %w", err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, fmt.Errorf("opening the checkpoint: %w", err)
	}
	return read(dir, file, size, genesis)
}

// saveIfDue starts a save in the background, and reports the failure of an earlier one.
// One is due as soon as the Core is first current: catching up keeps the cores busy, so
// an interval of it would take a restart as long again.
func (s *store) saveIfDue(now time.Time, current bool) error {
	select {
	case err := <-s.saving:
		s.saving = nil
		s.saved = now
		if disk.LacksFiles(err) {
			s.log.Warn("a checkpoint is put off", "error", err)
			return nil
		}
		return err
	default:
	}
	if s.saving == nil && (now.Sub(s.saved) >= checkpointInterval || current && !s.savedCurrent || s.holdsMuchPruned()) {
		s.savedCurrent = s.savedCurrent || current
		s.startSaving()
	}
	return nil
}

func (s *store) holdsMuchPruned() bool {
	pruned, kept := s.history.LogBytes()
	return pruned-s.savedPruned >= max(kept/keptPerPruned, leastPruned)
}

func (s *store) startSaving() {
	s.savedPruned, _ = s.history.LogBytes()
	checkpoint := s.core.nextCheckpoint()
	unthrottle := make(chan struct{})
	done := make(chan error, 1)
	s.saving = done
	s.unthrottle = unthrottle
	go func() { done <- s.save(checkpoint, unthrottle) }()
}

// saveNow saves, and waits for that.
func (s *store) saveNow() error {
	if err := s.wait(); err != nil {
		return err
	}
	s.startSaving()
	if err := s.wait(); err != nil {
		return err
	}
	s.saved = time.Now()
	return nil
}

// save syncs the history first, so that no checkpoint is ever ahead of it.
func (s *store) save(checkpoint *Checkpoint, unthrottle <-chan struct{}) error {
	if err := s.history.Sync(); err != nil {
		return fmt.Errorf("saving a checkpoint: %w", err)
	}
	s.log.Debug("saving a checkpoint", "height", checkpoint.finalHeader.Height)
	throttle := disk.Throttle{Speed: disk.QuarterSpeed, Unthrottle: unthrottle}
	if err := checkpoint.saveIn(s.dir, throttle); err != nil {
		return err
	}
	return s.history.Drop(checkpoint.History)
}

func (s *store) wait() (err error) {
	if s.saving != nil {
		close(s.unthrottle)
		err = <-s.saving
		s.saving = nil
	}
	return err
}

func (s *store) close() error {
	s.core.Close()
	return errors.Join(s.wait(), s.history.Close())
}
