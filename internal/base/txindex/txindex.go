// Package txindex is what a base node remembers of its fixed blocks for the sake of
// its callers: where each request is, who paid each burn, and which burns are unpaid.
//
// No rule depends on it, and all of it can be made again from the archive and the
// burn log. So it has no write-ahead log: a crash takes it back to its last flush,
// and its Reach says how far that was. Damage is repaired by starting again.
//
// journal/decisions/059 has the measurements behind the choice of Pebble and its settings.
package txindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// DefaultCacheBytes holds the filters of the upper levels, and two memtables, which Pebble
	// counts in its cache. Beside it an index takes some 2 KB of memory for each file.
	DefaultCacheBytes = 128 << 20

	maxOpenFiles = 1000
	maxFileBytes = 64 << 20
)

var (
	// ErrDamaged means that the index must be Reset before it answers again.
	ErrDamaged = errors.New("the index is damaged")
	// ErrClosed means that the index was used after Close, or after a Reset that failed.
	ErrClosed = errors.New("the index is closed")
)

// Reach is how far an index goes.
type Reach struct {
	Height protocol.Height    // it has the requests and payouts of every block up to this one
	Burns  protocol.BurnIndex // it lists the unpaid ones among so many burns

	// paidBelow is above every burn that has a payout. It exceeds Burns only while
	// the burn log is being fetched, and then a new burn may be paid already.
	paidBelow protocol.BurnIndex
}

// Index is safe for any number of readers and one writer, who also calls Reset.
type Index struct {
	fs  vfs.FS
	dir string
	log *slog.Logger

	cacheBytes int64

	damaged atomic.Bool
	full    atomic.Pointer[error] // set once a flush or a compaction has found the disk full
	reach   atomic.Pointer[Reach] // ahead of db only by blocks that changed nothing

	committing sync.Mutex // held to move reach, or to record it
	recorded   Reach      // as db has it

	mutex sync.RWMutex // held for reading to use db, and for writing to replace it
	db    *pebble.DB
}

// Open opens the index in dir. If there is none, or it is damaged, it starts an empty one.
func Open(fs vfs.FS, dir string, cacheBytes int64, log *slog.Logger) (*Index, error) {
	x := &Index{fs: fs, dir: dir, log: log, cacheBytes: cacheBytes}
	err := x.open()
	if isFull(err) { // the index is sound, and making it again could take hours
		return nil, explainFull(err)
	}
	if err != nil && !isDamage(err) {
		return nil, err
	}
	if err != nil {
		log.Warn("the index cannot be opened, and will be made again", "error", err)
		err = x.Reset()
	}
	return x, err
}

func (x *Index) open() error {
	db, err := pebble.Open(x.dir, x.options())
	if err != nil {
		return fmt.Errorf("opening the index: %w", err)
	}
	reach, err := readReach(db)
	if err != nil {
		return errors.Join(err, db.Close())
	}
	x.db = db
	x.recorded = reach
	x.reach.Store(&reach)
	return nil
}

func (x *Index) options() *pebble.Options {
	options := &pebble.Options{
		FS:                 x.fs,
		Comparer:           comparer,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{x.log},
		DisableWAL:         true,
		CacheSize:          x.cacheBytes,
		MemTableSize:       uint64(x.cacheBytes / 4),
		MaxOpenFiles:       min(maxOpenFiles, listener.CacheFiles()), // Pebble takes 74 at least
		BytesPerSync:       disk.BytesPerSync,                        // so that a log on the same disk finds little ahead of it

		// Keys are hashes, so every flush overlaps all that is below it. Letting more
		// gather before a compaction rewrites the rest less often.
		L0CompactionThreshold:      16,
		L0StopWritesThreshold:      40,
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },

		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = x.fail(info.Details) },
			BackgroundError: x.noteFailure,
		},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Or anyone's lookups of random IDs would cause compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, maxFileBytes)
	}
	// Filters spare a lookup the many small files at the top. A lower level's would not fit in the cache.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[1].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[2].FilterPolicy = pebble.NoFilterPolicy
	options.Experimental.EnableColumnarBlocks = func() bool { return false } // rows are quicker to compact
	return options
}

// Reach returns how far the index goes. A read that starts later sees at least that much.
func (x *Index) Reach() Reach { return *x.reach.Load() }

// Damaged reports whether a read, a write or a compaction has met damage since the last Reset.
func (x *Index) Damaged() bool { return x.damaged.Load() }

// isDamage is false for what the system has refused, which may pass. Pebble does not
// mark all that it cannot make sense of as corruption, so anything else is taken for that.
func isDamage(err error) bool {
	_, refused := errors.AsType[syscall.Errno](err)
	return !refused || disk.IsDamage(err)
}

// fail has the index made again, if an error is damage.
func (x *Index) fail(cause error) error {
	if !isDamage(cause) {
		return cause
	}
	if !x.damaged.Swap(true) {
		x.log.Warn("the index is damaged, and will be made again", "error", cause)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}

// noteFailure hears of a flush or a compaction that failed, which Pebble then tries again.
func (x *Index) noteFailure(cause error) {
	if !isFull(cause) {
		x.log.Warn("the index cannot write a file, and will try again", "error", cause)
		return
	}
	x.full.CompareAndSwap(nil, new(explainFull(cause)))
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func explainFull(cause error) error {
	return fmt.Errorf("writing the index: %w (the disk is full: free some space and start the node again)", cause)
}

// write is use for the writer. On a full disk it fails, where Pebble would make it wait for ever.
func (x *Index) write(work func(*pebble.DB) error) error {
	if err := x.full.Load(); err != nil {
		return *err
	}
	return x.use(work)
}

// use runs work on the database, which no Reset replaces meanwhile.
func (x *Index) use(work func(*pebble.DB) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	switch {
	case x.db == nil:
		return ErrClosed
	case x.Damaged():
		return ErrDamaged
	}
	if err := work(x.db); err != nil {
		return x.fail(err)
	}
	return nil
}

// Reset empties the index.
func (x *Index) Reset() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.reach.Store(&Reach{})
	if x.db != nil {
		_ = x.db.Close() // its files are about to go
		x.db = nil
	}
	// A crash in the middle leaves files missing, which the next Open treats as damage.
	if err := x.fs.RemoveAll(x.dir); err != nil {
		return fmt.Errorf("removing the index: %w", err)
	}
	x.damaged.Store(false)
	return x.open()
}

// Flush starts to make all that has been added survive a crash, and does not wait.
func (x *Index) Flush() error {
	return x.use(func(db *pebble.DB) error {
		_, err := x.startFlush(db)
		if err != nil {
			return fmt.Errorf("starting a flush: %w", err)
		}
		return nil
	})
}

func (x *Index) startFlush(db *pebble.DB) (flushed <-chan struct{}, err error) {
	x.committing.Lock()
	defer x.committing.Unlock()
	if reach := x.Reach(); reach != x.recorded {
		if err := x.record(db, nil, reach); err != nil {
			return nil, err
		}
	}
	return db.AsyncFlush()
}

// Sync is Flush, but waits.
func (x *Index) Sync(ctx context.Context) error {
	var flushed <-chan struct{}
	err := x.write(func(db *pebble.DB) (err error) {
		flushed, err = x.startFlush(db)
		return err // as it is: it is wrapped below
	})
	if err == nil {
		_, err = await.Receive(ctx, flushed)
	}
	if err != nil {
		return fmt.Errorf("flushing the index: %w", err)
	}
	return nil
}

// Close flushes the index and closes its files.
func (x *Index) Close() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.db == nil {
		return nil
	}
	db := x.db
	x.db = nil
	flushed, err := x.startFlush(db)
	if err == nil && x.full.Load() == nil {
		awaitFlush(flushed)
	}
	return errors.Join(err, db.Close())
}

// awaitFlush gives up in the end, since Pebble retries for ever on a full disk.
func awaitFlush(flushed <-chan struct{}) {
	const timeout = 10 * time.Second
	select {
	case <-flushed:
	case <-time.After(timeout):
	}
}

// pebbleLogger passes on what an operator needs to know.
type pebbleLogger struct{ log *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("the index's database reports a failure", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when it cannot write its manifest, and holds locks that
// an orderly stop would wait for. So a full disk ends the process here, which loses nothing.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		cause, isError := arg.(error)
		if isError && isFull(cause) {
			l.log.Error("the base node has halted", "error", explainFull(cause))
			os.Exit(1)
		}
	}
	panic("the index's database cannot go on: " + fmt.Sprintf(format, args...))
}
