package account

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxRecord bounds the packed gaps of one account.
	maxRecord = wideWindow * 2 * (binary.MaxVarintLen64 + 1)
	sizeBits  = 9
	_         = uint(1<<sizeBits - 1 - maxRecord)

	// A shelf is copied with room for one part in so many more than it holds, and again if that much of it is holes.
	slackShare = 32
)

// shelf holds a record for each slot of a page, in any order, with holes where some have been replaced.
// Nearly every rider has gaps among her orders, so a slice for each, or for each few, would give
// the garbage collector millions of pointers to follow (journal/decisions/102 and 244).
type shelf struct {
	places  []place
	records []byte
	holes   int32 // their bytes
	// shared says that another page can see it. Few fares change a gap, so a page that is copied goes on sharing its shelf until one does.
	shared bool
}

// place is where a record starts, above its size.
type place uint32

func placeOf(start, size int) place { return place(start<<sizeBits | size) }

func (p place) start() int { return int(p >> sizeBits) }
func (p place) size() int  { return int(p % (1 << sizeBits)) }

func (s *shelf) record(slot uint) []byte {
	at := s.places[slot]
	return s.records[at.start():][:at.size()]
}

// open adds an account, whose record is empty.
func (s *shelf) open() {
	s.unshare()
	s.places = append(s.places, 0)
}

// put replaces a record. It seldom copies the shelf: with a copy for each
// payment, a block of payments that skip orders would outlast a block's time (P9).
func (s *shelf) put(slot uint, record []byte) {
	s.unshare()
	at := &s.places[slot]
	if len(record) <= at.size() {
		s.holes += int32(at.size() - len(record))
		*at = placeOf(at.start(), copy(s.records[at.start():], record))
	} else {
		if len(record) > cap(s.records)-len(s.records) {
			s.moveRecords()
		}
		s.holes += int32(at.size())
		*at = placeOf(len(s.records), len(record))
		s.records = append(s.records, record...)
	}
	if int(s.holes) > len(s.records)/slackShare+maxRecord {
		s.moveRecords()
	}
}

func (s *shelf) unshare() {
	if s.shared {
		s.shared = false
		s.places = slices.Clone(s.places)
		s.moveRecords()
	}
}

// moveRecords leaves out the holes, and makes room for any one record.
func (s *shelf) moveRecords() {
	old := s.records
	size := len(old) - int(s.holes)
	s.records = slices.Grow([]byte(nil), size+size/slackShare+maxRecord)
	if s.holes == 0 {
		s.records = append(s.records, old...)
		return
	}
	var from, to int // of a run of records that lie together, as most still do since the last move
	for n, at := range s.places {
		if at.start() != to {
			s.records = append(s.records, old[from:to]...)
			from = at.start()
			to = from
		}
		s.places[n] = placeOf(len(s.records)+to-from, at.size())
		to += at.size()
	}
	s.records = append(s.records, old[from:to]...)
	s.holes = 0
}

// anchor returns where a record is measured from: a round number at or a little above the window's
// Next. A wallet that counts passes one in 2^19 orders, and until then its record stays as it is.
func anchor(next protocol.Nonce) protocol.Nonce {
	const step = 1 << 24
	return (next + step - 1) &^ (step - 1)
}

// pack appends the record of a window: the distances between the edges of its gaps, from the anchor down.
func pack(record []byte, window protocol.Orders) []byte {
	edge := anchor(window.Next)
	for _, gap := range slices.Backward(window.Gaps) {
		record = appendDistance(appendDistance(record, edge-gap.To), gap.To-gap.From)
		edge = gap.From
	}
	return record
}

// unpack reverses pack, into the memory of scratch if that has room.
func unpack(scratch []protocol.Gap, record []byte, next protocol.Nonce) []protocol.Gap {
	gaps := scratch[:0]
	for edge := anchor(next); len(record) > 0; {
		var used, unused protocol.Nonce
		used, record = cutDistance(record)
		unused, record = cutDistance(record)
		gaps = append(gaps, protocol.Gap{From: edge - used - unused, To: edge - used})
		edge -= used + unused
	}
	slices.Reverse(gaps)
	return gaps
}

// appendDistance counts in whole orders, with a bit that says whether a byte of odd tries follows.
func appendDistance(record []byte, distance protocol.Nonce) []byte {
	orders := uint64(distance / protocol.Tries)
	tries := byte(distance % protocol.Tries)
	if tries == 0 {
		return binary.AppendUvarint(record, orders<<1)
	}
	return append(binary.AppendUvarint(record, orders<<1|1), tries)
}

func cutDistance(record []byte) (distance protocol.Nonce, rest []byte) {
	value, size := binary.Uvarint(record)
	distance = protocol.Nonce(value>>1) * protocol.Tries
	if value&1 == 0 {
		return distance, record[size:]
	}
	return distance + protocol.Nonce(record[size]), record[size+1:]
}
