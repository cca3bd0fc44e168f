// Package disktest is a disk in memory that forgets, at a power cut, what a real one may.
// It is deterministic: the same calls and the same random numbers leave the same files.
package disktest

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// Disk is a [disk.FS]. It is safe for concurrent use, and the zero value is an empty directory.
type Disk struct {
	// Fault, if set, is called before every operation that changes the disk, and can fail it.
	Fault func() error

	mu   sync.RWMutex
	root inode
}

// inode is a file or a directory, as it is and as it was when last synced.
type inode struct {
	isDir              bool
	data, syncedData   []byte
	names, syncedNames map[string]*inode
}

func (n *inode) link(name string, child *inode) {
	if n.names == nil {
		n.names = map[string]*inode{}
	}
	n.names[name] = child
}

func resize(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(size-len(data), 0))...)
}

func (d *Disk) change(apply func()) error {
	if d.Fault != nil {
		if err := d.Fault(); err != nil {
			return err // as it is: the test chose it
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	apply()
	return nil
}

func (d *Disk) top() directory { return directory{disk: d, inode: &d.root} }

func (d *Disk) Create(name string) (disk.File, error)       { return d.top().Create(name) }
func (d *Disk) Open(name string) (disk.File, error)         { return d.top().Open(name) }
func (d *Disk) OpenOrCreate(name string) (disk.File, error) { return d.top().OpenOrCreate(name) }
func (d *Disk) Rename(from, to string) error                { return d.top().Rename(from, to) }
func (d *Disk) Remove(name string) error                    { return d.top().Remove(name) }
func (d *Disk) RemoveAll(name string) error                 { return d.top().RemoveAll(name) }
func (d *Disk) List() ([]string, error)                     { return d.top().List() }
func (d *Disk) Sync() error                                 { return d.top().Sync() }
func (d *Disk) Sub(name string) (disk.FS, error)            { return d.top().Sub(name) }

type directory struct {
	disk *Disk
	*inode
}

func (d directory) find(name string) *inode {
	d.disk.mu.RLock()
	defer d.disk.mu.RUnlock()
	return d.names[name]
}

func (d directory) Create(name string) (disk.File, error) {
	created := file{disk: d.disk, inode: &inode{}}
	return created, d.disk.change(func() { d.link(name, created.inode) })
}

func (d directory) Open(name string) (disk.File, error) {
	found := d.find(name)
	if found == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return file{disk: d.disk, inode: found}, nil
}

func (d directory) OpenOrCreate(name string) (disk.File, error) {
	if d.find(name) == nil {
		return d.Create(name)
	}
	return d.Open(name)
}

func (d directory) Rename(from, to string) error {
	found := d.find(from)
	if found == nil {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	return d.disk.change(func() {
		d.link(to, found)
		delete(d.names, from)
	})
}

func (d directory) Remove(name string) error { return d.RemoveAll(name) }

func (d directory) RemoveAll(name string) error {
	return d.disk.change(func() { delete(d.names, name) })
}

func (d directory) List() ([]string, error) {
	d.disk.mu.RLock()
	defer d.disk.mu.RUnlock()
	return slices.Sorted(maps.Keys(d.names)), nil
}

func (d directory) Sync() error {
	return d.disk.change(func() { d.syncedNames = maps.Clone(d.names) })
}

func (d directory) Sub(name string) (disk.FS, error) {
	sub := directory{disk: d.disk}
	err := d.disk.change(func() {
		if d.names[name] == nil {
			d.link(name, &inode{isDir: true})
		}
		sub.inode = d.names[name]
		d.syncedNames = maps.Clone(d.names)
	})
	return sub, err
}

type file struct {
	disk *Disk
	*inode
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mu.RLock()
	defer f.disk.mu.RUnlock()
	read := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if read < len(buffer) {
		return read, io.EOF
	}
	return read, nil
}

func (f file) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.disk.change(func() {
		f.data = resize(f.data, max(len(f.data), int(offset)+len(data)))
		written = copy(f.data[offset:], data)
	})
	return written, err
}

func (f file) Size() (int64, error) {
	f.disk.mu.RLock()
	defer f.disk.mu.RUnlock()
	return int64(len(f.data)), nil
}

func (f file) Truncate(size int64) error {
	return f.disk.change(func() { f.data = resize(f.data, int(size)) })
}

func (f file) Sync() error {
	return f.disk.change(func() { f.syncedData = append(f.syncedData[:0], f.data...) })
}

func (f file) StartWriteback(int64) error { return nil }
func (f file) Evict()                     {}
func (f file) DisableReadahead()          {}
func (f file) Close() error               { return nil }
