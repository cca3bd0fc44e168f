package bridge

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Nullifiers is the set of burns that have been paid. It is the one part of the rules'
// state that grows with the chain's age, by a bit for each burn, so a node keeps it on disk.
type Nullifiers interface {
	// Has may be called from any number of goroutines while nobody calls Add.
	Has(protocol.BurnIndex) bool
	Add(protocol.BurnIndex)
	// Err returns the first failure of either. From then on no answer counts, and the node must halt.
	Err() error
}

// Bits is Nullifiers in memory, for tools and tests. The zero value is empty.
type Bits struct{ words []uint64 }

// Has implements Nullifiers.
func (b *Bits) Has(index protocol.BurnIndex) bool {
	return uint64(index/64) < uint64(len(b.words)) && b.words[index/64]>>(index%64)&1 == 1
}

// Add implements Nullifiers. A proof has shown that there are so many burns.
func (b *Bits) Add(index protocol.BurnIndex) {
	missing := int(index/64) + 1 - len(b.words)
	if missing > 0 {
		b.words = append(b.words, make([]uint64, missing)...)
	}
	b.words[index/64] |= 1 << (index % 64)
}

// Err implements Nullifiers.
func (b *Bits) Err() error { return nil }

// Clone returns a set that is independent of b.
func (b *Bits) Clone() *Bits { return &Bits{words: slices.Clone(b.words)} }

// Write writes the set.
func (b *Bits) Write(w *codec.Writer) {
	w.Len(len(b.words))
	for _, word := range b.words {
		w.Uint(word)
	}
}

// ReadBits reads what Write wrote.
func ReadBits(r *codec.Reader) *Bits {
	b := &Bits{}
	for range r.Each {
		b.words = append(b.words, r.Uint())
	}
	return b
}
