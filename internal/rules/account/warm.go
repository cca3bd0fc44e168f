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
		var guesses [WarmAtOnce]Guess
		d.pool.Guess(guesses[:], keys)
		for _, guess := range guesses[:len(keys)] {
			if i := d.indexAt(guess); t != nil && guess.In(d.pages) && t.Has(i) {
				read += t.pages[i/PageSize].touchAccount(int(i % PageSize))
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
			read += t.pages[i/PageSize].touchAccount(int(i % PageSize))
		}
	}
	return read
}

// Prefetch is called before ops[now] is executed, and asks for what later ones will need. It follows
// the way to the record of each sender whose order will change a gap, a step at a time.
func (t *Table) Prefetch(ops []protocol.Op, now int) {
	due := warm.Due(ops, now, 3)
	for i := range due {
		if from := due[i].From; t.Has(from) {
			t.prefetchPage(int(from / PageSize))
			warm.Value(&t.changed[from/64])
		}
	}
	due = warm.Due(ops, now, 2)
	for i := range due {
		if from := due[i].From; t.Has(from) {
			t.pages[from/PageSize].prefetchAccount(uint(from % PageSize))
		}
		if to := due[i].To; t.Has(to) {
			warm.Value(&t.pages[to/PageSize].balances[to%PageSize])
		}
	}
	due = warm.Due(ops, now, 1)
	for i := range due {
		op := &due[i]
		if op.Nonce.IsTry() && t.Has(op.From) && op.Nonce.Order() != t.mark(op.From).next().Order() {
			s := &t.pages[op.From/PageSize].shelf
			s.prefetchRecord(uint(op.From % PageSize))
			if len(s.records) < cap(s.records) {
				warm.Value(&s.records[:cap(s.records)][len(s.records)])
			}
		}
	}
}

// prefetchLeaves is Prefetch for all that the state tree holds of some accounts. They come in pairs, and take less time.
func (t *Table) prefetchLeaves(accounts []int, now int, d *Directory) {
	for _, i := range warm.Due(accounts, now, 2) {
		warm.Value(d.Key(protocol.AccountIndex(i)))
		if i%2 == 0 {
			t.pages[uint(i)/PageSize].prefetchAccount(uint(i) % PageSize)
		}
	}
	for _, i := range warm.Due(accounts, now, 1) {
		t.pages[uint(i)/PageSize].shelf.prefetchRecord(uint(i) % PageSize)
	}
}

// prefetchPage asks for a page's own fields, which span up to four cache lines. A check of a pointer to it would wait for the first.
func (t *Table) prefetchPage(n int) {
	warm.Value(&t.pages[n])
	warm.Value(&t.pages[n].nexts)
	warm.Value(&t.pages[n].shelf.records)
}

func (p *page) prefetchAccount(n uint) {
	warm.Value(&p.balances[n])
	warm.Value(&p.orders[n])
	warm.Value(&p.shelf.places[n])
	if p.nexts != nil {
		warm.Value(&p.nexts[n])
	}
}

func (s *shelf) prefetchRecord(n uint) {
	if at := s.places[n]; at.size() > 0 {
		warm.Value(&s.records[at.start()])
	}
}

func (p *page) touchAccount(n int) uint64 {
	return uint64(p.balances[n]) + uint64(p.orders[n]) + uint64(p.next(protocol.AccountIndex(n))) + uint64(p.shelf.places[n])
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

// Guess is where some state of this process has a key that came after genesis. It takes a Directory to make a Hint of it.
type Guess = keypool.Place

// Guesses returns the guesses for at most WarmAtOnce keys. Any goroutine may call it at any time.
func (g *Genesis) Guesses(keys []*protocol.Key) (guesses [WarmAtOnce]Guess) {
	g.rollupKeys.Guess(guesses[:], keys)
	return guesses
}

// Confirm returns the index of the key that a guess was made for, if that is right for this rollup directory of the same Genesis.
func (d *Directory) Confirm(guess Guess) (protocol.AccountIndex, bool) {
	return d.indexAt(guess), guess.In(d.pages)
}
