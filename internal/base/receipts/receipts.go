// Package receipts keeps on disk what became of each request that a base node has executed.
//
// Headers commit to the state, and the archive has the requests, but neither says whether
// one payment took effect. A record adds that, and points into the archive for the rest.
// Records have a fixed size, so each is found by arithmetic, and nothing is held in memory.
//
// Only blocks that no reorg can reach are executed, so a record never changes, and writing
// it again is harmless. One that was never written, is torn or has rotted fails its
// checksum, and is simply missing. journal/decisions/078 has the alternatives.
package receipts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Record is the outcome of one request, and where its bytes are.
type Record struct {
	Failure     protocol.Code // empty if it took effect
	BatchHeight protocol.Height
	QueueHeight protocol.Height // 0 unless it came through the queue
	// Place is the offset of its operation in the encoding of the batch's block,
	// or else the lowest 32 bits of its index in the queue.
	Place uint32
}

// A record is: outcome u8, batch height u56, blocks in the queue u32, place u32, checksum u32.
const (
	recordSize = 20
	checksumAt = 16
	heightBits = 56
)

// outcomes is part of the format, so it is only ever appended to. 0 is what a hole in the file reads as.
var outcomes = []protocol.Code{
	"missing", "",
	protocol.UnknownAccount, protocol.UnknownPayee, protocol.BadSignature, protocol.Overflow, protocol.ZeroAmount,
	protocol.BadKey, protocol.NonceUsed, protocol.Expired, protocol.InsufficientFunds, protocol.BelowFee,
}

// Table is a file of numbered records. It is safe for concurrent use.
type Table struct{ file disk.File }

// Open returns the table at path, which it creates if need be.
func Open(path string) (*Table, error) {
	file, err := disk.Dir(filepath.Dir(path)).OpenOrCreate(filepath.Base(path))
	if err != nil {
		return nil, fmt.Errorf("opening a table of receipts: %w", err)
	}
	return &Table{file: file}, nil
}

// Put writes records with consecutive numbers. They survive a power cut only after Sync.
func (t *Table) Put(first uint64, records []Record) error {
	encoded := make([]byte, len(records)*recordSize)
	for i := range records {
		records[i].encode(encoded[i*recordSize:][:recordSize], first+uint64(i))
	}
	_, err := t.file.WriteAt(encoded, int64(first)*recordSize)
	if err != nil {
		return fmt.Errorf("writing the receipts from %d: %w", first, err)
	}
	return nil
}

// Get returns a record, or false if the table has no sound copy of it.
func (t *Table) Get(number uint64) (Record, bool) {
	if number >= math.MaxInt64/recordSize {
		return Record{}, false
	}
	encoded := make([]byte, recordSize)
	if _, err := t.file.ReadAt(encoded, int64(number)*recordSize); err != nil {
		return Record{}, false
	}
	outcome := int(encoded[0])
	if outcome == 0 || outcome >= len(outcomes) || binary.BigEndian.Uint32(encoded[checksumAt:]) != checksum(encoded, number) {
		return Record{}, false
	}
	record := Record{
		Failure:     outcomes[outcome],
		BatchHeight: protocol.Height(binary.BigEndian.Uint64(encoded) & (1<<heightBits - 1)),
		Place:       binary.BigEndian.Uint32(encoded[12:]),
	}
	if waited := binary.BigEndian.Uint32(encoded[8:]); waited > 0 {
		record.QueueHeight = record.BatchHeight - protocol.Height(waited)
	}
	return record, true
}

// Sync makes every record that has been put survive a power cut.
func (t *Table) Sync() error { return t.file.Sync() }

// Close syncs and closes the table.
func (t *Table) Close() error { return errors.Join(t.file.Sync(), t.file.Close()) }

// encode leaves a hole for a record that the format cannot hold.
func (r *Record) encode(out []byte, number uint64) {
	var waited protocol.Height
	if r.QueueHeight != 0 {
		waited = r.BatchHeight - r.QueueHeight
	}
	outcome := slices.Index(outcomes, r.Failure)
	if outcome < 0 || waited > math.MaxUint32 {
		return
	}
	binary.BigEndian.PutUint64(out, uint64(outcome)<<heightBits|uint64(r.BatchHeight))
	binary.BigEndian.PutUint32(out[8:], uint32(waited))
	binary.BigEndian.PutUint32(out[12:], r.Place)
	binary.BigEndian.PutUint32(out[checksumAt:], checksum(out, number))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum starts from the record's number, so that one in the wrong place fails too.
func checksum(encoded []byte, number uint64) uint32 {
	return crc32.Update(uint32(number), castagnoli, encoded[:checksumAt])
}
