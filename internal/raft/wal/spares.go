package wal

import (
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// maxSpares is more than one snapshot frees, unless the state is very large. They are
// used up before the next, so they add nothing to the most room that the log takes.
const maxSpares = 24

var zeroPage [disk.PageBytes]byte

// ReuseSegments has later segments written over pruned ones, in place of zeros.
// The salt must be random and not 0, and only the first call counts.
func (s *Store) ReuseSegments(salt uint64) { s.salt.CompareAndSwap(0, salt) }

// reuse reports whether it has made a spare of a pruned segment.
func (s *Store) reuse(file *partial, size int64) bool {
	if s.salt.Load() == 0 || size < s.segmentBytes || size > 3*s.segmentBytes {
		return false
	}
	file.Evict()                                                              // or each write would have to drop what reading it has cached
	file.room = max(1, (size-disk.PageBytes)/s.segmentBytes) * s.segmentBytes // twice, if it grew for want of a spare
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) >= maxSpares {
		return false
	}
	s.spares = append(s.spares, file)
	return true
}

func (s *Store) takeSpare() *partial {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) == 0 {
		return nil
	}
	spare := s.spares[0]
	s.spares = s.spares[1:]
	return spare
}

// WantsSpare tells Write's caller that it is time for PrepareSpare.
func (s *Store) WantsSpare() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tail.end.Offset >= s.tail.room/2 && len(s.spares) == 0
}

// PrepareSpare fills the next segment with zeros, unless there is a spare already.
// Overwriting real blocks changes no metadata, so the log's syncs need not wait
// for the file system's journal. It has one caller at a time.
func (s *Store) PrepareSpare() error {
	s.mutex.Lock()
	ready := len(s.spares) > 0
	s.mutex.Unlock()
	if ready {
		return nil
	}
	spare, err := s.zeros(s.segmentBytes)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares, spare)
	return nil
}

func (s *Store) zeros(size int64) (*partial, error) {
	file, err := s.begin()
	if err != nil {
		return nil, err
	}
	file.room = size
	pages := slices.Repeat([][]byte{zeroPage[:]}, disk.WholePages(int(size))/disk.PageBytes)
	err = disk.Stream(file.File, 0, disk.Throttle{Speed: disk.HalfSpeed}, disk.Bytes(pages...))
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return nil, errors.Join(err, s.discard(file))
	}
	return file, nil
}
