package receipts

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// noteSuffix follows the name of a table in that of its note, and has the note's version.
const noteSuffix = ".gaps-1"

// A note is: end u64, size u64, maxGaps times (from u64, to u64), checksum u32. Unused gaps are zero.
const (
	noteChecksumAt = 16 + 16*maxGaps
	noteSize       = noteChecksumAt + crc32.Size
)

// note is what a table knows of itself. It is saved so that a start need not read the
// whole table, and only after the records that it vouches for are synced. So it needs no
// sync of its own: a note that is old, torn or missing only costs reading.
//
// Invariant: every record below end that is in no gap has been written, or was read and found sound.
type note struct {
	end  uint64
	size int64 // of the table's file, which never shrinks unless it is damaged
	gaps gaps
}

func (n *note) encode() []byte {
	encoded := make([]byte, noteSize)
	binary.BigEndian.PutUint64(encoded, n.end)
	binary.BigEndian.PutUint64(encoded[8:], uint64(n.size))
	for i, gap := range n.gaps {
		binary.BigEndian.PutUint64(encoded[16+16*i:], gap.From)
		binary.BigEndian.PutUint64(encoded[24+16*i:], gap.To)
	}
	binary.BigEndian.PutUint32(encoded[noteChecksumAt:], crc32.Checksum(encoded[:noteChecksumAt], castagnoli))
	return encoded
}

// readNote returns a note that vouches for nothing, unless the file has a sound one.
func readNote(file disk.File) note {
	encoded := make([]byte, noteSize)
	_, err := file.ReadAt(encoded, 0)
	if err != nil || binary.BigEndian.Uint32(encoded[noteChecksumAt:]) != crc32.Checksum(encoded[:noteChecksumAt], castagnoli) {
		return note{}
	}
	n := note{end: binary.BigEndian.Uint64(encoded), size: int64(binary.BigEndian.Uint64(encoded[8:]))}
	for i := range maxGaps {
		n.gaps = n.gaps.with(Range{binary.BigEndian.Uint64(encoded[16+16*i:]), binary.BigEndian.Uint64(encoded[24+16*i:])})
	}
	return n
}
