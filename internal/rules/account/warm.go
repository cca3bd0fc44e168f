package account

import (
	"github.com/kestrel-transit/kestrel/internal/kit/keypool"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/protocol"
)

// WarmAtOnce is how many accounts it pays to warm together.
const WarmAtOnce = keypool.AtOnce

// Warm brings into the processor's cache what finding some keys, and then moving
// money between their accounts, will read. It changes nothing, and t may be nil.
//
// Among millions of accounts that is three misses for each, and each needs the one
// before. Taken in stages, with no branch on what was read, the misses of different
// keys overlap. The result means nothing: it keeps the compiler from leaving out the reads.
//
//go:noinline
func Warm(d *Directory, t *Table, keys []*protocol.Key) (read uint64) {
	keys = keys[:min(len(keys), WarmAtOnce)]
	if len(d.pages) > 0 {
		var guesses [WarmAtOnce]keypool.Place
		d.pool.Guess(guesses[:], keys)
		for _, guess := range guesses[:len(keys)] {
			if i := d.indexAt(guess); t != nil && guess.In(d.pages) && t.Has(i) {
				read += t.pages[i/PageSize].touchAccount(uint(i % PageSize))
			}
		}
	}
	x := d.genesis
	if d.fromGenesis == 0 || len(keys) == 0 {
		return read
	}
	var scratch [WarmAtOnce]int
	places := scratch[:len(keys)]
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
			read += t.pages[i/PageSize].touchAccount(uint(i % PageSize))
		}
	}
	return read
}

// Prefetch is called before ops[now] is executed, and asks for what later ones will need. It follows
// the way to each account's row, and to the record of each sender whose order will change a gap, a step at a time.
func (t *Table) Prefetch(ops []protocol.Op, now int) {
	if len(warm.Due(ops, now, 0)) == 0 {
		return
	}
	if len(t.pages) > flatPages {
		t.forParties(warm.Due(ops, now, 5), func(i protocol.AccountIndex) { warm.Value(&t.pages[i/PageSize]) })
		t.forParties(warm.Due(ops, now, 4), func(i protocol.AccountIndex) { warm.Object(t.pages[i/PageSize]) })
		t.forParties(warm.Due(ops, now, 3), func(i protocol.AccountIndex) { t.pages[i/PageSize].prefetchWay(inPage(i), true) })
	} else {
		due := warm.Due(ops, now, 3)
		for i := range due {
			if from := due[i].From; t.Has(from) {
				warm.Front(t.pages[from/PageSize], flatFields)
			}
		}
	}
	due := warm.Due(ops, now, 2)
	for i := range due {
		if from := due[i].From; t.Has(from) {
			t.pages[from/PageSize].prefetchRow(inPage(from))
		}
		if to := due[i].To; t.Has(to) {
			if p := t.pages[to/PageSize]; p.isFlat() {
				warm.Value(&p.balances[inPage(to)])
			} else {
				p.prefetchRow(inPage(to))
			}
		}
	}
	due = warm.Due(ops, now, 1)
	for i := range due {
		op := &due[i]
		if !op.Nonce.IsTry() || !t.Has(op.From) {
			continue
		}
		p := t.pages[op.From/PageSize]
		if slot, found := p.slot(inPage(op.From)); found && op.Nonce.Order() != p.orders[slot].next().Order() {
			p.shelf.prefetchRecord(slot)
			prefetchEnd(p.shelf.records)
		}
	}
}

func (t *Table) forParties(ops []protocol.Op, visit func(protocol.AccountIndex)) {
	for i := range ops {
		if t.Has(ops[i].From) {
			visit(ops[i].From)
		}
		if t.Has(ops[i].To) {
			visit(ops[i].To)
		}
	}
}

// prefetchLeaves is Prefetch for all that the state tree holds of some accounts. They come in pairs or longer runs, and take less time.
func (t *Table) prefetchLeaves(accounts []int, now int, d *Directory) {
	if len(t.pages) > flatPages {
		for _, i := range warm.Due(accounts, now, 4) {
			if i%8 == 0 {
				warm.Object(t.pages[uint(i)/PageSize])
			}
		}
		for _, i := range warm.Due(accounts, now, 3) {
			t.pages[uint(i)/PageSize].prefetchWay(uint(i)%PageSize, false)
		}
	}
	for _, i := range warm.Due(accounts, now, 2) {
		warm.Value(d.Key(protocol.AccountIndex(i)))
		if p := t.pages[uint(i)/PageSize]; i%2 == 0 || !p.isFlat() {
			p.prefetchRow(uint(i) % PageSize)
		}
	}
	for _, i := range warm.Due(accounts, now, 1) {
		p := t.pages[uint(i)/PageSize]
		if slot, found := p.slot(uint(i) % PageSize); found {
			p.shelf.prefetchRecord(slot)
		}
	}
}

// warmRows asks for the rows of a few accounts, a step at a time.
func (t *Table) warmRows(accounts []int, forWriting bool) {
	for _, i := range accounts {
		warm.Object(t.pages[i/PageSize])
	}
	for _, i := range accounts {
		t.pages[i/PageSize].prefetchWay(uint(i%PageSize), forWriting)
	}
	for _, i := range accounts {
		t.pages[i/PageSize].prefetchRow(uint(i % PageSize))
	}
}

func (t *Table) prefetchChanged(pages []int, now int) {
	for _, n := range warm.Due(pages, now, 1) {
		warm.Front(t.pages[n], flatFields)
	}
}

// prefetchWay asks for what says where a row is in a packed page, and for the room that it will be unpacked into.
func (p *page) prefetchWay(n uint, forWriting bool) {
	switch {
	case p.isFlat():
	case p.unpacked.has(n):
		warm.Value(&p.slots[p.rank(n)])
	default:
		warm.Value(&p.packed.starts[n])
		if forWriting {
			prefetchEnd(p.slots[:p.rank(n)])
			prefetchEnd(p.slots)
			prefetchEnd(p.balances)
			prefetchEnd(p.orders)
			prefetchEnd(p.shelf.places)
			prefetchEnd(p.shelf.records)
		}
	}
}

// prefetchEnd asks for where append will write.
func prefetchEnd[T any](list []T) {
	if len(list) < cap(list) {
		warm.Value(&list[:cap(list)][len(list)])
	}
}

func (p *page) prefetchRow(n uint) {
	slot, found := p.slot(n)
	if !found {
		p.packed.prefetch(n)
		return
	}
	warm.Value(&p.balances[slot])
	warm.Value(&p.orders[slot])
	warm.Value(&p.shelf.places[slot])
	if p.nexts != nil {
		warm.Value(&p.nexts[slot])
	}
}

func (p *packedRows) prefetch(n uint) {
	const usualRow = 40
	if rest := p.data[p.start(n):]; len(rest) >= usualRow {
		warm.Value((*[usualRow]byte)(rest))
	}
}

func (s *shelf) prefetchRecord(slot uint) {
	if at := s.places[slot]; at.size() > 0 {
		warm.Value(&s.records[at.start()])
	}
}

func (p *page) touchAccount(n uint) uint64 {
	slot, found := p.slot(n)
	if !found {
		return uint64(p.packed.data[p.packed.start(n)])
	}
	return uint64(p.balances[slot]) + uint64(p.orders[slot]) + uint64(p.nextIn(slot)) + uint64(p.shelf.places[slot])
}

// Hint is one more than the index of an open account, or else 0. Those that a Genesis gives hold in every state.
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

// HintsAmong is Hints for a rollup directory's keys, but for the newest few. Deposits number them in the queue's
// order, so each hint names its key in every state that has got so far. Its account may not be open yet.
func (g *Genesis) HintsAmong(known *Keys, keys []*protocol.Key) (hints [WarmAtOnce]Hint) {
	hints = g.Hints(keys)
	if len(known.pages) == 0 {
		return hints
	}
	var places [WarmAtOnce]keypool.Place
	known.pool.Guess(places[:], keys)
	for n, place := range places[:len(keys)] {
		if place.In(known.pages) {
			hints[n] = Hint(len(known.genesis)) + Hint(place.Position)
		}
	}
	return hints
}
