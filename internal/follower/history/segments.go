package history

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

const (
	// segmentSize is some four million payments.
	segmentSize = 256 << 20
	// maxOpenSegments bounds the files that stay open while nobody reads them.
	maxOpenSegments = 16
)

// segments is the log's bytes, cut into files of one size. An offset says which file it is in,
// so a start opens only the newest, and the oldest can be deleted without touching the rest.
//
// Every segment before the current one has been synced.
type segments struct {
	dir     disk.FS
	size    int64 // a multiple of pageSize
	fuse    disk.Fuse
	senders sync.WaitGroup

	mu      sync.Mutex
	open    map[int64]*segment
	current *segment // the one being written, which counts as one of its users
}

type segment struct {
	disk.File
	number int64
	users  int

	written atomic.Int64 // how far
	sending sync.Mutex   // held while its bytes are being sent to the disk
	sent    int64
}

func segmentName(number int64) string { return fmt.Sprintf("%08d", number) }

// use keeps a segment open until it is released.
func (s *segments) use(number int64, open func(name string) (disk.File, error)) (*segment, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[number] == nil {
		for _, other := range s.open {
			if other.users == 0 && len(s.open) >= maxOpenSegments {
				_ = other.Close() // nothing in it is waiting to be written
				delete(s.open, other.number)
			}
		}
		file, err := open(segmentName(number))
		if err != nil {
			return nil, fmt.Errorf("opening a segment of the history: %w", err)
		}
		s.open[number] = &segment{File: file, number: number}
	}
	s.open[number].users++
	return s.open[number], nil
}

func (s *segments) release(used *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used.users--
}

// moveTo makes the segment of an offset the current one.
func (s *segments) moveTo(offset int64) error {
	for s.current == nil || s.current.number < offset/s.size {
		number := offset / s.size
		if s.current != nil {
			number = s.current.number + 1
			if err := s.sync(); err != nil {
				return err
			}
		}
		next, err := s.use(number, s.dir.OpenOrCreate)
		if err != nil {
			return err
		}
		s.mu.Lock()
		if s.current != nil {
			s.current.users--
		}
		s.current = next
		s.mu.Unlock()
	}
	return nil
}

// write writes at the end of the log.
func (s *segments) write(data []byte, offset int64) error {
	for len(data) > 0 {
		if err := s.moveTo(offset); err != nil {
			return err
		}
		within := offset % s.size
		written, err := s.current.WriteAt(data[:min(int64(len(data)), s.size-within)], within)
		if err != nil {
			return fmt.Errorf("writing the history: %w", err)
		}
		s.send(s.current, within, within+int64(written))
		data = data[written:]
		offset += int64(written)
	}
	return nil
}

// send has another goroutine take what was written to the disk, a piece at a time. Nothing needs it before the next
// checkpoint. But by then it would be hundreds of megabytes, and every other sync on the disk would wait behind them.
func (s *segments) send(to *segment, from, end int64) {
	to.written.Store(end)
	if from/disk.BytesPerSync == end/disk.BytesPerSync || !to.sending.TryLock() {
		return
	}
	s.mu.Lock()
	to.users++
	s.mu.Unlock()
	s.senders.Go(func() {
		defer s.release(to)
		defer to.sending.Unlock()
		for to.sent+disk.BytesPerSync <= to.written.Load() {
			to.sent += disk.BytesPerSync
			_ = s.fuse.Sync(func() error { return to.StartWriteback(to.sent) }) // the next sync reports a failure
		}
	})
}

// read returns how much of a page the files have.
func (s *segments) read(page []byte, offset int64) (int, error) {
	used, err := s.use(offset/s.size, s.dir.Open)
	if disk.IsDamage(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer s.release(used)
	n, err := used.ReadAt(page, offset%s.size)
	if err != nil && !disk.IsDamage(err) {
		return 0, fmt.Errorf("reading the history: %w", err)
	}
	return n, nil
}

// free gives back the room of all that lies before an offset in the log. Nobody may be reading it.
func (s *segments) free(offset int64) error {
	if err := s.dropBefore(offset); err != nil {
		return err
	}
	oldest, err := s.use(offset/s.size, s.dir.Open)
	if disk.IsDamage(err) { // whoever reads it will say so
		return nil
	} else if err != nil {
		return err
	}
	defer s.release(oldest)
	return disk.Punch(oldest.File, offset%s.size)
}

// dropBefore deletes the segments before that of an offset. Nobody may be reading them.
func (s *segments) dropBefore(offset int64) error {
	names, err := s.dir.List()
	for _, name := range names {
		if number, other := strconv.ParseInt(name, 10, 64); other == nil && number < offset/s.size && err == nil {
			err = s.drop(number)
		}
	}
	if err != nil {
		return fmt.Errorf("deleting old segments of the history: %w", err)
	}
	return nil
}

func (s *segments) drop(number int64) error {
	s.mu.Lock()
	if open := s.open[number]; open != nil && open.users == 0 {
		_ = open.Close() // it is about to go
		delete(s.open, number)
	}
	s.mu.Unlock()
	return s.dir.Remove(segmentName(number))
}

// sync may run beside anything but close.
func (s *segments) sync() error {
	s.mu.Lock()
	current := s.current
	current.users++
	s.mu.Unlock()
	defer s.release(current)
	if err := s.fuse.Sync(func() error { return errors.Join(current.Sync(), s.dir.Sync()) }); err != nil {
		return fmt.Errorf("syncing the history: %w", err)
	}
	return nil
}

func (s *segments) close() (err error) {
	s.senders.Wait()
	for _, open := range s.open {
		err = errors.Join(err, open.Close())
	}
	return err
}
