package account_test

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/keypool"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func numberedKey(n int) (key protocol.Key) {
	key[0] = 1
	binary.BigEndian.PutUint64(key[1:], uint64(n))
	return key
}

func readers(d *account.Directory) [2]func(*codec.Reader) {
	return [2]func(*codec.Reader){d.Read, func(r *codec.Reader) { d.ReadOn(r, parallel.Workers(3)) }}
}

// listed is a directory beside a plain record of what it should hold.
type listed struct {
	account.Directory
	keys    []protocol.Key
	indexes map[protocol.Key]int
}

func newListed(genesis *account.Genesis) *listed {
	l := &listed{Directory: genesis.RollupDirectory(), indexes: map[protocol.Key]int{}}
	for i, key := range genesis.Keys[:len(genesis.Balances)] {
		l.keys = append(l.keys, key)
		l.indexes[key] = i
	}
	return l
}

func (l *listed) fork() *listed {
	return &listed{Directory: l.Clone(), keys: slices.Clone(l.keys), indexes: maps.Clone(l.indexes)}
}

func (l *listed) add(t *testing.T, key protocol.Key) {
	want, has := l.indexes[key]
	if !has {
		want = len(l.keys)
		l.keys = append(l.keys, key)
		l.indexes[key] = want
	}
	if got := l.Add(&key); int(got) != want || l.Len() != len(l.keys) {
		t.Errorf("a key gets index %d of %d, not %d of %d", got, l.Len(), want, len(l.keys))
	}
}

// check reports whether the key's guess was confirmed.
func (l *listed) check(t *testing.T, genesis *account.Genesis, key protocol.Key) bool {
	want, has := l.indexes[key]
	if i, found := l.Find(&key); found != has || found && (int(i) != want || *l.Key(i) != key) {
		t.Errorf("a key is at %d (%v), not at %d (%v)", i, found, want, has)
	}
	hint := genesis.HintsAmong(new(l.Keys()), []*protocol.Key{&key})[0]
	i := hint.Index()
	right := hint != 0
	if right && (!has || int(i) != want) {
		t.Errorf("a guess of %d is confirmed for a key at %d (%v)", i, want, has)
	}
	return right
}

// Each goroutine is a node of one process: it follows the same chain, through reorgs and restarts of its own, while the others split the index.
func TestForksShareAPoolAndSeeOnlyTheirOwnKeys(t *testing.T) {
	const chainKeys = 12 * keypool.PageSize
	genesis := scenario.Genesis()
	var nodes sync.WaitGroup
	for seed := range uint64(4) {
		nodes.Go(func() {
			random := rand.New(rand.NewPCG(seed, 650))
			final := newListed(genesis)
			confirmed := 0
			for next := 0; next < chainKeys && !t.Failed(); {
				view := final.Keys()
				viewed := final.Len()
				orphan := final.fork()
				for range random.IntN(2 * keypool.PageSize) {
					orphan.add(t, numberedKey(next-50+random.IntN(3*keypool.PageSize)))
				}
				for range random.IntN(2 * keypool.PageSize) {
					final.add(t, numberedKey(next))
					next++
				}
				if random.IntN(3) == 0 {
					encoded := codec.Encode(final.Write)
					final.Directory = genesis.RollupDirectory()
					if err := codec.Decode(encoded, readers(&final.Directory)[random.IntN(2)]); err != nil {
						t.Error(err)
					}
				}
				for range 2000 {
					key := numberedKey(random.IntN(next + 3*keypool.PageSize))
					orphan.check(t, genesis, key)
					if final.check(t, genesis, key) {
						confirmed++
					}
					i := random.IntN(final.Len() + 1)
					if got := view.Key(protocol.AccountIndex(i)); (got != nil) != (i < viewed) || got != nil && *got != final.keys[i] {
						t.Errorf("a view of %d keys has %v at %d", viewed, got, i)
					}
				}
			}
			for _, key := range final.keys {
				final.check(t, genesis, key)
			}
			if confirmed == 0 {
				t.Error("no guess was right")
			}
		})
	}
	nodes.Wait()
}

func TestDirectoriesThatAddTheSameKeysHoldThemOnce(t *testing.T) {
	genesis := scenario.Genesis()
	first := genesis.RollupDirectory()
	second := genesis.RollupDirectory()
	var last protocol.AccountIndex
	for n := range 2 * keypool.PageSize {
		last = first.Add(new(numberedKey(n)))
		second.Add(new(numberedKey(n)))
	}
	if first.Key(last) != second.Key(last) {
		t.Error("each has its own copy of the last key")
	}
}

func TestAKeyThatIsListedTwiceIsRefusedWhereverItIs(t *testing.T) {
	genesis := scenario.Genesis()
	const count = 3*keypool.PageSize + 5
	for _, twice := range []struct {
		at  int
		key protocol.Key
	}{{9, numberedKey(1)}, {9, genesis.Keys[0]}, {2 * keypool.PageSize, numberedKey(1)}, {count - 1, numberedKey(1)}, {count - 1, numberedKey(count - 2)}} {
		encoded := codec.Encode(func(w *codec.Writer) {
			w.Len(count)
			for n := range count {
				key := numberedKey(n)
				if n == twice.at {
					key = twice.key
				}
				w.Fixed(key[:])
			}
		})
		for round := range 4 { // after the first, the pool has some of the pages
			directory := genesis.RollupDirectory()
			if err := codec.Decode(encoded, readers(&directory)[round%2]); !errors.Is(err, protocol.Malformed) {
				t.Errorf("a copy at %d gives %v", twice.at, err)
			}
		}
	}
}
