package nullifiers

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	pageSize     = 4096
	checksumAt   = pageSize - 4
	burnsPerPage = 8 * checksumAt
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// page is the bits of a run of burns, and room for their checksum.
type page [pageSize]byte

func locate(index protocol.BurnIndex) (number uint64, bit uint) {
	return uint64(index) / burnsPerPage, uint(uint64(index) % burnsPerPage)
}

func (p *page) bits() []byte      { return p[:checksumAt] }
func (p *page) has(bit uint) bool { return p[bit/8]&(1<<(bit%8)) != 0 }
func (p *page) set(bit uint)      { p[bit/8] |= 1 << (bit % 8) }

// File is a scratch file. *os.File provides it.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// TempFiles returns a Config.Scratch for files in dir. They have no name, so
// not even a crash leaves one behind.
func TempFiles(dir string) func() (File, error) {
	return func() (File, error) {
		file, err := os.CreateTemp(dir, "nullifiers-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}
}

// pageFile holds pages by number. A page that was never written reads as zeros.
type pageFile struct {
	create func() (File, error)
	file   File // nil until the first write

	// versions counts each page's writes, and goes into its checksum. So a write
	// that the disk lost is caught too. It takes 1 byte for 32,736 burns.
	versions []uint8
}

func (f *pageFile) holds(number uint64) bool {
	return number < uint64(len(f.versions)) && f.versions[number] != 0
}

func (f *pageFile) checksum(number uint64, p *page) uint32 {
	return crc32.Update(uint32(number)<<8|uint32(f.versions[number]), castagnoli, p.bits())
}

func (f *pageFile) write(number uint64, p *page) error {
	if f.file == nil && f.create == nil {
		f.file = memoryFile{}
	}
	if f.file == nil {
		file, err := f.create()
		if err != nil {
			return err
		}
		f.file = file
	}
	if missing := int(number) + 1 - len(f.versions); missing > 0 {
		f.versions = append(f.versions, make([]uint8, missing)...)
	}
	f.versions[number] = f.versions[number]%255 + 1 // never 0 again
	binary.BigEndian.PutUint32(p[checksumAt:], f.checksum(number, p))
	_, err := f.file.WriteAt(p[:], int64(number)*pageSize)
	return err
}

func (f *pageFile) read(number uint64, p *page) error {
	if !f.holds(number) {
		*p = page{}
		return nil
	}
	n, err := f.file.ReadAt(p[:], int64(number)*pageSize)
	if n < pageSize {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if binary.BigEndian.Uint32(p[checksumAt:]) != f.checksum(number, p) {
		return ErrDamaged
	}
	return nil
}

func (f *pageFile) close() {
	if f.file != nil {
		_ = f.file.Close() // nothing in it is wanted any more
	}
	f.file = nil
	f.versions = nil
}

// memoryFile is a File of whole pages, by offset.
type memoryFile map[int64]page

func (f memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	p := f[offset]
	return copy(b, p[:]), nil
}

func (f memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	f[offset] = page(b)
	return len(b), nil
}

func (memoryFile) Close() error { return nil }
