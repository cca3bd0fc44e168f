package protocol

import (
	"crypto/sha256"
	"slices"
)

// FloatKey names the rollup account that backs the operator's guarantees. It is no point of the curve, so
// nobody can sign for it. Anyone may add to it, and only a [Covered] or a [Draw] operation takes from it.
var FloatKey = func() Key {
	hash := sha256.Sum256([]byte("kestrel float key"))
	return Key(append([]byte{schemeEd25519}, hash[:]...))
}()

// StartOnVersion5 makes g the genesis of a chain that has version 5 from its first block, and opens the
// float after the other rollup accounts. Call it once those are complete, and before Seal.
func (g *Genesis) StartOnVersion5(float Amount) {
	opened := len(g.Balances)
	g.Version5 = true
	g.Keys = slices.Insert(slices.Clip(g.Keys), opened, FloatKey)
	g.BaseBalances = slices.Insert(slices.Clip(g.BaseBalances), opened, 0)
	g.Balances = append(slices.Clip(g.Balances), float)
}
