package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	spanBodySize = 3 * counterSize
	spanSize     = spanBodySize + crc32.Size
	// cachedSpans spares most lookups a read, since they ask about the same few blocks.
	cachedSpans = 1024
)

// span places one block of the branch. Its Executed records come first.
type span struct {
	first    address
	records  uint64
	position protocol.Position // the next after this block
}

func (s span) trailer() address { return s.first + address(s.records) }

func (s span) holds(at address) bool { return s.first <= at && at < s.trailer() }

// branch is the spans of the current chain, numbered from its first block. Those
// that no reorg can reach are in a file, and only the others are in memory.
//
// A snapshot has stored and recent as they were. The file is written only at or
// beyond the stored of any snapshot that is still in use, so what a crash leaves
// there is written over before it is read.
type branch struct {
	file   disk.File
	stored uint64 // how many spans the file holds
	recent []span // those that follow; empty only if the branch is
	cache  [cachedSpans]atomic.Pointer[numberedSpan]
}

type numberedSpan struct {
	span
	number uint64
}

func (b *branch) len() uint64 { return b.stored + uint64(len(b.recent)) }

// spanChecksum depends on the span's number too, so that one in the wrong place is caught.
func spanChecksum(number uint64, body []byte) uint32 {
	return crc32.Update(uint32(number), castagnoli, body)
}

// store moves the spans below a number from memory to the file.
func (b *branch) store(below uint64) error {
	if below <= b.stored {
		return nil
	}
	leaving := b.recent[:below-b.stored]
	encoded := make([]byte, 0, len(leaving)*spanSize)
	for i, s := range leaving {
		encoded = appendCounter(encoded, s.first)
		encoded = appendCounter(encoded, s.records)
		encoded = appendCounter(encoded, s.position)
		encoded = binary.BigEndian.AppendUint32(encoded, spanChecksum(b.stored+uint64(i), encoded[i*spanSize:]))
	}
	if _, err := b.file.WriteAt(encoded, int64(b.stored)*spanSize); err != nil {
		return fmt.Errorf("writing the branch: %w", err)
	}
	b.recent = slices.Delete(b.recent, 0, len(leaving))
	b.stored = below
	return nil
}

// at returns a span whose number is below len. An error means that the file is damaged.
func (b *branch) at(number uint64) (span, error) {
	if number >= b.stored {
		return b.recent[number-b.stored], nil
	}
	slot := &b.cache[number%cachedSpans]
	if cached := slot.Load(); cached != nil && cached.number == number {
		return cached.span, nil
	}
	encoded := make([]byte, spanSize)
	n, err := b.file.ReadAt(encoded, int64(number)*spanSize)
	if n < spanSize {
		return span{}, fmt.Errorf("reading span %d: %w", number, err)
	}
	body := fields(encoded[:spanBodySize])
	if binary.BigEndian.Uint32(encoded[spanBodySize:]) != spanChecksum(number, body) {
		return span{}, fmt.Errorf("span %d does not match its checksum", number)
	}
	s := span{first: address(body.counter()), records: body.counter(), position: protocol.Position(body.counter())}
	slot.Store(&numberedSpan{span: s, number: number})
	return s, nil
}

// executing returns the number of the first span that ends above a position, or len if none does.
func (b *branch) executing(position protocol.Position) (uint64, error) {
	var failure error
	number := sort.Search(int(b.len()), func(i int) bool {
		s, err := b.at(uint64(i))
		if err != nil {
			failure = err
		}
		return s.position > position
	})
	return uint64(number), failure
}
