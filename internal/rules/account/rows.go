package account

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A packed row begins with the size of its record, above a flag for each field that may be left out as 0.
const (
	hasNext = 1 << iota
	hasOrders
	recordUnit
)

const (
	maxPackedRow = 4*binary.MaxVarintLen64 + maxRecord
	// rowsPerGroup are so few that 16 bits reach from the first to any other.
	rowsPerGroup = 128
	_            = uint16(rowsPerGroup * maxPackedRow)
)

var errBadPage = errors.New("a packed page of accounts is malformed")

func (r *row) appendTo(packed []byte) []byte {
	head := uint64(len(r.record))*recordUnit + min(uint64(r.next), 1)*hasNext + min(uint64(r.orders), 1)*hasOrders
	packed = binary.AppendUvarint(packed, head)
	packed = binary.AppendUvarint(packed, uint64(r.balance))
	if r.next != 0 {
		packed = binary.AppendUvarint(packed, uint64(r.next))
	}
	if r.orders != 0 {
		packed = binary.AppendUvarint(packed, uint64(r.orders))
	}
	return append(packed, r.record...)
}

func (r *row) decode(d *fields.Decoder) {
	head := d.Varint()
	r.balance = protocol.Amount(d.Varint())
	r.next = 0
	r.orders = 0
	if head&hasNext != 0 {
		r.next = protocol.Nonce(d.Varint())
	}
	if head&hasOrders != 0 {
		r.orders = orderMark(d.Varint())
	}
	d.Require(head/recordUnit <= maxRecord)
	r.record = d.Bytes(head / recordUnit)
}

// packedRows is the rows of a full page, as a snapshot has them. It never changes, so any tables may share it.
type packedRows struct {
	id     *byte // the same in every copy, and in no other packedRows. It keeps none of the rest alive
	data   []byte
	starts *[PageSize]uint16 // of each row, from that of its group
	groups [PageSize / rowsPerGroup]uint32
	sum    protocol.Amount
}

func newPackedRows() *packedRows { return &packedRows{id: new(byte), starts: new([PageSize]uint16)} }

func (p *packedRows) start(n uint) int {
	if n == PageSize {
		return len(p.data)
	}
	return int(p.groups[n/rowsPerGroup]) + int(p.starts[n])
}

// setStart takes the rows in order. It does nothing if p is nil.
func (p *packedRows) setStart(n uint, start int) {
	if p == nil {
		return
	}
	if n%rowsPerGroup == 0 {
		p.groups[n/rowsPerGroup] = uint32(start)
	}
	p.starts[n] = uint16(uint32(start) - p.groups[n/rowsPerGroup])
}

func (p *packedRows) load(r *row, n uint) {
	d := fields.NewDecoder(p.data[p.start(n):])
	r.decode(&d)
}

// appendRows packs a page into an empty slice, and sets the starts of into, which may be nil.
func (p *page) appendRows(packed []byte, into *packedRows) []byte {
	var next uint
	appendSlot := func(slot uint) {
		into.setStart(next, len(packed))
		var r row
		p.loadSlot(&r, slot)
		packed = r.appendTo(packed)
		next++
	}
	if p.isFlat() {
		for slot := range uint(len(p.balances)) {
			appendSlot(slot)
		}
		return packed
	}
	copyUpTo := func(end uint) {
		from := p.packed.start(next)
		for n := next; n < end && into != nil; n++ {
			into.setStart(n, p.packed.start(n)-from+len(packed))
		}
		packed = append(packed, p.packed.data[from:p.packed.start(end)]...)
		next = end
	}
	for n := range p.unpacked.all {
		copyUpTo(n)
		appendSlot(uint(p.slots[p.rank(n)]))
	}
	copyUpTo(PageSize)
	return packed
}

// pack packs a full page anew, with the use of some room that it may grow.
func (p *page) pack(room *[]byte) *packedRows {
	rows := newPackedRows()
	*room = p.appendRows((*room)[:0], rows)
	rows.data = bytes.Clone(*room)
	rows.sum = p.sum()
	p.setPacked(rows, 0)
	return rows
}

// readRows sets the rows of an empty page, which keeps data unless it is to be flat. It returns their money.
func (p *page) readRows(data []byte, count int, flat bool) (sum protocol.Amount, err error) {
	var rows *packedRows
	if flat {
		p.columns = newColumns(count)
		p.shelf.records = make([]byte, 0, len(data))
	} else {
		rows = newPackedRows()
	}
	d := fields.NewDecoder(data)
	for n := range uint(count) {
		rows.setStart(n, len(data)-len(d.Rest()))
		var r row
		r.decode(&d)
		total, fits := sum.Plus(r.balance)
		sum = total
		d.Require(fits)
		if flat {
			p.add(&r)
		}
	}
	if d.Failed() || d.More() {
		return 0, errBadPage
	}
	if flat {
		p.shelf.records = bytes.Clone(p.shelf.records)
		return sum, nil
	}
	rows.data = data
	rows.sum = sum
	p.setPacked(rows, 0)
	return sum, nil
}
