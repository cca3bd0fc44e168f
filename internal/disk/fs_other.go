//go:build !linux

package disk

import (
	"errors"
	"os"
	"syscall"
)

func (f *osFile) StartWriteback(int64) error { return f.Sync() }
func (f *osFile) Evict()                     {}
func (f *osFile) DisableReadahead()          {}

// finishWriteback is all that a start needs on macOS, which keeps a page whose write has failed
// as one that is still to be written (journal/bugs/N580). Unlike Sync, it does not flush the drive.
func (f *osFile) finishWriteback() error {
	if err := syscall.Fsync(int(f.Fd())); err != nil {
		return f.Sync() // which names the file, and goes on after a signal
	}
	return nil
}

func (f *osFile) allocate(int64, int64) error { return errors.ErrUnsupported }

func reopenDirect(*os.File) *os.File { return nil }

// birthOf says nothing here, where a copy may be given the time of its original.
func birthOf(string) string { return "" }

func blockBytes(system *syscall.Statfs_t) uint64 { return uint64(system.Bsize) }

// Punch does nothing here.
func Punch(File, int64) error { return nil }

// FirstData knows of no hole here.
func FirstData(*os.File) int64 { return 0 }
