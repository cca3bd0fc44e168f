//go:build !linux

package disk

import (
	"os"
	"syscall"
)

func (f *osFile) StartWriteback(int64) error { return f.Sync() }
func (f *osFile) finishWriteback() error     { return nil } // Evict does nothing here
func (f *osFile) Evict()                     {}
func (f *osFile) DisableReadahead()          {}

func reopenDirect(*os.File) *os.File { return nil }

// birthOf says nothing here, where a copy may be given the time of its original.
func birthOf(string) string { return "" }

func blockBytes(system *syscall.Statfs_t) uint64 { return uint64(system.Bsize) }

// Punch does nothing here.
func Punch(File, int64) error { return nil }

// FirstData knows of no hole here.
func FirstData(*os.File) int64 { return 0 }
