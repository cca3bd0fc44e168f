// Package merkle builds the trees whose proofs package protocol checks: the
// state tree, whose leaves change, and the burn log, which only grows.
package merkle

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// hashesPerJob makes a job long enough to be worth handing to another core.
const hashesPerJob = 2048

// Tree stores only complete subtrees: level k has one node for each 2^k leaves.
// Appending never changes those, so a tree that only grows can still give the
// root of, and proofs in, every size that it ever had. The zero value is empty.
type Tree struct {
	levels [][]protocol.Hash
}

// Size returns the number of leaves.
func (t *Tree) Size() int {
	if len(t.levels) == 0 {
		return 0
	}
	return len(t.levels[0])
}

// Update grows the tree to size leaves, and hashes again the new ones and those
// in changed, which must ascend. It may call leaf from many goroutines.
func (t *Tree) Update(size int, changed []int, leaf func(int) protocol.Hash, run parallel.Runner) {
	old, _ := slices.BinarySearch(changed, t.Size())
	stale := slices.Grow(slices.Clone(changed[:old]), size-t.Size())
	for i := t.Size(); i < size; i++ {
		stale = append(stale, i)
	}
	hash := leaf
	for k := 0; len(stale) > 0; k++ {
		if k == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		level := slices.Grow(t.levels[k], size>>k-len(t.levels[k]))[:size>>k]
		t.levels[k] = level
		run.Chunks(len(stale), hashesPerJob, func(from, to int) {
			for _, i := range stale[from:to] {
				level[i] = hash(i)
			}
		})
		hash = func(i int) protocol.Hash { return protocol.NodeHash(&level[2*i], &level[2*i+1]) }
		stale = parents(stale, len(level)/2)
	}
}

// parents replaces nodes by their parents, leaving out an incomplete one.
func parents(nodes []int, complete int) []int {
	out := nodes[:0]
	for _, i := range nodes {
		if parent := i / 2; parent < complete && (len(out) == 0 || out[len(out)-1] != parent) {
			out = append(out, parent)
		}
	}
	return out
}

// Root returns the root of the first size leaves.
func (t *Tree) Root(size int) protocol.Hash { return t.subtree(0, size) }

// subtree returns the root over count leaves, starting at a multiple of a power
// of two no smaller than count. Each set bit of count is one complete subtree.
func (t *Tree) subtree(start, count int) protocol.Hash {
	var root protocol.Hash
	end, first := start+count, true
	for k := 0; count>>k != 0; k++ {
		if count>>k&1 == 0 {
			continue
		}
		if peak := &t.levels[k][end>>k-1]; first {
			root, first = *peak, false
		} else {
			root = protocol.NodeHash(peak, &root)
		}
	}
	return root
}

// Prove places a leaf among the first size leaves, of which it must be one.
func (t *Tree) Prove(index, size int) protocol.Proof {
	proof := protocol.Proof{Index: uint64(index), Size: uint64(size)}
	for k := 0; 1<<k < size; k++ {
		if start := (index>>k ^ 1) << k; start < size {
			proof.Path = append(proof.Path, t.subtree(start, min(1<<k, size-start)))
		}
	}
	return proof
}
