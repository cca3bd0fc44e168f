// Package disk is how a node reaches its files. It has the one file-system interface
// ([FS]), the one throttled writer ([Stream]), atomic replacement of a file ([Replace]),
// and the lock on a data directory ([Lock]).
//
// Package disktest implements FS in memory, with power cuts. journal/decisions/086 says
// why the interface is not Pebble's.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// FS is one directory. A store that knows nothing else of the machine can be tested
// on a disk that forgets whatever was not synced. Names have no separators, and
// errors name the file.
type FS interface {
	Create(name string) (File, error)       // empty, whether or not it existed
	Open(name string) (File, error)         // for reading and writing; it must exist
	OpenOrCreate(name string) (File, error) // for reading and writing
	Rename(from, to string) error
	Remove(name string) error    // a file that exists
	RemoveAll(name string) error // a file or a subdirectory, if there is one
	List() ([]string, error)     // sorted
	Sync() error                 // makes creations, renames and removals durable
	// Sub returns a subdirectory, which it creates durably if need be.
	Sub(name string) (FS, error)
}

// File is an open file. ReadAt may be called concurrently with anything else.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable.
	Sync() error
	// StartWriteback sends the first size bytes on their way to the disk, so that a
	// later Sync finds little to do. It makes nothing durable.
	StartWriteback(size int64) error
	// Evict hints that what has been synced will not be read soon, so its memory can be reused.
	Evict()
	// DisableReadahead hints that reads will be small and scattered.
	DisableReadahead()
}

// Dir is the real directory at a path.
type Dir string

// OpenDir returns the real directory at path, which it creates durably if need be.
func OpenDir(path string) (FS, error) {
	if err := MakeDirs(path, 0o700); err != nil {
		return nil, fmt.Errorf("creating a directory: %w", err)
	}
	return Dir(path), nil
}

// MakeDirs is [os.MkdirAll], but each directory that it creates survives a power cut.
func MakeDirs(path string, mode os.FileMode) error {
	var parents []string // of those that are missing
	for dir := filepath.Clean(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(dir))
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err // as it is: it names the operation and the path
	}
	for _, parent := range parents {
		if err := SyncDir(parent); err != nil {
			return err
		}
	}
	return nil
}

// SyncDir makes a directory's new and renamed files survive a power cut.
func SyncDir(path string) error { return Dir(path).Sync() }

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

func (d Dir) Create(name string) (File, error)       { return d.open(name, os.O_CREATE|os.O_TRUNC) }
func (d Dir) Open(name string) (File, error)         { return d.open(name, 0) }
func (d Dir) OpenOrCreate(name string) (File, error) { return d.open(name, os.O_CREATE) }
func (d Dir) Rename(from, to string) error           { return os.Rename(d.path(from), d.path(to)) }
func (d Dir) Remove(name string) error               { return os.Remove(d.path(name)) }
func (d Dir) RemoveAll(name string) error            { return os.RemoveAll(d.path(name)) }

func (d Dir) open(name string, flags int) (File, error) {
	opened, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err // as it is: it names the operation and the path
	}
	return &osFile{File: opened}, nil
}

func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, fmt.Errorf("listing a directory: %w", err)
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

func (d Dir) Sync() error {
	opened, err := os.Open(string(d))
	if err != nil {
		return fmt.Errorf("syncing a directory: %w", err)
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// Space returns the room on its file system for a user with no privileges, and the size of that file system.
func (d Dir) Space() (free, size uint64, err error) {
	var system syscall.Statfs_t
	if err := syscall.Statfs(string(d), &system); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return system.Bavail * blockBytes(&system), system.Blocks * blockBytes(&system), nil
}

// FreeBytes returns the first of those.
func (d Dir) FreeBytes() (uint64, error) {
	free, _, err := d.Space()
	return free, err
}

func (d Dir) Sub(name string) (FS, error) {
	err := os.Mkdir(d.path(name), 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("creating a directory: %w", err)
	}
	// Even if it exists: the process that made it may have died before syncing.
	return Dir(d.path(name)), d.Sync()
}

// TempFile returns an empty file in dir. It has no name, so not even a crash leaves it behind.
func TempFile(dir string) (File, error) {
	file, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, fmt.Errorf("creating a scratch file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(fmt.Errorf("unlinking a scratch file: %w", err), file.Close())
	}
	return &osFile{File: file}, nil
}

// ReadFile returns the whole of a file.
func ReadFile(dir FS, name string) ([]byte, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err // as it is: it names the operation and the path
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	content := make([]byte, size)
	if n, err := file.ReadAt(content, 0); n < len(content) {
		return content[:n], fmt.Errorf("reading %s: %w", name, err)
	}
	return content, nil
}

// osFile has the rest of its methods in fs_linux.go and fs_other.go.
type osFile struct {
	*os.File
	reopening sync.Once
	direct    *os.File // see directFile
}

func (f *osFile) Close() error {
	f.reopening.Do(func() {})
	if f.direct != nil {
		return errors.Join(f.direct.Close(), f.File.Close())
	}
	return f.File.Close()
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err // as it is: it names the operation and the path
	}
	return info.Size(), nil
}
