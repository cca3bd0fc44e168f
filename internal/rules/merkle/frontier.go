package merkle

import (
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Frontier is as much of a growing tree as it takes to add leaves and know the root:
// one complete subtree for each set bit of the size. Its memory is constant, it
// proves nothing, and assigning it copies it. The zero value is empty.
type Frontier struct {
	size  uint64
	peaks [protocol.MaxPathLength]protocol.Hash // by level
}

// Size returns the number of leaves.
func (f *Frontier) Size() uint64 { return f.size }

func (f *Frontier) hasPeak(level int) bool { return f.size>>level&1 == 1 }

// Append adds a leaf.
func (f *Frontier) Append(leaf protocol.Hash) {
	node := leaf
	level := 0
	for ; level < len(f.peaks)-1 && f.hasPeak(level); level++ {
		node = protocol.NodeHash(&f.peaks[level], &node)
	}
	f.peaks[level] = node
	f.size++
}

// Root returns what a Tree of the same leaves would.
func (f *Frontier) Root() protocol.Hash {
	var root protocol.Hash
	first := true
	for level := range f.peaks {
		switch {
		case !f.hasPeak(level):
		case first:
			root = f.peaks[level]
			first = false
		default:
			root = protocol.NodeHash(&f.peaks[level], &root)
		}
	}
	return root
}

// Write writes the size, and then the subtrees from the smallest up.
func (f *Frontier) Write(w *codec.Writer) {
	w.Uint(f.size)
	for level := range f.peaks {
		if f.hasPeak(level) {
			w.Fixed(f.peaks[level][:])
		}
	}
}

// ReadFrontier reads what Write wrote.
func ReadFrontier(r *codec.Reader) Frontier {
	f := Frontier{size: r.Uint()}
	for level := range f.peaks {
		if f.hasPeak(level) {
			f.peaks[level] = r.Hash()
		}
	}
	return f
}
