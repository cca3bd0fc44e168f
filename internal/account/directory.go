// Package account stores millions of accounts in flat memory, for the rollup
// and the base chain alike: a Directory turns keys into indexes, and a Table
// holds a balance and a nonce window at each index. Both are cheap to clone,
// which is how snapshots, rebases and reorgs avoid needing any undo logic.
package account

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Genesis is a genesis with its keys indexed. It never changes, so every state
// in a process shares one copy.
type Genesis struct {
	*protocol.Genesis
	Chain protocol.Hash
	index index
}

// IndexGenesis indexes a valid genesis. It fails if a key is listed twice.
func IndexGenesis(g *protocol.Genesis) (*Genesis, error) {
	indexed := &Genesis{Genesis: g, Chain: g.Params.Chain(), index: index{keys: g.Keys}}
	if twice, found := indexed.index.rebuild(); found {
		return nil, protocol.Malformed.With("the genesis lists key %v twice", twice)
	}
	return indexed, nil
}

// RollupDirectory returns a new directory of the accounts open at genesis.
func (g *Genesis) RollupDirectory() Directory {
	return Directory{genesis: &g.index, fromGenesis: len(g.Balances)}
}

// BaseDirectory returns a new directory of every key in the genesis.
func (g *Genesis) BaseDirectory() Directory {
	return Directory{genesis: &g.index, fromGenesis: len(g.Keys)}
}

// Directory numbers keys in the order in which they were added.
type Directory struct {
	genesis     *index
	fromGenesis int // how many of the genesis keys count
	later       index
}

// Len returns the number of keys.
func (d *Directory) Len() int { return d.fromGenesis + len(d.later.keys) }

// Key returns the key at an index below Len. The caller must not change it.
func (d *Directory) Key(i protocol.AccountIndex) *protocol.Key {
	if int(i) < d.fromGenesis {
		return &d.genesis.keys[i]
	}
	return &d.later.keys[int(i)-d.fromGenesis]
}

// Keys returns the keys in order, in two parts. Their elements never change.
func (d *Directory) Keys() (genesis, later []protocol.Key) {
	return d.genesis.keys[:d.fromGenesis], d.later.keys
}

// Find returns the index of key.
func (d *Directory) Find(key *protocol.Key) (protocol.AccountIndex, bool) {
	if i, found := d.genesis.find(key); found && i < d.fromGenesis {
		return protocol.AccountIndex(i), true
	}
	i, found := d.later.find(key)
	return protocol.AccountIndex(d.fromGenesis + i), found
}

// HasRoomFor reports whether Add may be called with key.
func (d *Directory) HasRoomFor(key *protocol.Key) bool {
	if uint64(d.Len()) < protocol.MaxAccounts {
		return true
	}
	_, found := d.Find(key)
	return found
}

// Add returns the index of key, giving it the next one if it has none.
func (d *Directory) Add(key *protocol.Key) protocol.AccountIndex {
	if i, found := d.Find(key); found {
		return i
	}
	d.later.add(key)
	return protocol.AccountIndex(d.Len() - 1)
}

// Clone returns a directory that is independent of d from now on.
func (d *Directory) Clone() Directory {
	clone := *d
	clone.later = index{slices.Clip(d.later.keys), slices.Clone(d.later.slots)}
	return clone
}

// Write writes the keys that were added after genesis.
func (d *Directory) Write(w *codec.Writer) {
	w.Len(len(d.later.keys))
	for i := range d.later.keys {
		w.Fixed(d.later.keys[i][:])
	}
}

// Read adds to a new directory the keys that Write wrote.
func (d *Directory) Read(r *codec.Reader) {
	for range r.Each {
		key, next := r.Key(), d.Len()
		if int(d.Add(&key)) != next {
			r.Fail(fmt.Errorf("key %v is listed twice", key))
		}
	}
}

// index is a hash table that stores positions in keys rather than the keys
// themselves: 8 bytes an account where a Go map takes 80.
type index struct {
	keys  []protocol.Key
	slots []uint32 // a position plus one, or 0 if free; at most half are taken
}

// seed keeps anyone from choosing keys that collide. It decides only where in
// slots a position is stored, so no result depends on it.
var seed = maphash.MakeSeed()

// slot returns where key is, or else where it would go.
func (x *index) slot(key *protocol.Key) *uint32 {
	mask := uint64(len(x.slots) - 1)
	for at := maphash.Bytes(seed, key[:]); ; at++ {
		if slot := &x.slots[at&mask]; *slot == 0 || x.keys[*slot-1] == *key {
			return slot
		}
	}
}

func (x *index) find(key *protocol.Key) (int, bool) {
	if len(x.keys) == 0 {
		return 0, false
	}
	slot := *x.slot(key)
	return int(slot) - 1, slot != 0
}

func (x *index) add(key *protocol.Key) {
	x.keys = append(x.keys, *key)
	if 2*len(x.keys) > len(x.slots) {
		x.rebuild()
		return
	}
	*x.slot(key) = uint32(len(x.keys))
}

func (x *index) rebuild() (twice protocol.Key, found bool) {
	x.slots = make([]uint32, 2<<bits.Len(uint(len(x.keys))))
	for i := range x.keys {
		slot := x.slot(&x.keys[i])
		if *slot != 0 {
			return x.keys[i], true
		}
		*slot = uint32(i + 1)
	}
	return twice, false
}
