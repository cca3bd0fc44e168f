package rollup

import (
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// HashLeaves is the state tree's merkle.Leaves.
func (s *State) HashLeaves(hashes []protocol.Hash, accounts []int) {
	var leaves [account.WarmAtOnce]protocol.AccountLeaf
	keys := s.Keys()
	for first := 0; first < len(accounts); first += len(leaves) {
		some := accounts[first:min(first+len(leaves), len(accounts))]
		keys.touchAccounts(some)
		s.accounts.TouchLeaves(some)
		for n, i := range some {
			leaves[n] = s.Leaf(protocol.AccountIndex(i))
		}
		protocol.HashLeaves(hashes[first:], leaves[:len(some)])
	}
}
