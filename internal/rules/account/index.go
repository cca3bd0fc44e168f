package account

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	keysPerJob = 1 << 16
	// An index of keysPerJob keys or more is filled in so many parts at once.
	parts = 8
)

// index is a hash table that stores positions in keys rather than the keys
// themselves: 8 bytes an account where a Go map takes 80.
type index struct {
	keys  []protocol.Key
	slots []uint32 // a position plus one, or 0 if free; at most half are taken
}

// seed keeps anyone from choosing keys that collide. It decides only where in
// slots a position is stored, so no result depends on it.
var seed = maphash.MakeSeed()

// home returns the first slot in which to look for key.
func (x *index) home(key *protocol.Key) int {
	return int(maphash.Bytes(seed, key[:]) & uint64(len(x.slots)-1))
}

// slot returns where key is, or else where it would go.
func (x *index) slot(key *protocol.Key) *uint32 {
	for at := x.home(key); ; at++ {
		if slot := &x.slots[at&(len(x.slots)-1)]; *slot == 0 || x.keys[*slot-1] == *key {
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
		x.rebuild(inTurn)
		return
	}
	*x.slot(key) = uint32(len(x.keys))
}

// rebuild makes the slots afresh. It returns a key that is listed twice, if there is one.
func (x *index) rebuild(run parallel.Runner) (twice *protocol.Key) {
	x.slots = make([]uint32, 2<<bits.Len(uint(len(x.keys))))
	homes := make([]int, len(x.keys))
	run.Chunks(len(homes), keysPerJob, func(from, to int) {
		for i := from; i < to; i++ {
			homes[i] = x.home(&x.keys[i])
		}
	})
	size := len(x.slots)
	if len(x.keys) >= keysPerJob {
		size /= parts
	}
	var left [parts][]int
	run.Chunks(len(x.slots), size, func(from, to int) { left[from/size] = x.fill(homes, from, to) })
	for _, i := range slices.Concat(left[:]...) {
		slot := x.slot(&x.keys[i])
		if *slot != 0 {
			return &x.keys[i]
		}
		*slot = uint32(i + 1)
	}
	return nil
}

// fill places the keys whose homes are in a range of slots, and touches no other
// slot. It returns those that ran off the range's end, or met a copy of themselves.
func (x *index) fill(homes []int, from, to int) (left []int) {
	var some [WarmAtOnce]int
	for next := 0; next < len(homes); {
		count := 0
		for ; next < len(homes) && count < len(some); next++ {
			some[count] = next // with no branch that could be mispredicted
			if uint(homes[next]-from) < uint(to-from) {
				count++
			}
		}
		x.touch(homes, some[:count], to)
		for _, i := range some[:count] {
			if !x.place(i, homes[i], to) {
				left = append(left, i)
			}
		}
	}
	return left
}

// touch is Warm for some keys that are about to be placed below a slot.
//
//go:noinline
func (x *index) touch(homes, some []int, end int) (read uint64) {
	var met [2 * WarmAtOnce]uint32
	for n, i := range some {
		met[2*n] = x.slots[homes[i]]
		met[2*n+1] = x.slots[min(homes[i]+1, end-1)]
	}
	for _, slot := range met[:2*len(some)] {
		read += uint64(x.keys[max(slot, 1)-1][0])
	}
	return read
}

// place puts key i in the first free slot from at up to end, and reports whether it could.
func (x *index) place(i, at, end int) bool {
	for at < end && x.slots[at] != 0 && x.keys[x.slots[at]-1] != x.keys[i] {
		at++
	}
	if at == end || x.slots[at] != 0 {
		return false
	}
	x.slots[at] = uint32(i + 1)
	return true
}

func inTurn(n int, job func(int)) {
	for i := range n {
		job(i)
	}
}
