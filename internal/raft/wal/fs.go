package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"
)

// FS is one directory. It is all that the store knows of the machine, so that a
// simulation can supply a disk that forgets whatever was not synced.
type FS interface {
	Create(name string) (File, error) // empty, whether or not it existed
	Open(name string) (File, error)   // for reading and writing
	Rename(from, to string) error
	Remove(name string) error
	List() ([]string, error) // sorted
	Sync() error             // makes creations, renames and removals durable
}

// File is an open file. ReadAt may be called concurrently with anything else.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error // makes contents and size durable
	// SyncAndRest is Sync for bulk work: it then leaves the disk to the log for a moment.
	SyncAndRest() error
	// Evict hints that what has been synced will not be read soon, so its memory can be reused.
	Evict()
}

// maxRest bounds the pause in SyncAndRest, so that bulk work ends even on a slow disk.
const maxRest = 20 * time.Millisecond

// Directory returns the real directory at path, creating it if need be.
func Directory(path string) (FS, error) {
	if _, err := os.Stat(path); err == nil {
		return directory(path), nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return directory(path), directory(filepath.Dir(filepath.Clean(path))).Sync()
}

type directory string

func (d directory) path(name string) string { return filepath.Join(string(d), name) }

func (d directory) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_TRUNC) }
func (d directory) Open(name string) (File, error)   { return d.open(name, 0) }
func (d directory) Rename(from, to string) error     { return os.Rename(d.path(from), d.path(to)) }
func (d directory) Remove(name string) error         { return os.Remove(d.path(name)) }

func (d directory) open(name string, flags int) (File, error) {
	opened, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

func (d directory) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (d directory) Sync() error {
	opened, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

type file struct{ *os.File }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f file) Sync() error { return syncData(f.File) }

// SyncAndRest rests for as long as the sync took, which leaves the log about
// half of the disk's time whatever its speed.
func (f file) SyncAndRest() error {
	start := time.Now()
	err := f.Sync()
	time.Sleep(min(time.Since(start), maxRest))
	return err
}

func (f file) Evict() { evict(f.File) }
