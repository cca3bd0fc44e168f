package keypool

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/kit/offheap"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/protocol"
)

// AtOnce is how many keys it pays to look for together.
const AtOnce = 64

const (
	partBits = 14
	partSize = 1 << partBits
	// maxLevel leaves a slot no bit for a tag. The pool then has 100 GB of keys.
	maxLevel = 32 - partBits
)

// index is a hash table in parts, which are split one at a time and in order (linear hashing). So no
// addition moves more than a few parts' keys, however many there are in all.
//
// A slot is 0, or one more than a key's number in the pool below a tag of as many bits of its hash as there is room for.
// Readers take no lock. What they find they check against the key itself, so all that a split can do to them is to hide it.
type index struct {
	parts   offheap.Array[part]
	current atomic.Uint32 // a shape

	// spilled has the numbers of the keys whose part was full. That takes many forks which each have the same key in a page of their own.
	spilled  atomic.Pointer[[]uint32]
	spilling sync.Mutex
}

type part [partSize]uint32

// shape is the number of parts, above a bit that says whether more are being split off.
type shape uint32

func (x *index) shape() shape { return shape(x.current.Load()) }

func (s shape) parts() int        { return int(s >> 1) }
func (s shape) isSplitting() bool { return s&1 != 0 }

// level is how many bits of a hash choose among the parts that have yet to be split in this round. The others take one more.
func (s shape) level() int { return bits.Len(uint(s.parts())) - 1 }

// seed keeps anyone from choosing keys that collide.
var seed = maphash.MakeSeed()

func hashOf(key *protocol.Key) uint64 { return maphash.Bytes(seed, key[:]) }

// probe goes through the slots that a key may be in.
type probe struct {
	part *part
	at   uint32
	mask uint32 // of a slot's number
	tag  uint32
}

func probeIn(in *part, level int, hash uint64) probe {
	mask := uint32(uint64(partSize)<<level - 1)
	return probe{part: in, at: uint32(hash>>maxLevel) % partSize, mask: mask, tag: uint32(hash>>32) &^ mask}
}

func (x *index) probe(s shape, hash uint64) probe {
	n, level := s.partOf(hash)
	return probeIn(x.parts.At(n), level, hash)
}

// partOf also says how many bits of the hash have chosen that part.
func (s shape) partOf(hash uint64) (n, level int) {
	level = s.level()
	n = int(hash & (1<<level - 1))
	if n < s.parts()-1<<level {
		level++
		n = int(hash & (1<<level - 1))
	}
	return n, level
}

// next returns the number of the next key that has the tag. In a part that is being split it may be that of no key.
func (p *probe) next() (n uint32, found bool) {
	for ; p.at < 2*partSize; p.at++ {
		slot := atomic.LoadUint32(&p.part[p.at%partSize])
		if slot == 0 {
			break
		}
		if slot&^p.mask == p.tag {
			p.at++
			return slot&p.mask - 1, true
		}
	}
	return 0, false
}

// free returns the next slot that is free, or nil.
func (p *probe) free() *uint32 {
	for ; p.at < 2*partSize; p.at++ {
		if slot := &p.part[p.at%partSize]; atomic.LoadUint32(slot) == 0 {
			return slot
		}
	}
	return nil
}

// put may be called from many goroutines.
func (x *index) put(p *probe, n uint32) {
	for slot := p.free(); slot != nil; slot = p.free() {
		if atomic.CompareAndSwapUint32(slot, 0, p.tag|(n+1)) {
			return
		}
	}
	x.spilling.Lock()
	defer x.spilling.Unlock()
	x.spilled.Store(new(append(x.spills(), n)))
}

func (x *index) spills() []uint32 {
	if spilled := x.spilled.Load(); spilled != nil {
		return *spilled
	}
	return nil
}

// search returns the first place of a key that is wanted.
func (p *Pool) search(s shape, hash uint64, key *protocol.Key, wanted func(Place) bool) (place Place) {
	if s.parts() == 0 {
		return Place{}
	}
	numbers := p.pageNumbers()
	matches := func(n uint32) bool {
		id := n / PageSize
		if int(id) >= len(numbers) || *p.key(n) != *key {
			return false
		}
		place = Place{Position: numbers[id]*PageSize + n%PageSize + 1, Page: PageID(id)}
		return wanted(place)
	}
	probe := p.index.probe(s, hash)
	for n, found := probe.next(); found; n, found = probe.next() {
		if matches(n) {
			return place
		}
	}
	if slices.ContainsFunc(p.index.spills(), matches) {
		return place
	}
	return Place{}
}

// warm hashes some keys, and asks for what a search for each will read. Taken in stages, the misses of different keys overlap.
func (p *Pool) warm(s shape, hashes []uint64, keys []*protocol.Key) {
	var probes [AtOnce]probe
	for i, key := range keys {
		hashes[i] = hashOf(key)
		probes[i] = p.index.probe(s, hashes[i])
		warm.Value(&probes[i].part[probes[i].at])
	}
	numbers := p.pageNumbers()
	for i := range keys {
		if n, found := probes[i].next(); found && int(n/PageSize) < len(numbers) {
			warm.Value(p.key(n))
			warm.Value(&numbers[n/PageSize])
		}
	}
}

// insert indexes the keys of a page.
func (p *Pool) insert(id PageID) {
	s := p.index.shape()
	page := p.Page(id)
	var probes [AtOnce]probe
	for first := 0; first < PageSize; first += AtOnce {
		for i := range probes {
			probes[i] = p.index.probe(s, hashOf(&page[first+i]))
			warm.Value(&probes[i].part[probes[i].at])
		}
		for i := range probes {
			p.index.put(&probes[i], uint32(id)*PageSize+uint32(first+i))
		}
	}
}

// makeRoom splits parts until so many keys fit. A round begins when they are 3/4 full, and has ended before any is 7/8 full.
func (p *Pool) makeRoom(keys uint64, run parallel.Runner) {
	if p.index.shape().parts() == 0 {
		p.index.parts.Grow(1)
		p.index.current.Store(1 << 1)
	}
	const perSplit = partSize / 8
	for {
		s := p.index.shape()
		level := s.level()
		done := s.parts() - 1<<level
		room := uint64(1)<<level*(partSize/4*3) + uint64(done)*perSplit
		if keys <= room {
			return
		}
		if level == maxLevel {
			panic("keypool: out of room for keys")
		}
		count := min(int((keys-room+perSplit-1)/perSplit), 1<<level-done)
		p.index.parts.Grow(s.parts() + count)
		p.index.current.Store(uint32(s) + 1)
		run(count, func(i int) { p.split(done+i, level) })
		p.index.current.Store(uint32(s) + 2*uint32(count))
	}
}

// split shares the keys of the nth part between it and a new one.
func (p *Pool) split(n, level int) {
	old := p.index.parts.At(n)
	if *old == (part{}) { // as all are while a state is being loaded
		return
	}
	mask := probeIn(old, level, 0).mask
	var halves [2]part
	var taken [AtOnce]uint32
	for slots := range slices.Chunk(old[:], AtOnce) {
		some := taken[:0]
		for _, slot := range slots {
			if slot != 0 {
				some = append(some, slot&mask)
				warm.Value(p.key(slot&mask - 1))
			}
		}
		for _, slot := range some {
			hash := hashOf(p.key(slot - 1))
			probe := probeIn(&halves[hash>>level&1], level+1, hash)
			*probe.free() = probe.tag | slot
		}
	}
	*p.index.parts.At(n + 1<<level) = halves[1]
	for at, slot := range &halves[0] {
		atomic.StoreUint32(&old[at], slot)
	}
}
