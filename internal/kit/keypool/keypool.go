// Package keypool keeps pages of keys once for a whole process, outside Go's heap, and finds a key among them.
//
// A pool only grows, and knows nothing of forks. Whoever uses it lists the pages that are its own, and a key in
// any other page is not there for it. So no result depends on what others have added, or when (journal/decisions/650).
package keypool

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/kit/offheap"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// PageSize is the number of keys in a page.
const PageSize = 1 << 12

// Page is a run of keys. Many copies of one key make a pool slow, but never wrong.
type Page = [PageSize]protocol.Key

// PageID names a page of a pool.
type PageID uint32

// Place is where a pool has a key. The zero value is nowhere.
type Place struct {
	// Position is one more than that of the key in any list that has its page.
	Position uint32
	Page     PageID
}

// In reports whether a list of pages has the place.
func (p Place) In(list []PageID) bool {
	number := (p.Position - 1) / PageSize
	return p.Position != 0 && uint64(number) < uint64(len(list)) && list[number] == p.Page
}

// Pool is safe for concurrent use, and readers seldom wait. The zero value is empty, and holds no memory.
type Pool struct {
	adding sync.Mutex
	pages  offheap.Array[Page]
	// numbers says, for each page, how many come before it in the lists that have it. A page is written before it is counted here.
	numbers atomic.Pointer[[]uint32]
	index   index
}

func (p *Pool) pageNumbers() []uint32 {
	if numbers := p.numbers.Load(); numbers != nil {
		return *numbers
	}
	return nil
}

// Page returns a page that Add has named. The caller must not change it.
func (p *Pool) Page(id PageID) *Page { return p.pages.At(int(id)) }

// key returns the nth key that was added.
func (p *Pool) key(n uint32) *protocol.Key { return &p.pages.At(int(n / PageSize))[n%PageSize] }

// Add appends to a list the pages that have some keys, and copies only those that the pool lacks at that place in a list.
func (p *Pool) Add(list []PageID, pages []*Page, run parallel.Runner) []PageID {
	return p.AddAll(list, slices.Values([][]*Page{pages}), run)
}

// AddAll is Add for each of a series, whose memory may be reused. It indexes them together, which is quicker for
// millions of keys. Nobody else can add any meanwhile.
func (p *Pool) AddAll(list []PageID, series iter.Seq[[]*Page], run parallel.Runner) []PageID {
	p.adding.Lock()
	defer p.adding.Unlock()
	indexed := len(p.pageNumbers())
	for pages := range series {
		list = p.copyIn(list, pages, run)
	}
	end := len(p.pageNumbers())
	p.makeRoom(uint64(end)*PageSize, run)
	if end-indexed >= leastSorted {
		p.insertSorted(indexed, end, run)
	} else {
		run(end-indexed, func(i int) { p.insert(PageID(indexed + i)) })
	}
	return list
}

func (p *Pool) copyIn(list []PageID, pages []*Page, run parallel.Runner) []PageID {
	numbers := p.pageNumbers()
	had := len(numbers)
	var fresh []*Page
	for _, keys := range pages {
		same := func(place Place) bool {
			return int(place.Position-1) == len(list)*PageSize && *p.Page(place.Page) == *keys
		}
		place := p.search(p.index.shape(), hashOf(&keys[0]), &keys[0], same)
		if place.Position == 0 {
			place.Page = PageID(len(numbers))
			numbers = append(numbers, uint32(len(list)))
			fresh = append(fresh, keys)
		}
		list = append(list, place.Page)
	}
	p.pages.Grow(len(numbers))
	run(len(fresh), func(i int) { *p.pages.At(had + i) = *fresh[i] })
	p.numbers.Store(&numbers)
	return list
}

// Reserve makes the index large enough for so many keys in all. That costs least while it is empty.
func (p *Pool) Reserve(keys int, run parallel.Runner) {
	p.adding.Lock()
	defer p.adding.Unlock()
	p.makeRoom(uint64(keys), run)
}

// Find returns the place of a key in a list of pages.
func (p *Pool) Find(key *protocol.Key, list []PageID) Place {
	hash := hashOf(key)
	listed := func(place Place) bool { return place.In(list) }
	before := p.index.shape()
	place := p.search(before, hash, key, listed)
	if place.Position != 0 || !before.isSplitting() && p.index.shape() == before {
		return place
	}
	p.adding.Lock() // a split may have moved it meanwhile
	defer p.adding.Unlock()
	return p.search(p.index.shape(), hash, key, listed)
}

// Guess sets a place that each of at most AtOnce keys has, in whichever list. It may miss a key that is there.
func (p *Pool) Guess(places []Place, keys []*protocol.Key) {
	shape := p.index.shape()
	if shape.parts() == 0 {
		clear(places[:len(keys)])
		return
	}
	var hashes [AtOnce]uint64
	p.warm(shape, hashes[:len(keys)], keys)
	for n, key := range keys {
		places[n] = p.search(shape, hashes[n], key, func(Place) bool { return true })
	}
}
