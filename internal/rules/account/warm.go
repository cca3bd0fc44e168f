package account

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// WarmAtOnce is how many accounts it pays to warm together.
const WarmAtOnce = 64

// Warm brings into the processor's cache what finding some keys, and then moving
// money between their accounts, will read. It changes nothing, and t may be nil.
//
// Among millions of accounts that is three misses for each, and each needs the one
// before. Taken in stages, with no branch on what was read, the misses of different
// keys overlap. Accounts opened after genesis are left out. The result means
// nothing: it keeps the compiler from leaving out the reads.
//
//go:noinline
func Warm(d *Directory, t *Table, keys []*protocol.Key) (read uint64) {
	x := d.genesis
	if d.fromGenesis == 0 || len(keys) == 0 {
		return 0
	}
	var scratch [WarmAtOnce]int
	places := scratch[:min(len(keys), WarmAtOnce)]
	for i := range places {
		places[i] = x.home(keys[i])
	}
	// A key is nearly always in its home slot or the next.
	var candidates [2 * WarmAtOnce]uint32
	for i, at := range places {
		candidates[2*i] = x.slots[at]
		candidates[2*i+1] = x.slots[(at+1)&(len(x.slots)-1)]
	}
	for _, slot := range candidates[:2*len(places)] {
		i := min(max(slot, 1), uint32(d.fromGenesis)) - 1
		key := &x.keys[i]
		read += uint64(key[0]) + uint64(key[len(key)-1])
		if t != nil {
			read += t.pages[i/PageSize].touchAccount(int(i % PageSize))
		}
	}
	return read
}

// Touch is Warm for operations. It follows the way to the record of each sender whose order will change a gap.
//
//go:noinline
func (t *Table) Touch(ops []protocol.Op) (read uint64) {
	for first := 0; first < len(ops); first += WarmAtOnce { // slices.Chunk would move the operations to the heap
		some := ops[first:min(first+WarmAtOnce, len(ops))]
		for i := range some {
			if from := some[i].From; t.Has(from) {
				read += t.pages[from/PageSize].touch() + t.changed[from/64]
			}
		}
		for i := range some {
			if from := some[i].From; t.Has(from) {
				read += t.pages[from/PageSize].touchAccount(int(from % PageSize))
			}
		}
		for i := range some {
			if to := some[i].To; t.Has(to) {
				read += uint64(t.Balance(to)) + t.changed[to/64]
			}
		}
		for i := range some {
			op := &some[i]
			if op.Nonce.IsTry() && t.Has(op.From) && op.Nonce.Order() != t.mark(op.From).next().Order() {
				s := &t.pages[op.From/PageSize].shelf
				read += s.touch(s.places[op.From%PageSize].start()) + s.touch(len(s.records)-1)
			}
		}
	}
	return read
}

// touch reads each cache line of the page itself.
func (p *page) touch() uint64 {
	return uint64(len(p.balances)+len(p.shelf.places)) + uint64(p.shelf.holes)
}

func (p *page) touchAccount(n int) uint64 {
	return uint64(p.balances[n]) + uint64(p.orders[n]) + uint64(p.next(protocol.AccountIndex(n))) + uint64(p.shelf.places[n])
}

func (s *shelf) touch(at int) uint64 {
	if uint(at) < uint(len(s.records)) {
		return uint64(s.records[at])
	}
	return 0
}

// Hint is one more than the index of an account that is open at genesis, and so in every state, or else 0.
type Hint uint32

// Index is for a hint other than 0.
func (h Hint) Index() protocol.AccountIndex { return protocol.AccountIndex(h - 1) }

// HintAt returns the hint for an index.
func (g *Genesis) HintAt(i protocol.AccountIndex) Hint {
	if uint64(i) >= uint64(len(g.Balances)) {
		return 0
	}
	return Hint(i + 1)
}

// Hints returns the hints for at most WarmAtOnce keys.
func (g *Genesis) Hints(keys []*protocol.Key) (hints [WarmAtOnce]Hint) {
	d := g.RollupDirectory()
	Warm(&d, nil, keys)
	for n, key := range keys {
		if i, found := d.Find(key); found {
			hints[n] = g.HintAt(i)
		}
	}
	return hints
}

// TouchLeaves is Touch for all that the state tree holds of up to WarmAtOnce accounts, but for their keys.
//
//go:noinline
func (t *Table) TouchLeaves(accounts []int) (read uint64) {
	for _, i := range accounts {
		read += t.pages[uint(i)/PageSize].touchAccount(int(uint(i) % PageSize))
	}
	for _, i := range accounts {
		s := &t.pages[uint(i)/PageSize].shelf
		read += s.touch(s.places[uint(i)%PageSize].start())
	}
	return read
}
