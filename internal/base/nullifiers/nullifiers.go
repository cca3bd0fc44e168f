// Package nullifiers is the set of burns that have been paid: one bit a burn, in
// pages, of which a fixed number are in memory and the rest in a scratch file.
//
// The set is replicated state. Its durable copy is the Raft snapshot and the log
// that follows it, so the file is never synced and means nothing after a restart.
// Each page has a checksum, since one wrong bit would pay a burn twice or never.
package nullifiers

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// DefaultCachePages takes 16 MiB, and holds the bits of 134 million burns.
const DefaultCachePages = 4096

var (
	// ErrDamaged means that the scratch file does not hold what was written to it.
	ErrDamaged = errors.New("the nullifiers' scratch file is damaged")
	// ErrClosed means that the set was used after Close.
	ErrClosed = errors.New("the nullifiers have been closed")
)

// Config says where a set keeps its pages.
type Config struct {
	// Scratch makes an empty file, whose contents are given up when it is closed.
	// If it is nil, pages that leave the cache stay in memory.
	Scratch    func() (disk.File, error)
	CachePages int // 0 for DefaultCachePages
}

// Set implements bridge.Nullifiers. It is safe for concurrent use.
type Set struct {
	config Config

	mutex    sync.Mutex
	pages    uint64           // every bit beyond these is 0
	cache    map[uint64]*slot // page n can only be in slot n % CachePages
	spilled  pageFile
	captures []*Capture // those that have yet to be written
	closed   bool
	err      error
}

// slot is a place in the cache. Anyone can make two pages evict each other, but
// no policy stops misses that are chosen, and one costs only microseconds.
type slot struct {
	number uint64
	dirty  bool
	page   page
}

// New returns the empty set.
func New(config Config) *Set {
	if config.CachePages <= 0 {
		config.CachePages = DefaultCachePages
	}
	return &Set{config: config, cache: map[uint64]*slot{}, spilled: pageFile{create: config.Scratch}}
}

// Has reports whether a burn has been paid. After a failure it says so of every
// burn, so that none is paid on a guess before the caller looks at Err.
func (s *Set) Has(index protocol.BurnIndex) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, bit := locate(index)
	if number >= s.pages && s.err == nil {
		return false
	}
	cached := s.load(number)
	return cached == nil || cached.page.has(bit)
}

// Add notes that a burn has been paid.
func (s *Set) Add(index protocol.BurnIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, bit := locate(index)
	cached := s.load(number)
	if cached == nil {
		return
	}
	for _, capture := range s.captures {
		capture.preserve(number, &cached.page)
	}
	cached.page.set(bit)
	cached.dirty = true
	s.pages = max(s.pages, number+1)
}

// Err returns the first failure. From then on no answer of Has can be trusted.
func (s *Set) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// Close gives up the set, once the captures that are under way have been written.
func (s *Set) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	s.releaseIfUnused()
}

func (s *Set) releaseIfUnused() {
	if !s.closed || len(s.captures) > 0 {
		return
	}
	s.spilled.close()
	s.cache = nil
	if s.err == nil {
		s.err = ErrClosed
	}
}

// load brings a page into the cache. It returns nil once the set has failed.
func (s *Set) load(number uint64) *slot {
	if s.err != nil {
		return nil
	}
	place := number % uint64(s.config.CachePages)
	cached := s.cache[place]
	switch {
	case cached == nil:
		cached = &slot{}
		s.cache[place] = cached
	case cached.number == number:
		return cached
	case cached.dirty:
		if err := s.spilled.write(cached.number, &cached.page); err != nil {
			s.err = fmt.Errorf("writing page %d of the nullifiers: %w", cached.number, err)
			return nil
		}
	}
	cached.number = number
	cached.dirty = false
	if err := s.spilled.read(number, &cached.page); err != nil {
		s.err = fmt.Errorf("reading page %d of the nullifiers: %w", number, err)
		return nil
	}
	return cached
}
