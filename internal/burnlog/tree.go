package burnlog

import (
	"math/bits"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	tileHeight = 4
	tileWidth  = 1 << tileHeight
	tierCount  = 12
	maxLevels  = tierCount * tileHeight
	// maxSize keeps the top tier from ever completing a tile.
	maxSize = 1<<maxLevels - 1
	// cachedTiles is the size of each tier's cache: 10 MB for the burns, which holds a block's
	// worth of claims, and 4 MB for each higher tier that has so many tiles. A log of a
	// billion burns has three such.
	cachedTiles = 4096
)

// tile is up to tileWidth neighbours in a tier, with the complete subtrees above
// them that the next tier does not hold. It never changes once it is cached.
type tile struct {
	index uint64 // among its tier's tiles
	width int    // how many neighbours the tier had when it was read
	burns []protocol.Burn
	nodes [2*tileWidth - 2]protocol.Hash // level by level, from the lowest
}

// level returns the room for the nodes that lie height levels above the tier.
func (t *tile) level(height int) []protocol.Hash {
	start := 2*tileWidth - 2*tileWidth>>height
	return t.nodes[start : start+tileWidth>>height]
}

// hashUp computes the higher levels from the lowest.
func (t *tile) hashUp() {
	for height := 1; height < tileHeight; height++ {
		children := t.level(height - 1)
		parents := t.level(height)
		for i := range t.width >> height {
			parents[i] = protocol.NodeHash(&children[2*i], &children[2*i+1])
		}
	}
}

// tileRoots returns the root of each complete tile in nodes, which it overwrites.
func tileRoots(nodes []protocol.Hash) []protocol.Hash {
	for range tileHeight {
		for i := range len(nodes) / 2 {
			nodes[i] = protocol.NodeHash(&nodes[2*i], &nodes[2*i+1])
		}
		nodes = nodes[:len(nodes)/2]
	}
	return nodes
}

// tileWith returns the tile that holds a record, which the tier must have.
func (l *Log) tileWith(number int, record uint64) (*tile, error) {
	tier := &l.tiers[number]
	index := record / tileWidth
	slot := &tier.cache[index%cachedTiles]
	if cached := slot.Load(); cached != nil && cached.index == index {
		return cached, nil
	}
	if last := tier.last.Load(); last != nil && last.index == index && int(record%tileWidth) < last.width {
		return last, nil
	}

	first := index * tileWidth
	records := l.size.Load() >> (number * tileHeight)
	t := &tile{index: index, width: int(min(tileWidth, records-first))}
	var err error
	if number == 0 {
		t.burns, err = tier.readBurns(first, t.width)
		for i := range t.burns {
			t.nodes[i] = t.burns[i].Hash()
		}
	} else {
		err = tier.readHashes(first, t.nodes[:t.width])
	}
	if err != nil {
		return nil, err
	}
	t.hashUp()
	if t.width == tileWidth {
		slot.Store(t)
	} else {
		tier.last.Store(t)
	}
	return t, nil
}

func (l *Log) forgetTiles() {
	l.edge.Store(nil)
	for number := range l.tiers {
		l.tiers[number].last.Store(nil)
		for i := range l.tiers[number].cache {
			l.tiers[number].cache[i].Store(nil)
		}
	}
}

// node returns the root of the complete subtree with the given level and index.
func (l *Log) node(level int, index uint64) (protocol.Hash, error) {
	height := level % tileHeight
	lastRecord := (index+1)<<height - 1
	t, err := l.tileWith(level/tileHeight, lastRecord)
	if err != nil {
		return protocol.Hash{}, err
	}
	return t.level(height)[index%(tileWidth>>height)], nil
}

// edge is the right edge of the tree over the first size burns. Nearly every proof
// has one of its nodes, and nearly all are asked for in the newest size.
type edge struct {
	size uint64
	// roots[k] is the root over the burns that follow the last complete subtree of level k.
	roots [maxLevels + 1]protocol.Hash
}

func (l *Log) edgeOf(size uint64) (*edge, error) {
	if cached := l.edge.Load(); cached != nil && cached.size == size {
		return cached, nil
	}
	// Each set bit of size is one complete subtree, and the smallest is the last.
	e := &edge{size: size}
	for level := range maxLevels {
		e.roots[level+1] = e.roots[level]
		if size>>level&1 == 0 {
			continue
		}
		peak, err := l.node(level, size>>level-1)
		if err != nil {
			return nil, err
		}
		if level == bits.TrailingZeros64(size) {
			e.roots[level+1] = peak
		} else {
			e.roots[level+1] = protocol.NodeHash(&peak, &e.roots[level])
		}
	}
	l.edge.Store(e)
	return e, nil
}

// root returns the root of the first size burns.
func (l *Log) root(size uint64) (protocol.Hash, error) {
	e, err := l.edgeOf(size)
	if err != nil {
		return protocol.Hash{}, err
	}
	return e.roots[maxLevels], nil
}

// prove places a burn among the first size burns, of which it must be one.
func (l *Log) prove(index, size uint64) (protocol.Proof, error) {
	proof := protocol.Proof{Index: index, Size: size}
	levels := bits.Len64(size - 1)
	if levels > 0 {
		proof.Path = make([]protocol.Hash, 0, levels)
	}
	edge, err := l.edgeOf(size)
	if err != nil {
		return protocol.Proof{}, err
	}
	for level := range levels {
		sibling := index>>level ^ 1
		switch {
		case sibling < size>>level:
			complete, err := l.node(level, sibling)
			if err != nil {
				return protocol.Proof{}, err
			}
			proof.Path = append(proof.Path, complete)
		case sibling<<level < size:
			proof.Path = append(proof.Path, edge.roots[level])
		}
	}
	return proof, nil
}
