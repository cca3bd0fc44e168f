package protocol

import "github.com/kestrel-transit/kestrel/internal/lanes"

// MaxPathLength bounds a Merkle path: one hash for each bit of an index.
const MaxPathLength = 64

const (
	nodeSize = 1 + 2*len(Hash{})
	// hashedAtOnce is how many messages are put on the stack, to be hashed together.
	hashedAtOnce = 4 * lanes.Hashes
)

// NodeHash joins two subtrees.
func NodeHash(left, right *Hash) Hash {
	b := [nodeSize]byte{tagNode}
	*(*Hash)(b[1:]) = *left
	*(*Hash)(b[1+len(left):]) = *right
	return hashOf(b[:])
}

// JoinPairs is a faster NodeHash for many. It returns the parent of each two children, written over the first half of them.
func JoinPairs(children []Hash) (parents []Hash) { return lanes.SumPairs(tagNode, children) }

// Proof places a leaf in a Merkle tree. Both the state tree and the burn log
// pair their nodes from the left, level by level, and an odd node at the end of
// a level moves up unchanged. The root of an empty tree is the zero hash.
type Proof struct {
	Index uint64 // of the leaf
	Size  uint64 // leaves in the tree
	Path  []Hash // siblings, from the leaf upwards
}

// Root returns the root that the proof leads to from leaf. It returns false
// unless Path has exactly the length that Index and Size call for, so a leaf
// has one proof in a given tree and no other.
func (p Proof) Root(leaf Hash) (Hash, bool) {
	if p.Index >= p.Size {
		return Hash{}, false
	}
	node := leaf
	path := p.Path
	for level := 0; (p.Size-1)>>level > 0; level++ {
		index := p.Index >> level
		last := (p.Size - 1) >> level
		if index == last && index%2 == 0 {
			continue // the last node of its level has no sibling, and moves up as it is
		}
		if len(path) == 0 {
			return Hash{}, false
		}
		if index%2 == 0 {
			node = NodeHash(&node, &path[0])
		} else {
			node = NodeHash(&path[0], &node)
		}
		path = path[1:]
	}
	return node, len(path) == 0
}
