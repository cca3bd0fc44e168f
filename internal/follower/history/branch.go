package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// Counters take 6 bytes, which at 200,000 records a second last 20 years.
	counterSize  = 6
	maxCounter   = 1<<(8*counterSize) - 1
	spanBodySize = 5 * counterSize
	spanSize     = spanBodySize + crc32.Size
	// cachedSpans spares most lookups a read, since they ask about the same few blocks.
	cachedSpans = 1024
)

var errBadSpan = errors.New("the branch does not hold what was written")

// span places one block of the branch. Its Executed records come first.
type span struct {
	first, trailer address
	position       protocol.Position // the next after this block
	timeMs         uint64
	rising         uint64 // the number of the span since which the time has not gone back
}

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

func (b *branch) push(s span) {
	s.timeMs = min(s.timeMs, maxCounter)
	s.rising = b.len()
	if n := len(b.recent); n > 0 && b.recent[n-1].timeMs <= s.timeMs {
		s.rising = b.recent[n-1].rising
	}
	b.recent = append(b.recent, s)
}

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
		encoded = appendCounter(encoded, s.trailer)
		encoded = appendCounter(encoded, s.position)
		encoded = appendCounter(encoded, s.timeMs)
		encoded = appendCounter(encoded, s.rising)
		encoded = binary.BigEndian.AppendUint32(encoded, spanChecksum(b.stored+uint64(i), encoded[i*spanSize:]))
	}
	if _, err := b.file.WriteAt(encoded, int64(b.stored)*spanSize); err != nil {
		return fmt.Errorf("writing the branch: %w", err)
	}
	b.recent = slices.Delete(b.recent, 0, len(leaving))
	b.stored = below
	return nil
}

// at returns a span whose number is below len.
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
	if n < spanSize && !disk.IsDamage(err) {
		return span{}, fmt.Errorf("reading span %d: %w", number, err)
	}
	body := encoded[:spanBodySize]
	if n < spanSize || binary.BigEndian.Uint32(encoded[spanBodySize:]) != spanChecksum(number, body) {
		return span{}, fmt.Errorf("%w: span %d", errBadSpan, number)
	}
	d := fields.NewDecoder(body)
	s := span{
		first:    address(readCounter(&d)),
		trailer:  address(readCounter(&d)),
		position: protocol.Position(readCounter(&d)),
		timeMs:   readCounter(&d),
		rising:   readCounter(&d),
	}
	slot.Store(&numberedSpan{span: s, number: number})
	return s, nil
}

// search returns the number of the first span in from..to-1 that is late enough, or else to.
func (b *branch) search(from, to uint64, lateEnough func(span) bool) (number uint64, failure error) {
	steps := sort.Search(int(to-from), func(i int) bool {
		s, err := b.at(from + uint64(i))
		failure = cmp.Or(failure, err)
		return lateEnough(s)
	})
	return from + uint64(steps), failure
}

func appendCounter[N ~uint64](b []byte, n N) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(n>>32)), uint32(n))
}

func readCounter(d *fields.Decoder) uint64 {
	counter := d.Fixed(counterSize)
	return uint64(binary.BigEndian.Uint16(counter))<<32 | uint64(binary.BigEndian.Uint32(counter[2:]))
}
