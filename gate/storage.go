package gate

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

type (
	// FS is a directory. A [Home] has a real one, and a test may give one that loses power.
	FS = disk.FS
	// File is an open file of an FS.
	File = disk.File
	// Reserver is a File on a disk that can fill. A gate takes room there for a passage, before it opens.
	Reserver = disk.Reserver
)

// A frame is length: u32 ‖ checksum: u32 ‖ payload. The checksum starts from a seed, so
// that a rider cannot choose bytes that would pass for a frame of the journal that holds them.
const frameHeadSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func frameHead(seed uint32, payload []byte) []byte {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	return binary.BigEndian.AppendUint32(head, crc32.Update(seed, castagnoli, payload))
}

// readFrame returns the payload of the frame that b starts with, or nil if it starts with none.
func readFrame(seed uint32, b []byte) []byte {
	if len(b) <= frameHeadSize {
		return nil
	}
	size := binary.BigEndian.Uint32(b)
	if size == 0 || uint64(size) > uint64(len(b)-frameHeadSize) {
		return nil
	}
	payload := b[frameHeadSize:][:size]
	if crc32.Update(seed, castagnoli, payload) != binary.BigEndian.Uint32(b[4:]) {
		return nil
	}
	return payload
}
