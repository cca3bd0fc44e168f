package protocol

import (
	"slices"
	"sort"
)

// The width of a nonce window is counted in gaps rather than in nonces: a wallet
// that jumps far ahead spends one gap, not the whole window. See [Fees.Window].
const (
	// FreeGaps is the width that every account has, whatever its balance.
	FreeGaps = 8
	// MaxGaps is the width that no account exceeds.
	MaxGaps = 1024
)

// Gap is a run of unused nonces, From included and To excluded.
type Gap struct{ From, To Nonce }

// Nonces is a sliding window over a signer's nonces. Next and everything above
// it is unused; below it, only what lies in a gap is. When there are more than
// MaxGaps gaps, the window slides past the lowest.
type Nonces struct {
	Next Nonce
	Gaps []Gap // ascending; shared between copies, and only SpendInPlace changes them
}

// Unused reports whether nonce is still available.
func (n Nonces) Unused(nonce Nonce) bool {
	if nonce >= n.Next {
		return true
	}
	i := n.firstGapBeyond(nonce)
	return i < len(n.Gaps) && nonce >= n.Gaps[i].From
}

// firstGapBeyond returns the index of the first gap that ends above nonce.
func (n Nonces) firstGapBeyond(nonce Nonce) int {
	return sort.Search(len(n.Gaps), func(i int) bool { return nonce < n.Gaps[i].To })
}

// Spend returns the window with nonce used, or false if it was not available.
// The nonce must not exceed MaxNonce.
func (n Nonces) Spend(nonce Nonce) (Nonces, bool) {
	if !n.Unused(nonce) {
		return n, false
	}
	if nonce != n.Next {
		n.Gaps = append(make([]Gap, 0, len(n.Gaps)+1), n.Gaps...)
	}
	n.SpendInPlace(nonce)
	return n, true
}

// SpendInPlace uses a nonce that is unused, and at most MaxNonce. Unless that is Next,
// it writes over the gaps, so the caller must share them with nobody.
func (n *Nonces) SpendInPlace(nonce Nonce) {
	switch {
	case nonce == n.Next:
		n.Next++
		return
	case nonce > n.Next:
		n.Gaps = append(n.Gaps, Gap{n.Next, nonce})
		n.Next = nonce + 1
	default:
		i := n.firstGapBeyond(nonce)
		halves := []Gap{{n.Gaps[i].From, nonce}, {nonce + 1, n.Gaps[i].To}}
		halves = slices.DeleteFunc(halves, func(g Gap) bool { return g.From == g.To })
		n.Gaps = slices.Replace(n.Gaps, i, i+1, halves...)
	}
	if len(n.Gaps) > MaxGaps {
		n.Gaps = slices.Delete(n.Gaps, 0, 1)
	}
}

// Narrow returns the window with only its highest gaps, at most width of them.
func (n Nonces) Narrow(width int) Nonces {
	if len(n.Gaps) > width {
		n.Gaps = slices.Clone(n.Gaps[len(n.Gaps)-width:]) // a copy, so that the rest can be freed
	}
	return n
}

// GapsHash commits to the gaps. It is the zero hash when there are none.
func (n Nonces) GapsHash() Hash {
	if len(n.Gaps) == 0 {
		return Hash{}
	}
	b := append(make([]byte, 0, 1+16*len(n.Gaps)), tagGaps)
	for _, gap := range n.Gaps {
		b = appendUint64(appendUint64(b, gap.From), gap.To)
	}
	return hashOf(b)
}

// AccountLeaf is what the state tree holds about one account.
type AccountLeaf struct {
	Key       Key
	Balance   Amount
	NextNonce Nonce
	GapsHash  Hash
}

// Hash returns the leaf's hash.
func (a *AccountLeaf) Hash() Hash {
	b := append(make([]byte, 0, 1+KeySize+8+8+32), tagAccountLeaf)
	b = appendUint64(appendUint64(append(b, a.Key[:]...), a.Balance), a.NextNonce)
	return hashOf(append(b, a.GapsHash[:]...))
}

// Verify checks that proof places the account in the state that c commits to.
func (a *AccountLeaf) Verify(proof Proof, c *Commitment) error {
	if root, ok := proof.Root(a.Hash()); !ok || proof.Size != c.Accounts || root != c.StateRoot {
		return BadProof.With("the account is not in the state settled at height %d", c.Height)
	}
	return nil
}
