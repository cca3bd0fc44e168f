package burnlog

import (
	"math/bits"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	tileHeight = 4
	tileWidth  = 1 << tileHeight
	tierCount  = 12
	// maxSize keeps the top tier from ever completing a tile.
	maxSize = 1<<(tierCount*tileHeight) - 1
	// cachedTiles is the size of each tier's cache: 5 MB for the burns, and 2 MB for
	// each higher tier that has so many tiles. A log of a billion burns has four such.
	cachedTiles = 2048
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

// subtree returns the root over count burns, starting at a multiple of a power
// of two no smaller than count. Each set bit of count is one complete subtree.
func (l *Log) subtree(start, count uint64) (protocol.Hash, error) {
	var root protocol.Hash
	end := start + count
	for rest := count; rest != 0; rest &= rest - 1 {
		level := bits.TrailingZeros64(rest)
		peak, err := l.node(level, end>>level-1)
		if err != nil {
			return protocol.Hash{}, err
		}
		if rest == count {
			root = peak
		} else {
			root = protocol.NodeHash(&peak, &root)
		}
	}
	return root, nil
}

// prove places a burn among the first size burns, of which it must be one.
func (l *Log) prove(index, size uint64) (protocol.Proof, error) {
	proof := protocol.Proof{Index: index, Size: size}
	levels := bits.Len64(size - 1)
	if levels > 0 {
		proof.Path = make([]protocol.Hash, 0, levels)
	}
	for level := range levels {
		start := (index>>level ^ 1) << level
		if start >= size {
			continue
		}
		sibling, err := l.subtree(start, min(1<<level, size-start))
		if err != nil {
			return protocol.Proof{}, err
		}
		proof.Path = append(proof.Path, sibling)
	}
	return proof, nil
}
