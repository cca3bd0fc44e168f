package nullifiers

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/kestrel-transit/kestrel/internal/disk"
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

// TempFiles returns a Config.Scratch for nameless files in dir.
func TempFiles(dir string) func() (disk.File, error) {
	return func() (disk.File, error) { return disk.TempFile(dir) }
}

// pageFile holds pages by number. A page that was never written reads as zeros.
type pageFile struct {
	create func() (disk.File, error)
	file   disk.File       // nil until the first write
	memory map[uint64]page // in place of the file, if there is no create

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
	if f.file == nil && f.create != nil {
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
	if f.create == nil {
		if f.memory == nil {
			f.memory = map[uint64]page{}
		}
		f.memory[number] = *p
		return nil
	}
	_, err := f.file.WriteAt(p[:], int64(number)*pageSize)
	return err // as it is: the callers say which page
}

func (f *pageFile) read(number uint64, p *page) error {
	if !f.holds(number) {
		*p = page{}
		return nil
	}
	if f.create == nil {
		*p = f.memory[number]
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
	f.memory = nil
	f.versions = nil
}
