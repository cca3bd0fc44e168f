package bridge

import (
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxRecord is what the byte that holds a record's size can count.
	maxRecord        = 255
	recordsPerBucket = 64
	bucketsPerChunk  = 1024
)

// bucket is the sizes of recordsPerBucket records, and then the records. It is nil while all
// are empty. Nobody changes one: a new bucket takes its place.
type bucket []byte

type chunk [bucketsPerChunk]bucket

// records holds a few bytes for each index, which are empty until set. A record costs its
// size and 1.4 bytes, or nothing if its whole bucket is empty. Clones share a chunk until one of them writes.
type records struct {
	chunks []*chunk
	owned  []bool // whether no clone can see the chunk
}

// record is what to hold for an index.
type record struct {
	index protocol.AccountIndex
	bytes []byte
}

func (t *records) bucket(n int) bucket {
	if c := n / bucketsPerChunk; c < len(t.chunks) && t.chunks[c] != nil {
		return t.chunks[c][n%bucketsPerChunk]
	}
	return nil
}

func (t *records) setBucket(n int, b bucket) {
	c := n / bucketsPerChunk
	for len(t.chunks) <= c {
		t.chunks = append(t.chunks, nil)
		t.owned = append(t.owned, false)
	}
	if !t.owned[c] {
		own := new(chunk)
		if t.chunks[c] != nil {
			*own = *t.chunks[c]
		}
		t.chunks[c] = own
		t.owned[c] = true
	}
	t.chunks[c][n%bucketsPerChunk] = b
}

// start returns where the record in a place begins. For recordsPerBucket, that is where the bucket ends.
func (b bucket) start(place int) int {
	start := recordsPerBucket
	for _, size := range b[:place] {
		start += int(size)
	}
	return start
}

// get returns a record, which the caller must not change.
func (t *records) get(i protocol.AccountIndex) []byte {
	b := t.bucket(int(i / recordsPerBucket))
	if b == nil {
		return nil
	}
	place := int(i % recordsPerBucket)
	return b[b.start(place):][:b[place]]
}

// set copies some records in. Their indexes must ascend.
func (t *records) set(changed ...record) {
	for len(changed) > 0 {
		n := changed[0].index / recordsPerBucket
		count := 1
		for count < len(changed) && changed[count].index/recordsPerBucket == n {
			count++
		}
		old := t.bucket(int(n))
		if made := old.with(changed[:count]); made != nil || old != nil {
			t.setBucket(int(n), made)
		}
		changed = changed[count:]
	}
}

var emptyBucket [recordsPerBucket]byte

// with returns a copy of the bucket in which some records are replaced.
func (b bucket) with(changed []record) bucket {
	if b == nil {
		b = emptyBucket[:]
	}
	size := len(b)
	for _, r := range changed {
		size += len(r.bytes) - int(b[r.index%recordsPerBucket])
	}
	if size == recordsPerBucket {
		return nil
	}
	made := make(bucket, 0, size)
	copied := 0
	for _, r := range changed {
		if len(r.bytes) > maxRecord {
			panic("bridge: a record is too long for its bucket")
		}
		place := int(r.index % recordsPerBucket)
		start := b.start(place)
		made = append(append(made, b[copied:start]...), r.bytes...)
		made[place] = byte(len(r.bytes))
		copied = start + int(b[place])
	}
	return append(made, b[copied:]...)
}

// clone counts as a change to t.
func (t *records) clone() records {
	clear(t.owned)
	return records{chunks: slices.Clone(t.chunks), owned: slices.Clone(t.owned)}
}

func bucketsFor(indexes int) int { return (indexes + recordsPerBucket - 1) / recordsPerBucket }

// write writes the records of so many indexes, as they lie in memory.
func (t *records) write(w *codec.Writer, indexes int) {
	for n := range bucketsFor(indexes) {
		w.Bytes(t.bucket(n))
	}
}

func readRecords(r *codec.Reader, indexes int) (t records) {
	for n := 0; n < bucketsFor(indexes) && r.OK(); n++ {
		switch b := bucket(r.Bytes()); {
		case len(b) == 0:
		case len(b) <= recordsPerBucket || b.start(recordsPerBucket) != len(b):
			r.Fail(errors.New("a bucket's records do not fill it"))
		default:
			t.setBucket(n, b)
		}
	}
	return t
}
