package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

const (
	// pageSize is how many bytes share a checksum, and so the least that can be read.
	pageSize     = 16 << 10
	checksumSize = 4
)

// extent is a block's body or its entries in a file: a checksum for each page, and then the bytes.
type extent struct {
	name   string
	offset int64
	size   int // without the checksums
	// seed ties the checksums to their block. A file that has lost its tail is appended
	// to again, and an old slot then points at sound pages of another block.
	seed uint32
}

func (s *slot) body() extent { return s.extent("body", s.offset, s.size) }

func (s *slot) entries() extent { return s.extent("entries", s.body().end(), s.entriesSize) }

func (s *slot) extent(name string, offset int64, size uint32) extent {
	return extent{name: name, offset: offset, size: int(size), seed: checksum(s.header.Append([]byte(name)))}
}

func pagesIn(size int) int { return (size + pageSize - 1) / pageSize }

func (e extent) dataOffset() int64 { return e.offset + int64(pagesIn(e.size)*checksumSize) }

func (e extent) end() int64 { return e.dataOffset() + int64(e.size) }

func (e extent) checksum(number int, page []byte) uint32 {
	return crc32.Update(e.seed+uint32(number), castagnoli, page)
}

// write writes the extent's size in bytes, at what must be its offset.
func (e extent) write(out io.Writer, data []byte) error {
	var checksums []byte
	for page := range slices.Chunk(data, pageSize) {
		checksums = binary.BigEndian.AppendUint32(checksums, e.checksum(len(checksums)/checksumSize, page))
	}
	if _, err := out.Write(checksums); err != nil {
		return fmt.Errorf("writing the checksums of a block's %s: %w", e.name, err)
	}
	_, err := out.Write(data)
	if err != nil {
		return fmt.Errorf("writing a block's %s: %w", e.name, err)
	}
	return nil
}

// appendRange appends up to limit bytes, from an offset on. It reads and checks only the pages that hold them.
func (e extent) appendRange(b []byte, dir disk.FS, name string, from, limit int) ([]byte, error) {
	length := min(limit, e.size-from)
	if length <= 0 {
		return b, nil
	}
	firstPage := from / pageSize
	endPage := pagesIn(from + length)
	checksums := make([]byte, (endPage-firstPage)*checksumSize)
	if err := readAt(dir, name, checksums, e.offset+int64(firstPage*checksumSize)); err != nil {
		return nil, err
	}
	start := firstPage * pageSize
	size := min(endPage*pageSize, e.size) - start
	b = slices.Grow(b, size)
	pages := b[len(b) : len(b)+size]
	if err := readAt(dir, name, pages, e.dataOffset()+int64(start)); err != nil {
		return nil, err
	}
	number := firstPage
	for page := range slices.Chunk(pages, pageSize) {
		if e.checksum(number, page) != binary.BigEndian.Uint32(checksums[(number-firstPage)*checksumSize:]) {
			return nil, fmt.Errorf("%w: page %d of its %s is damaged", ErrMissing, number, e.name)
		}
		number++
	}
	return append(b, pages[from-start:][:length]...), nil
}
