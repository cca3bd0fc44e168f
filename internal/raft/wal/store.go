// Package wal keeps a replica's log and snapshots in one directory:
//
//	raft-identity          the format's version, the group and the member
//	raft-log-N             segment N of the log
//	raft-snapshot-I        the state machine as of index I
//	raft-received-I        a snapshot from the leader that Raft has not adopted yet
//	raft-blobs-N           data that snapshots name in place of holding it
//	raft-refilling         empty; there while a lost log is being sent again
//	raft-partial-...       a file under construction or a spare segment, removed at the next start
//
// The log only ever appends: an entry that replaces others is a later record
// with an earlier index. A file gets its name only once it is complete and
// synced, so the one thing that a crash can leave half done is the last batch of
// the last segment. Open cuts that off, and calls any other damage ErrCorrupt.
//
// The package has no goroutines. Write has one caller at a time; the other
// methods may run beside it and beside each other.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	identityName   = "raft-identity"
	segmentPrefix  = "raft-log-"
	snapshotPrefix = "raft-snapshot-"
	receivedPrefix = "raft-received-"
	blobsPrefix    = "raft-blobs-"
	refillingName  = "raft-refilling"
	partialPrefix  = "raft-partial-"

	maxIdentityBytes = 2 << 10

	// pieceBytes is how much is read or written in one call.
	pieceBytes = 1 << 20
	// shrinkBytes is how much of a large file is freed at a time.
	shrinkBytes = 2 << 20
)

var (
	// ErrCorrupt means that data which had been synced is damaged or missing.
	ErrCorrupt = errors.New("corrupt data on disk")
	// ErrForeign means that the directory belongs to another group, member or format.
	ErrForeign = errors.New("the directory is not this member's")
	// ErrPruned means that an entry, snapshot or blob was deleted before it could be read.
	ErrPruned = blob.ErrGone
	// ErrInterrupted marks a snapshot's transfer that failed on the network rather than on a disk.
	ErrInterrupted = errors.New("the snapshot's transfer was interrupted")
)

// Store is an open directory.
type Store struct {
	fs           disk.FS
	segmentBytes int64
	partials     atomic.Uint64 // numbers the files under construction
	salt         atomic.Uint64 // of new segments
	tail         tail
	refilling    bool // refillingName exists
	blobs        blobs
	// installing keeps a listing from missing a received snapshot under both of its names.
	installing sync.Mutex

	mutex    sync.Mutex
	segments map[uint64]*segment
	spares   []*partial // files that are ready to be segments
}

// Open checks every record in the directory and returns what it holds. An empty
// directory becomes this member's, with an empty log.
func Open(fs disk.FS, group string, id wire.ID, segmentBytes int64) (*Store, wire.Recovered, error) {
	s := &Store{fs: fs, segmentBytes: segmentBytes, segments: map[uint64]*segment{}}
	s.blobs = blobs{due: make(chan struct{}, 1), writer: blobWriter{store: s}, files: map[uint64]bool{}, next: 1}
	recovered, err := s.recover(wire.Identity{Group: group, Member: id})
	if err != nil {
		return nil, wire.Recovered{}, errors.Join(err, s.Close())
	}
	return s, recovered, nil
}

// Close releases the files. Everything that Write accepted is already durable.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.blobs.writer.close()
	for _, segment := range s.segments {
		err = errors.Join(err, segment.Close())
	}
	for _, spare := range s.spares {
		err = errors.Join(err, s.discard(spare))
	}
	s.segments = nil
	s.spares = nil
	return err
}

// claim checks the directory's identity, or writes it if the directory has no log.
func (s *Store) claim(identity wire.Identity, names []string) error {
	if slices.Contains(names, identityName) {
		return s.checkIdentity(identity)
	}
	if len(numbered(names, segmentPrefix))+len(numbered(names, snapshotPrefix)) > 0 {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, identityName)
	}
	file, err := s.begin()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := wire.WriteIdentity(io.NewOffsetWriter(file, 0), identity); err != nil {
		return fmt.Errorf("writing %s: %w", identityName, err)
	}
	return s.publish(file, identityName)
}

func (s *Store) checkIdentity(identity wire.Identity) error {
	file, err := s.fs.Open(identityName)
	if err != nil {
		return fmt.Errorf("checking whose directory this is: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxIdentityBytes))
	if err != nil {
		return fmt.Errorf("reading %s: %w", identityName, err)
	}
	found, err := wire.ReadIdentity(bytes.NewReader(content))
	if errors.Is(err, wire.ErrVersion) {
		return fmt.Errorf("%w: %s was %w", ErrForeign, identityName, err)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %v", ErrCorrupt, identityName, err)
	}
	if found != identity {
		return fmt.Errorf("%w: it is that of %s, and this is %s", ErrForeign, found, identity)
	}
	return nil
}

// markRefilling makes refillingName exist or not, durably.
func (s *Store) markRefilling(refilling bool) error {
	if refilling == s.refilling {
		return nil
	}
	s.refilling = refilling
	if !refilling {
		if err := s.fs.Remove(refillingName); err != nil {
			return fmt.Errorf("removing %s: %w", refillingName, err)
		}
		return s.fs.Sync()
	}
	file, err := s.begin()
	if err != nil {
		return err
	}
	defer file.Close()
	return s.publish(file, refillingName)
}

// partial is a file under construction.
type partial struct {
	disk.File
	name string
	room int64 // as in tail, if it is a spare
}

func (s *Store) begin() (*partial, error) {
	name := fileName(partialPrefix, s.partials.Add(1))
	file, err := s.fs.Create(name)
	if err != nil {
		return nil, fmt.Errorf("starting a new file: %w", err)
	}
	return &partial{File: file, name: name}, nil
}

// publish makes the file durable, and then its real name. It stays open.
func (s *Store) publish(file *partial, name string) error {
	if err := file.Sync(); err != nil {
		return fmt.Errorf("syncing the new %s: %w", name, err)
	}
	return s.rename(file.name, name)
}

func (s *Store) discard(file *partial) error {
	return errors.Join(file.Close(), s.fs.Remove(file.name))
}

func (s *Store) rename(from, to string) error {
	if err := s.fs.Rename(from, to); err != nil {
		return fmt.Errorf("naming %s: %w", to, err)
	}
	return s.fs.Sync()
}

// Prune deletes the segments before segment and the snapshots before index, with the blobs that only they named.
// It is slow on purpose, and has one caller at a time.
func (s *Store) Prune(segment, index uint64) error {
	names, err := s.fs.List()
	if err != nil {
		return fmt.Errorf("listing the files: %w", err)
	}
	var obsolete []string
	for _, number := range numbered(names, segmentPrefix) {
		if number < segment {
			err = errors.Join(err, s.closeSegment(number))
			obsolete = append(obsolete, fileName(segmentPrefix, number))
		}
	}
	for _, prefix := range []string{snapshotPrefix, receivedPrefix} {
		for _, number := range numbered(names, prefix) {
			if number < index {
				obsolete = append(obsolete, fileName(prefix, number))
			}
		}
	}
	// Oldest first, each durably, so that a crash leaves no hole among the segments.
	for i := 0; i < len(obsolete) && err == nil; i++ {
		err = s.removeGently(obsolete[i])
	}
	if err != nil {
		return err
	}
	return s.pruneBlobs()
}

// removeGently frees a file in steps, because freeing hundreds of megabytes at
// once is one long transaction of the file system's, which syncs may wait for.
// A segment may become a spare instead.
func (s *Store) removeGently(name string) error {
	doomed := fileName(partialPrefix, s.partials.Add(1))
	if err := s.rename(name, doomed); err != nil {
		return err
	}
	file, err := s.fs.Open(doomed)
	if err != nil {
		return fmt.Errorf("opening %s to delete it: %w", name, err)
	}
	size, err := file.Size()
	if err == nil && strings.HasPrefix(name, segmentPrefix) && s.reuse(&partial{File: file, name: doomed}, size) {
		return nil
	}
	for size > shrinkBytes && err == nil {
		size -= shrinkBytes
		err = file.Truncate(size)
		if err == nil {
			err = disk.SyncAndRest(file)
		}
	}
	return errors.Join(err, s.discard(&partial{File: file, name: doomed}))
}

func fileName(prefix string, number uint64) string { return fmt.Sprintf("%s%020d", prefix, number) }

// numbered returns the numbers of the files with the given prefix, in order.
func numbered(names []string, prefix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
		if err == nil && name == fileName(prefix, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
