// Package waltest is a disk in memory that forgets, at a power cut, what a real one may.
package waltest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wal"
)

const sectorBytes = 512

// Disk is a store.FS for use from one goroutine. The zero value is an empty directory.
type Disk struct {
	// Fault, if set, is called before every operation that changes the disk, and can fail it.
	Fault func() error

	names, synced map[string]*content
}

type content struct{ data, synced []byte }

// AfterPowerCut returns what might be found after a power cut now: the names as of
// the last sync of the directory or as they are, and any mix of synced and newer sectors.
func (d *Disk) AfterPowerCut(random *rand.Rand) *Disk {
	names := d.synced
	if random.IntN(2) == 0 {
		names = d.names
	}
	after := &Disk{names: map[string]*content{}}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		before := names[name]
		data := resize(slices.Clone(before.synced), []int{len(before.synced), len(before.data)}[random.IntN(2)])
		for at := 0; at < min(len(data), len(before.data)); at += sectorBytes {
			if random.IntN(2) == 0 {
				copy(data[at:], before.data[at:min(at+sectorBytes, len(before.data))])
			}
		}
		after.names[name] = &content{data: data, synced: slices.Clone(data)}
	}
	after.synced = maps.Clone(after.names)
	return after
}

func resize(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(size-len(data), 0))...)
}

func (d *Disk) change(apply func()) error {
	if d.Fault != nil {
		if err := d.Fault(); err != nil {
			return err
		}
	}
	if d.names == nil {
		d.names = map[string]*content{}
	}
	apply()
	return nil
}

func (d *Disk) Create(name string) (wal.File, error) {
	created := file{d, &content{}}
	return created, d.change(func() { d.names[name] = created.content })
}

func (d *Disk) Open(name string) (wal.File, error) {
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return file{d, d.names[name]}, nil
}

func (d *Disk) Rename(from, to string) error {
	if d.names[from] == nil {
		return fs.ErrNotExist
	}
	return d.change(func() {
		d.names[to] = d.names[from]
		delete(d.names, from)
	})
}

func (d *Disk) Remove(name string) error { return d.change(func() { delete(d.names, name) }) }
func (d *Disk) List() ([]string, error)  { return slices.Sorted(maps.Keys(d.names)), nil }
func (d *Disk) Sync() error              { return d.change(func() { d.synced = maps.Clone(d.names) }) }

type file struct {
	disk *Disk
	*content
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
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

func (f file) Truncate(size int64) error {
	return f.disk.change(func() { f.data = resize(f.data, int(size)) })
}

func (f file) Sync() error {
	return f.disk.change(func() { f.synced = append(f.synced[:0], f.data...) })
}

func (f file) SyncAndRest() error   { return f.Sync() }
func (f file) Evict()               {}
func (f file) Size() (int64, error) { return int64(len(f.data)), nil }
func (f file) Close() error         { return nil }
