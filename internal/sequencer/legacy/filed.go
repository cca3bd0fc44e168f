package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A fingerprint's first two bytes are its bucket, and the next two its tag. A record has the rest, and a position.
const (
	buckets      = 1 << 16
	tagOffset    = 2
	restOffset   = 4
	tagSize      = restOffset - tagOffset
	restSize     = len(fingerprint{}) - restOffset
	distanceSize = 6 // from the volume's first position: 89 years at 100,000 a second
	recordSize   = restSize + distanceSize
)

// filedVolume is a full volume of passages in storage, sorted by fingerprint. The two bytes of each that stay in memory
// rule out all but one in 4,096 of those that it lacks, so it is read for little else than the attempt that paid.
//
// Its blob has the records, the tags, and the size of each bucket. It never changes.
type filedVolume struct {
	stored      blob.Blob
	first, last protocol.Position
	tags        []byte
	starts      []uint32 // of each bucket, and the end of the last
}

func bucketOfPrint(f *fingerprint) int { return int(binary.BigEndian.Uint16(f[:])) }

// fileVolume takes entries in ascending order of position.
func fileVolume(entries []passage, keep blob.Keeper) *filedVolume {
	v := &filedVolume{first: entries[0].position, last: entries[len(entries)-1].position, starts: make([]uint32, buckets+1)}
	for i := range entries {
		v.starts[bucketOfPrint(&entries[i].fingerprint)+1]++
	}
	var sizes []byte
	for bucket := range buckets {
		sizes = binary.AppendUvarint(sizes, uint64(v.starts[bucket+1]))
		v.starts[bucket+1] += v.starts[bucket]
	}
	// Each is a tag and then a place, so equal tags stay in the order of their positions.
	sorted := make([]uint64, len(entries))
	next := slices.Clone(v.starts)
	for i := range entries {
		f := &entries[i].fingerprint
		sorted[next[bucketOfPrint(f)]] = uint64(binary.BigEndian.Uint16(f[tagOffset:]))<<32 | uint64(i)
		next[bucketOfPrint(f)]++
	}
	for bucket := range buckets {
		slices.Sort(sorted[v.starts[bucket]:v.starts[bucket+1]])
	}
	data := make([]byte, 0, len(entries)*(recordSize+tagSize)+len(sizes))
	v.tags = make([]byte, 0, len(entries)*tagSize)
	for _, each := range sorted {
		entry := &entries[uint32(each)]
		v.tags = append(v.tags, entry.fingerprint[tagOffset:restOffset]...)
		data = append(data, entry.fingerprint[restOffset:]...)
		data = binary.LittleEndian.AppendUint64(data, uint64(entry.position-v.first))[:len(data)+distanceSize]
	}
	v.stored = keep(append(append(data, v.tags...), sizes...))
	return v
}

// open reads what stays in memory of a volume with so many entries.
func (v *filedVolume) open(count int) error {
	malformed := errors.New("a volume of passages is malformed")
	if count*(recordSize+tagSize) > v.stored.Size() {
		return malformed
	}
	summary, err := v.stored.Read(count*recordSize, v.stored.Size())
	if err != nil {
		return fmt.Errorf("reading a volume of passages: %w", err)
	}
	d := fields.NewDecoder(summary)
	v.tags = d.Bytes(uint64(count * tagSize))
	v.starts = make([]uint32, buckets+1)
	for bucket := range buckets {
		size := d.Varint()
		d.Require(size <= uint64(count)-uint64(v.starts[bucket]))
		v.starts[bucket+1] = v.starts[bucket] + uint32(size)
	}
	if d.Failed() || d.More() || int(v.starts[buckets]) != count {
		return malformed
	}
	return nil
}

func (v *filedVolume) find(wanted fingerprint) (_ protocol.Position, found bool, err error) {
	start := int(v.starts[bucketOfPrint(&wanted)])
	end := int(v.starts[bucketOfPrint(&wanted)+1])
	firstFrom := func(tag int) int {
		return start + sort.Search(end-start, func(i int) bool { return int(binary.BigEndian.Uint16(v.tags[(start+i)*tagSize:])) >= tag })
	}
	tag := int(binary.BigEndian.Uint16(wanted[tagOffset:]))
	from := firstFrom(tag)
	to := firstFrom(tag + 1)
	if from == to {
		return 0, false, nil
	}
	records, err := v.stored.Read(from*recordSize, to*recordSize)
	if err != nil {
		return 0, false, fmt.Errorf("looking for a passage: %w", err)
	}
	for record := range slices.Chunk(records, recordSize) {
		if bytes.HasPrefix(record, wanted[restOffset:]) {
			return v.positionOf(record), true, nil
		}
	}
	return 0, false, nil
}

func (v *filedVolume) positionOf(record []byte) protocol.Position {
	var distance [8]byte
	copy(distance[:], record[restSize:recordSize])
	return v.first + protocol.Position(binary.LittleEndian.Uint64(distance[:]))
}

// below returns the entries that come before a position, in its order.
func (v *filedVolume) below(end protocol.Position) (entries []passage, err error) {
	if end <= v.first {
		return nil, nil
	}
	records, err := blob.All(v.stored)
	if err != nil {
		return nil, fmt.Errorf("reading a volume of passages: %w", err)
	}
	for bucket := range buckets {
		for i := int(v.starts[bucket]); i < int(v.starts[bucket+1]); i++ {
			entry := passage{position: v.positionOf(records[i*recordSize:])}
			binary.BigEndian.PutUint16(entry.fingerprint[:], uint16(bucket))
			copy(entry.fingerprint[tagOffset:restOffset], v.tags[i*tagSize:])
			copy(entry.fingerprint[restOffset:], records[i*recordSize:])
			if entry.position < end {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b passage) int { return cmp.Compare(a.position, b.position) })
	return entries, nil
}
