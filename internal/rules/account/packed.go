package account

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A packed row begins with the size of its record on the shelf, above a flag for each field that may be left out as 0.
const (
	hasNext = 1 << iota
	hasOrders
	recordUnit
)

// pagesPerRound are read while as many before them are unpacked.
const pagesPerRound = 128

var errBadPage = errors.New("a packed page of accounts is malformed")

// WritePacked writes every account much as it lies in memory, which is smaller and quicker than Write.
// ReadPackedTable does not look inside the windows, so this is only for a node's own files and its Raft group.
func (t *Table) WritePacked(w *codec.Writer) {
	w.Len(t.length)
	var packed []byte
	for n := range t.pages {
		p := &t.pages[n]
		packed = p.appendRows(packed[:0])
		w.Bytes(packed)
		p.plain.write(w)
		p.wideOrders.write(w)
	}
}

func (p *page) appendRows(packed []byte) []byte {
	for i, orders := range p.orders {
		next := p.next(protocol.AccountIndex(i))
		record := p.shelf.record(protocol.AccountIndex(i))
		head := uint64(len(record))*recordUnit + min(uint64(next), 1)*hasNext + min(uint64(orders), 1)*hasOrders
		packed = binary.AppendUvarint(packed, head)
		packed = binary.AppendUvarint(packed, uint64(p.balances[i]))
		if next != 0 {
			packed = binary.AppendUvarint(packed, uint64(next))
		}
		if orders != 0 {
			packed = binary.AppendUvarint(packed, uint64(orders))
		}
		packed = append(packed, record...)
	}
	return packed
}

func (l *gapLists) write(w *codec.Writer) {
	w.Len(len(l.gaps))
	for _, i := range slices.Sorted(maps.Keys(l.gaps)) {
		w.Uint(uint64(i))
		writeGaps(w, l.gaps[i])
	}
}

// ReadPackedTable reads what WritePacked wrote. No account counts as changed.
func ReadPackedTable(r *codec.Reader, run parallel.Runner) Table {
	var t Table
	var total protocol.Amount
	var due []packedPage
	for left := r.Uint(); (left > 0 || len(due) > 0) && r.OK(); {
		var next []packedPage
		run(1+len(due), func(job int) {
			if job > 0 {
				due[job-1].unpack()
				return
			}
			for ; left > 0 && len(next) < pagesPerRound && r.OK(); left -= min(left, PageSize) {
				next = append(next, readPackedPage(r, int(min(left, PageSize))))
			}
		})
		for _, p := range due {
			sum, fits := total.Plus(p.total)
			if !fits {
				r.Fail(errBadPage)
			}
			r.Fail(p.err)
			total = sum
			t.pages = append(t.pages, p.page)
			t.owned = append(t.owned, true)
			t.length += p.size
		}
		due = next
	}
	t.changed = make([]uint64, (t.length+63)/64)
	return t
}

// packedPage is a page whose rows any core can unpack.
type packedPage struct {
	page
	size   int
	packed []byte
	total  protocol.Amount // of its balances
	err    error
}

func readPackedPage(r *codec.Reader, size int) packedPage {
	p := packedPage{size: size, packed: r.Bytes()}
	p.plain.read(r)
	p.wideOrders.read(r)
	return p
}

func (p *packedPage) unpack() {
	filled := newPage(p.size, p.size)
	filled.plain = p.plain
	filled.wideOrders = p.wideOrders
	var total protocol.Amount // apart from the next page's, which another core is adding to
	p.err = filled.fillRows(p.packed, &total)
	p.page = filled
	p.total = total
}

// fillRows adds the balances to total.
func (p *page) fillRows(packed []byte, total *protocol.Amount) error {
	d := fields.NewDecoder(packed)
	records := make([]byte, 0, len(packed))
	for n := range p.balances {
		record := p.fillRow(n, &d, total)
		p.shelf.places[n] = placeOf(len(records), len(record))
		records = append(records, record...)
	}
	p.shelf.records = append(p.shelf.records, records...)
	if d.Failed() || d.More() {
		return errBadPage
	}
	return nil
}

func (p *page) fillRow(n int, d *fields.Decoder, total *protocol.Amount) (record []byte) {
	head := d.Varint()
	p.balances[n] = protocol.Amount(d.Varint())
	if head&hasNext != 0 {
		p.setNext(protocol.AccountIndex(n), protocol.Nonce(d.Varint()))
	}
	if head&hasOrders != 0 {
		p.orders[n] = orderMark(d.Varint())
	}
	sum, fits := total.Plus(p.balances[n])
	*total = sum
	d.Require(fits && head/recordUnit <= maxRecord)
	return d.Bytes(head / recordUnit)
}

func (l *gapLists) read(r *codec.Reader) {
	for range r.Each {
		i := protocol.AccountIndex(r.Uint())
		l.set(i, readGaps(r, nil))
	}
}
