package node

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"runtime"
	"sync"
	"time"
	"weak"

	"golang.org/x/time/rate"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// heldEntries stay in a state's memory, at 184 bytes each. Full lanes hardly queue so many while the operator works.
	heldEntries = 2 << 20
	// spillFileBytes makes a country's mass exit take some twenty files.
	spillFileBytes = 512 << 20
)

// SpillTo returns what keeps a long queue's entries in scratch files in a directory (journal/decisions/663).
func SpillTo(dir string, log *slog.Logger) account.Spill {
	return newSpiller(func() (disk.File, error) { return disk.TempFile(dir) }, heldEntries, spillFileBytes, log).spill
}

type spiller struct {
	create    func() (disk.File, error)
	held      int
	fileBytes int64
	log       *slog.Logger
	warning   rate.Sometimes

	mutex  sync.Mutex
	newest weak.Pointer[spillFile]
}

func newSpiller(create func() (disk.File, error), held int, fileBytes int64, log *slog.Logger) *spiller {
	return &spiller{create: create, held: held, fileBytes: fileBytes, log: log, warning: rate.Sometimes{Interval: time.Minute}}
}

// spillFile only grows. It is closed, which frees its room, once no state can recall any of it.
type spillFile struct {
	disk.File
	size int64
}

// spill leaves the entries in memory if the disk fails. If they cannot be read back, it ends the process,
// since no rule can go on without them. The files are only a copy, which a restart makes again.
func (s *spiller) spill(entries []protocol.Entry, ahead int) (recall func() []protocol.Entry) {
	if ahead < s.held {
		return nil
	}
	size := len(entries) * protocol.EntrySize
	encoded := make([]byte, 0, size)
	for i := range entries {
		encoded = entries[i].Append(encoded)
	}
	sum := crc32.ChecksumIEEE(encoded)
	file, offset, err := s.findRoom(int64(size))
	if err == nil {
		_, err = file.WriteAt(encoded, offset)
	}
	if err != nil {
		s.warning.Do(func() { s.log.Warn("cannot keep waiting entries on disk, so they stay in memory", "error", err) })
		return nil
	}
	return func() []protocol.Entry {
		recalled, err := file.read(offset, size, sum)
		if err != nil {
			panic(fmt.Sprintf("the disk has lost some waiting entries, which a restart will make again: %v", err))
		}
		return recalled
	}
}

func (s *spiller) findRoom(size int64) (file *spillFile, offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file = s.newest.Value()
	if file == nil || file.size >= s.fileBytes {
		created, err := s.create()
		if err != nil {
			return nil, 0, err
		}
		file = &spillFile{File: created}
		runtime.AddCleanup(file, func(unused disk.File) { _ = unused.Close() }, created) // nothing in it is wanted
		s.newest = weak.Make(file)
	}
	file.size += size
	return file, file.size - size, nil
}

func (f *spillFile) read(offset int64, size int, sum uint32) ([]protocol.Entry, error) {
	defer runtime.KeepAlive(f)
	encoded := make([]byte, size)
	if _, err := f.ReadAt(encoded, offset); err != nil {
		return nil, fmt.Errorf("reading them: %w", err)
	}
	if crc32.ChecksumIEEE(encoded) != sum {
		return nil, fmt.Errorf("the %d bytes at %d are not those that were written", size, offset)
	}
	return protocol.DecodeEntries(encoded)
}
