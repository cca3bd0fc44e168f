// Package account stores millions of accounts in flat memory, for the rollup
// and the base chain alike: a Directory turns keys into indexes, and a Table
// holds a balance and two nonce windows at each index. Both are cheap to clone,
// which is how snapshots, rebases and reorgs avoid needing any undo logic.
package account

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/keypool"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Genesis is a genesis with its keys indexed. Every state in a process shares
// one copy, and through it one copy of the keys that came later.
type Genesis struct {
	*protocol.Genesis
	Chain protocol.Hash
	// Spill may be set before any state is made.
	Spill Spill
	index index

	rollupKeys, baseKeys *keypool.Pool
}

// Spill is offered each run of the queue's entries, with the number that wait ahead of it. If it keeps them outside memory, it
// returns what gives them back exactly, at any time and to any goroutine. Otherwise it returns nil. So no result depends on it.
type Spill func(entries []protocol.Entry, ahead int) (recall func() []protocol.Entry)

// IndexGenesis indexes a valid genesis. It fails if a key is listed twice.
func IndexGenesis(g *protocol.Genesis) (*Genesis, error) { return IndexGenesisOn(g, inTurn) }

// IndexGenesisOn is IndexGenesis on many cores.
func IndexGenesisOn(g *protocol.Genesis, run parallel.Runner) (*Genesis, error) {
	indexed := &Genesis{Genesis: g, Chain: g.Params.Chain(), index: index{keys: g.Keys}, rollupKeys: new(keypool.Pool), baseKeys: new(keypool.Pool)}
	if twice := indexed.index.rebuild(run); twice != nil {
		return nil, protocol.Malformed.With("the genesis lists key %v twice", *twice)
	}
	return indexed, nil
}

// DecodeGenesis decodes, validates and indexes a genesis file. It keeps none of encoded.
func DecodeGenesis(encoded []byte, run parallel.Runner) (*Genesis, error) {
	g, err := protocol.DecodeGenesisOn(encoded, run)
	if err != nil {
		return nil, err
	}
	return IndexGenesisOn(g, run)
}

// RollupDirectory returns a new directory of the accounts open at genesis.
func (g *Genesis) RollupDirectory() Directory {
	return Directory{genesis: &g.index, fromGenesis: len(g.Balances), pool: g.rollupKeys}
}

// BaseDirectory returns a new directory of every key in the genesis.
func (g *Genesis) BaseDirectory() Directory {
	return Directory{genesis: &g.index, fromGenesis: len(g.Keys), pool: g.baseKeys}
}

// Directory numbers keys in the order in which they were added: those of the genesis, then whole pages in a pool, and then
// a tail of its own. Directories that add the same keys get the same pages, be they clones or not (journal/decisions/650).
type Directory struct {
	genesis     *index
	fromGenesis int // how many of the genesis keys count
	pool        *keypool.Pool
	pages       []keypool.PageID // its elements never change, nor do the tail's keys
	tail        index            // less than a page
}

// Len returns the number of keys.
func (d *Directory) Len() int { return d.beforeTail() + len(d.tail.keys) }

func (d *Directory) beforeTail() int { return d.fromGenesis + len(d.pages)*keypool.PageSize }

// Key returns nil for an index that has none. The caller must not change it.
func (d *Directory) Key(i protocol.AccountIndex) *protocol.Key {
	if uint(i) < uint(d.fromGenesis) {
		return &d.genesis.keys[i]
	}
	return laterKey(d.pool, d.pages, d.tail.keys, uint(i)-uint(d.fromGenesis))
}

// laterKey returns nil past the end of the tail.
func laterKey(pool *keypool.Pool, pages []keypool.PageID, tail []protocol.Key, n uint) *protocol.Key {
	if page := n / keypool.PageSize; page < uint(len(pages)) {
		return &pool.Page(pages[page])[n%keypool.PageSize]
	}
	n -= uint(len(pages)) * keypool.PageSize
	if n < uint(len(tail)) {
		return &tail[n]
	}
	return nil
}

// Keys is the keys that a directory had at some time. It may be read while that moves on.
type Keys struct {
	genesis, tail []protocol.Key
	pool          *keypool.Pool
	pages         []keypool.PageID
}

// Keys costs nothing.
func (d *Directory) Keys() Keys {
	return Keys{genesis: d.genesis.keys[:d.fromGenesis], tail: d.tail.keys, pool: d.pool, pages: d.pages}
}

// Len returns the number of keys.
func (k *Keys) Len() int { return len(k.genesis) + len(k.pages)*keypool.PageSize + len(k.tail) }

// Key returns nil for an index that has none. The caller must not change it.
func (k *Keys) Key(i protocol.AccountIndex) *protocol.Key {
	if uint(i) < uint(len(k.genesis)) {
		return &k.genesis[i]
	}
	return laterKey(k.pool, k.pages, k.tail, uint(i)-uint(len(k.genesis)))
}

// Find returns the index of key.
func (d *Directory) Find(key *protocol.Key) (protocol.AccountIndex, bool) {
	if i, found := d.genesis.find(key); found && i < d.fromGenesis {
		return protocol.AccountIndex(i), true
	}
	if len(d.pages) > 0 {
		if place := d.pool.Find(key, d.pages); place.Position != 0 {
			return d.indexAt(place), true
		}
	}
	i, found := d.tail.find(key)
	return protocol.AccountIndex(d.beforeTail() + i), found
}

func (d *Directory) indexAt(place keypool.Place) protocol.AccountIndex {
	return protocol.AccountIndex(d.fromGenesis) + protocol.AccountIndex(place.Position-1)
}

// Has reports whether key has an index.
func (d *Directory) Has(key *protocol.Key) bool {
	_, found := d.Find(key)
	return found
}

// Add returns the index of key, giving it the next one if it has none.
func (d *Directory) Add(key *protocol.Key) protocol.AccountIndex {
	if i, found := d.Find(key); found {
		return i
	}
	d.tail.add(key)
	if len(d.tail.keys) == keypool.PageSize {
		d.pages = d.pool.Add(d.pages, []*keypool.Page{(*keypool.Page)(d.tail.keys)}, inTurn)
		clear(d.tail.slots)
		d.tail.keys = make([]protocol.Key, 0, keypool.PageSize)
	}
	return protocol.AccountIndex(d.Len() - 1)
}

// Clone returns a directory that is independent of d from now on.
func (d *Directory) Clone() Directory {
	clone := *d
	clone.pages = slices.Clip(d.pages)
	clone.tail = index{keys: slices.Clip(d.tail.keys), slots: slices.Clone(d.tail.slots)}
	return clone
}

// Later returns how many keys were added after genesis.
func (d *Directory) Later() int { return d.Len() - d.fromGenesis }

// Write writes the keys that were added after genesis.
func (d *Directory) Write(w *codec.Writer) {
	w.Len(d.Later())
	d.WriteKeys(w, 0, d.Later())
}

// WriteKeys writes some of the keys that were added after genesis, and not their count.
func (d *Directory) WriteKeys(w *codec.Writer, from, to int) {
	for i := from; i < to; i++ {
		w.Fixed(d.Key(protocol.AccountIndex(d.fromGenesis + i))[:])
	}
}

// Read adds to a new directory the keys that Write wrote.
func (d *Directory) Read(r *codec.Reader) { d.readEach(r, r.Uint()) }

// pagesAtOnce keep many cores busy, and another directory waiting for no more than some milliseconds.
const pagesAtOnce = 128

// ReadOn is Read on many cores. As there, a key that is listed twice never enters the pool, which many copies would make slow.
func (d *Directory) ReadOn(r *codec.Reader, run parallel.Runner) { d.readKeys(r, r.Uint(), true, run) }

// Reserve spares the pool's index from growing step by step, if so many keys are about to be added.
func (d *Directory) Reserve(keys int, run parallel.Runner) {
	if keys >= keypool.PageSize {
		d.pool.Reserve(d.Later()+keys, run)
	}
}

// ReadKeys is ReadOn for so many that WriteKeys wrote, and the directory need not be new. It is for a node's own files
// and its Raft group only: it does not look for a key that is listed twice, which would take as long again.
func (d *Directory) ReadKeys(r *codec.Reader, count uint64, run parallel.Runner) {
	d.readKeys(r, count, false, run)
}

func (d *Directory) readKeys(r *codec.Reader, left uint64, mayRepeat bool, run parallel.Runner) {
	forTail := min(left, uint64(keypool.PageSize-len(d.tail.keys))%keypool.PageSize)
	d.readEach(r, forTail)
	left -= forTail
	if series := readPages(r, left/keypool.PageSize, run); mayRepeat {
		for keys, pages := range series {
			r.Fail(d.checkNew(keys, run))
			if r.OK() {
				d.pages = d.pool.Add(d.pages, pages, run)
			}
		}
	} else if left >= keypool.PageSize {
		d.pages = d.pool.AddAll(d.pages, func(yield func([]*keypool.Page) bool) {
			series(func(_ []protocol.Key, pages []*keypool.Page) bool { return yield(pages) })
		}, run)
	}
	d.readEach(r, left%keypool.PageSize)
}

// readPages yields some keys at a time, and the same as pages, until it has read so many of those or failed. It reuses their memory.
func readPages(r *codec.Reader, left uint64, run parallel.Runner) iter.Seq2[[]protocol.Key, []*keypool.Page] {
	const pageBytes = keypool.PageSize * protocol.KeySize
	return func(yield func([]protocol.Key, []*keypool.Page) bool) {
		pages := make([]*keypool.Page, min(left, pagesAtOnce))
		encoded := make([]byte, len(pages)*pageBytes)
		keys := make([]protocol.Key, len(pages)*keypool.PageSize)
		for ; left > 0; left -= uint64(len(pages)) {
			pages = pages[:min(left, pagesAtOnce)]
			r.Fixed(encoded[:len(pages)*pageBytes])
			run(len(pages), func(n int) {
				pages[n] = (*keypool.Page)(keys[n*keypool.PageSize:])
				for i := range pages[n] {
					pages[n][i] = protocol.Key(encoded[n*pageBytes+i*protocol.KeySize:])
				}
			})
			if !r.OK() || !yield(keys[:len(pages)*keypool.PageSize], pages) {
				return
			}
		}
	}
}

// checkNew fails if the directory has any of some keys, or they have one twice.
func (d *Directory) checkNew(keys []protocol.Key, run parallel.Runner) error {
	twice := make([]*protocol.Key, len(keys)/keypool.PageSize+1)
	run.Chunks(len(keys), keypool.PageSize, func(from, to int) {
		var some []*protocol.Key
		for chunk := range slices.Chunk(keys[from:to], WarmAtOnce) {
			some = some[:0]
			for i := range chunk {
				some = append(some, &chunk[i])
			}
			Warm(d, nil, some)
			if i := slices.IndexFunc(some, d.Has); i >= 0 {
				twice[from/keypool.PageSize] = some[i]
			}
		}
	})
	if key := cmp.Or(cmp.Or(twice...), (&index{keys: keys}).rebuild(run)); key != nil {
		return listedTwice(key)
	}
	return nil
}

func listedTwice(key *protocol.Key) error { return fmt.Errorf("key %v is listed twice", *key) }

func (d *Directory) readEach(r *codec.Reader, left uint64) {
	var keys [WarmAtOnce]protocol.Key
	var some []*protocol.Key
	for ; left > 0 && r.OK(); left -= uint64(len(some)) {
		some = some[:0]
		for i := range min(left, WarmAtOnce) {
			r.Fixed(keys[i][:])
			some = append(some, &keys[i])
		}
		Warm(d, nil, some)
		for _, key := range some {
			if next := d.Len(); r.OK() && int(d.Add(key)) != next {
				r.Fail(listedTwice(key))
			}
		}
	}
}
