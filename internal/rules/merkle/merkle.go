// Package merkle builds the trees whose proofs package protocol checks: the
// state tree, whose leaves change, and the burn log, which only grows. Their shape and
// their paths are those of RFC 6962.
package merkle

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// hashesPerJob makes a job long enough to be worth handing to another core.
	hashesPerJob = 1024
	// levelsPerJob is how far a job climbs, so that a node is still in the cache when its parent wants it.
	levelsPerJob = 11
	// In a large tree each node misses the cache, so its place is fetched while it is hashed, with so many others.
	// Those of the lowest level go in larger groups, which their leaves are cheaper in.
	nodesTogether  = 32
	lowestTogether = 128
	// pageSize is the nodes in one allocation. A level in one piece would be copied
	// as it grew, which cannot be interrupted, and so stops the whole process at
	// the next garbage collection.
	pageSize = 1 << 12
)

// Tree stores only complete subtrees: level k has one node for each 2^k leaves.
// Appending never changes those, so a tree that only grows can still give the
// root of, and proofs in, every size that it ever had. The zero value is empty.
type Tree struct {
	// Unstored is how many of the lowest levels are hashed again from the leaves
	// whenever they are needed. Each one halves the memory. Set it before any Update.
	Unstored int

	size   int
	leaves Leaves
	levels []level // from level Unstored upwards
}

// Leaves sets each of the hashes to that of the leaf with an index.
type Leaves func(hashes []protocol.Hash, indexes []int)

// Size returns the number of leaves.
func (t *Tree) Size() int { return t.size }

// DropLevel adds one to Unstored, at any time.
func (t *Tree) DropLevel() {
	t.Unstored++
	t.levels = slices.Delete(t.levels, 0, min(1, len(t.levels)))
}

// Update grows the tree to size leaves, and hashes again the new ones and those
// in changed, which must ascend. It may call leaf from many goroutines. If levels
// are unstored, Root and Prove call it too, and no leaf may change until the next Update.
func (t *Tree) Update(size int, changed []int, leaf func(int) protocol.Hash, run parallel.Runner) {
	t.UpdateInGroups(size, changed, func(hashes []protocol.Hash, indexes []int) {
		for n, i := range indexes {
			hashes[n] = leaf(i)
		}
	}, run)
}

// UpdateInGroups is Update for leaves that are cheaper to hash together.
func (t *Tree) UpdateInGroups(size int, changed []int, leaves Leaves, run parallel.Runner) {
	had := t.size >> t.Unstored
	has := size >> t.Unstored
	stale := ancestors(make([]int, 0, len(changed)+has-had), changed, t.Unstored, had)
	for i := had; i < has; i++ {
		stale = append(stale, i)
	}
	t.size = size
	t.leaves = leaves
	for n := 0; has>>n > 0; n++ {
		if n == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[n].grow(has >> n)
	}
	for n := 0; len(stale) > 0; n += levelsPerJob {
		jobs := cutBetweenSubtrees(stale)
		run(len(jobs), func(i int) { jobs[i] = t.climb(n, jobs[i]) })
		stale = stale[:0]
		for _, above := range jobs {
			stale = append(stale, above...)
		}
	}
}

// cutBetweenSubtrees cuts ascending nodes into jobs, no two of which share a node levelsPerJob higher.
func cutBetweenSubtrees(nodes []int) (jobs [][]int) {
	for len(nodes) > 0 {
		end := min(hashesPerJob, len(nodes))
		for end < len(nodes) && nodes[end]>>levelsPerJob == nodes[end-1]>>levelsPerJob {
			end++
		}
		jobs = append(jobs, nodes[:end])
		nodes = nodes[end:]
	}
	return jobs
}

// climb hashes again some nodes of the nth stored level, and their ancestors, through levelsPerJob
// levels. It returns the stale nodes of the next level, written over the first of those given.
func (t *Tree) climb(n int, nodes []int) []int {
	var hashes []protocol.Hash
	var indexes []int
	for top := n + levelsPerJob; n < top; n++ {
		together := nodesTogether
		if n == 0 {
			together = lowestTogether
		}
		for chunk := range slices.Chunk(nodes, together) {
			for _, i := range chunk {
				warm.Value(t.levels[n].at(i))
			}
			if n == 0 {
				indexes = appendLeavesBelow(indexes[:0], t.Unstored, chunk...)
				hashes = t.fromLeaves(hashes, t.Unstored, indexes)
			} else {
				hashes = slices.Grow(hashes[:0], 2*len(chunk))[:2*len(chunk)]
				for j, i := range chunk {
					*(*pair)(hashes[2*j:]) = t.levels[n-1].below(i)
				}
				hashes = protocol.JoinPairs(hashes)
			}
			for j, i := range chunk {
				hash := hashes[j] // so that the compiler sees no overlap, and makes no call to copy it
				*t.levels[n].at(i) = hash
			}
		}
		nodes = ancestors(nodes[:0], nodes, 1, t.size>>t.Unstored>>(n+1))
	}
	return nodes
}

// appendLeavesBelow appends the indexes of all the leaves of some nodes of level k.
func appendLeavesBelow(indexes []int, k int, nodes ...int) []int {
	indexes = slices.Grow(indexes, len(nodes)<<k)
	for _, i := range nodes {
		for leaf := i << k; leaf < (i+1)<<k; leaf++ {
			indexes = append(indexes, leaf)
		}
	}
	return indexes
}

// ancestors appends the nodes that lie so many levels above the given ones, once
// each, and only those below limit.
func ancestors(out, nodes []int, levels, limit int) []int {
	for _, i := range nodes {
		if above := i >> levels; above < limit && (len(out) == 0 || out[len(out)-1] != above) {
			out = append(out, above)
		}
	}
	return out
}

// node returns node i of level k.
func (t *Tree) node(k, i int) protocol.Hash {
	if k < t.Unstored {
		return t.fromLeaves(nil, k, appendLeavesBelow(nil, k, i))[0]
	}
	return *t.levels[k-t.Unstored].at(i)
}

// fromLeaves returns the nodes of level k above some leaves. It may write over room.
func (t *Tree) fromLeaves(room []protocol.Hash, k int, indexes []int) []protocol.Hash {
	hashes := slices.Grow(room[:0], len(indexes))[:len(indexes)]
	t.leaves(hashes, indexes)
	for range k {
		hashes = protocol.JoinPairs(hashes)
	}
	return hashes
}

// Root returns the root of the first size leaves.
func (t *Tree) Root(size int) protocol.Hash { return t.subtree(0, size) }

// subtree returns the root over count leaves, starting at a multiple of a power
// of two no smaller than count. Each set bit of count is one complete subtree.
func (t *Tree) subtree(start, count int) protocol.Hash {
	var root protocol.Hash
	end := start + count
	first := true
	for k := 0; count>>k != 0; k++ {
		if count>>k&1 == 0 {
			continue
		}
		peak := t.node(k, end>>k-1)
		if first {
			root = peak
			first = false
		} else {
			root = protocol.NodeHash(&peak, &root)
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

// level is the nodes of one height, in pages.
type level [][]protocol.Hash

func (l level) at(i int) *protocol.Hash { return &l[uint(i)/pageSize][uint(i)%pageSize] }

type pair = [2]protocol.Hash

// below returns the children of node i of the next level.
func (l level) below(i int) pair { return pair(l[uint(2*i)/pageSize][uint(2*i)%pageSize:]) }

func (l *level) grow(size int) {
	for n := max(0, len(*l)-1); n*pageSize < size; n++ {
		if n == len(*l) {
			*l = append(*l, nil)
		}
		page := &(*l)[n]
		length := min(pageSize, size-n*pageSize)
		*page = slices.Grow(*page, length-len(*page))[:length]
	}
}
