package account

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// PageSize is how many accounts are packed together, and copied together when a clone diverges.
const PageSize = 1024

// page holds PageSize accounts, or fewer if it is the last. It is flat or packed. A flat page has every row in its columns.
// A packed page has there only the rows that it has had to change, and they hide those that are packed (journal/decisions/651).
//
// Invariant of a packed page: the kth account in unpacked has the slot slots[k], and packedSum is the money of all the others.
type page struct {
	columns
	plain      plainGaps
	wideOrders gapLists   // the gaps among an account's orders are in its row, unless its window is wide
	changed    accountSet // since TakeChanged

	packed    packedRows
	packedSum protocol.Amount
	slots     []uint16
	before    [PageSize / 64]uint16 // how many accounts the earlier words of unpacked have
	unpacked  accountSet
}

// flatFields is the size of a page up to packed.id, which is all that a flat one uses.
const flatFields = 304

// row is all of an account but for its plain gaps, and those of a wide window of orders.
type row struct {
	balance protocol.Amount
	next    protocol.Nonce // of plain nonces
	orders  orderMark
	record  []byte // of the gaps among its orders
}

func (r *row) equal(other *row) bool {
	return r.balance == other.balance && r.next == other.next && r.orders == other.orders && bytes.Equal(r.record, other.record)
}

// columns holds rows by slot. So adding up the money, as every block does, reads nothing else.
type columns struct {
	balances []protocol.Amount
	orders   []orderMark
	nexts    []protocol.Nonce // few riders use plain nonces. It is nil while all are 0
	shelf    shelf
}

func newColumns(room int) columns {
	return columns{
		balances: make([]protocol.Amount, 0, room),
		orders:   make([]orderMark, 0, room),
		shelf:    shelf{places: make([]place, 0, room)},
	}
}

// add gives a copy of a row the next slot.
func (c *columns) add(r *row) (slot uint) {
	slot = uint(len(c.balances))
	c.balances = append(c.balances, r.balance)
	c.orders = append(c.orders, r.orders)
	if c.nexts != nil {
		c.nexts = append(c.nexts, 0)
	}
	c.setNext(slot, r.next)
	c.shelf.open()
	if len(r.record) > 0 {
		c.shelf.put(slot, r.record)
	}
	return slot
}

// loadSlot, like all that give a row, fills in its caller's: a copy of the result would cost more than making it.
func (c *columns) loadSlot(r *row, slot uint) {
	r.balance = c.balances[slot]
	r.next = c.nextIn(slot)
	r.orders = c.orders[slot]
	r.record = c.shelf.record(slot)
}

func (c *columns) nextIn(slot uint) protocol.Nonce {
	if c.nexts == nil {
		return 0
	}
	return c.nexts[slot]
}

func (c *columns) setNext(slot uint, next protocol.Nonce) {
	if next == c.nextIn(slot) {
		return
	}
	if c.nexts == nil {
		c.nexts = make([]protocol.Nonce, len(c.balances), cap(c.balances))
	}
	c.nexts[slot] = next
}

// accountSet has a bit for each account of a page.
type accountSet [PageSize / 64]uint64

func (s *accountSet) has(n uint) bool { return s[n/64]>>(n%64)&1 != 0 }
func (s *accountSet) add(n uint)      { s[n/64] |= 1 << (n % 64) }

// all ascends.
func (s *accountSet) all(yield func(uint) bool) {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint(64*w + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// inPage returns the number of an account within its page.
func inPage(i protocol.AccountIndex) uint { return uint(i % PageSize) }

func (p *page) isFlat() bool { return p.packed.id == nil }

func (p *page) isFull() bool { return !p.isFlat() || len(p.balances) == PageSize }

// rank returns how many unpacked accounts come before the nth.
func (p *page) rank(n uint) int {
	return int(p.before[n/64]) + bits.OnesCount64(p.unpacked[n/64]&(1<<(n%64)-1))
}

// slot returns where the columns have the nth account, unless it is only packed.
func (p *page) slot(n uint) (slot uint, found bool) {
	switch {
	case p.isFlat():
		return n, true
	case p.unpacked.has(n):
		return uint(p.slots[p.rank(n)]), true
	}
	return 0, false
}

// load gives the nth account's row. The next write may change its record.
func (p *page) load(r *row, n uint) {
	if slot, found := p.slot(n); found {
		p.loadSlot(r, slot)
	} else {
		p.packed.load(r, n)
	}
}

// The next three are parts of load, and read no other column.

func (p *page) balance(n uint) protocol.Amount {
	if slot, found := p.slot(n); found {
		return p.balances[slot]
	}
	var r row
	p.packed.load(&r, n)
	return r.balance
}

func (p *page) next(n uint) protocol.Nonce {
	if slot, found := p.slot(n); found {
		return p.nextIn(slot)
	}
	var r row
	p.packed.load(&r, n)
	return r.next
}

func (p *page) mark(n uint) orderMark {
	if slot, found := p.slot(n); found {
		return p.orders[slot]
	}
	var r row
	p.packed.load(&r, n)
	return r.orders
}

// unpack returns the slot of the nth account of a packed page, and gives it one if it has none.
func (p *page) unpack(n uint) (slot uint) {
	if slot, found := p.slot(n); found {
		return slot
	}
	var r row
	p.packed.load(&r, n)
	return p.hide(n, r.balance, &r)
}

// hide puts a row in the place of the nth packed one, which has a balance and is not hidden yet.
func (p *page) hide(n uint, packedBalance protocol.Amount, r *row) (slot uint) {
	slot = p.add(r)
	p.packedSum -= packedBalance
	p.slots = slices.Insert(p.slots, p.rank(n), uint16(slot))
	p.unpacked.add(n)
	for w := n/64 + 1; w < uint(len(p.before)); w++ {
		p.before[w]++
	}
	return slot
}

// setPacked replaces every row.
func (p *page) setPacked(rows *packedRows, room int) {
	p.packed = *rows
	p.packedSum = rows.sum
	p.columns = newColumns(room)
	p.slots = make([]uint16, 0, room)
	clear(p.before[:])
	clear(p.unpacked[:])
}

func (p *page) sum() protocol.Amount {
	sum := p.packedSum
	balances := p.balances
	for ; len(balances) >= 8; balances = balances[8:] { // a cache line in few instructions, so that many are fetched at once
		b := (*[8]protocol.Amount)(balances)
		sum += b[0] + b[1] + (b[2] + b[3]) + (b[4] + b[5] + (b[6] + b[7]))
	}
	for _, balance := range balances {
		sum += balance
	}
	return sum
}

// clone only reads p.
func (p *page) clone() *page {
	clone := *p
	clone.balances = slices.Clone(p.balances)
	clone.orders = slices.Clone(p.orders)
	clone.nexts = slices.Clone(p.nexts)
	clone.shelf.shared = true
	clone.plain = p.plain.clone()
	clone.wideOrders = gapLists{gaps: maps.Clone(p.wideOrders.gaps)}
	clone.slots = slices.Clone(p.slots)
	return &clone
}
