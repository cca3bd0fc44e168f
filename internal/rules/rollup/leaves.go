package rollup

import "github.com/kestrel-transit/kestrel/protocol"

// leavesAtOnce is enough to fill the lanes with gaps of each usual count.
const leavesAtOnce = 256

// HashLeaves is the state tree's merkle.Leaves.
func (s *State) HashLeaves(hashes []protocol.Hash, accounts []int) {
	var leaves [leavesAtOnce]protocol.AccountLeaf
	for first := 0; first < len(accounts); first += len(leaves) {
		some := accounts[first:min(first+len(leaves), len(accounts))]
		s.accounts.Leaves(leaves[:], some, &s.keys)
		protocol.HashLeaves(hashes[first:], leaves[:len(some)])
	}
}
