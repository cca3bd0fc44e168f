package protocol

import (
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/lanes"
)

// The width of a nonce window is counted in gaps rather than in nonces: a wallet
// that jumps far ahead spends one gap, not the whole window. See [Widths].
const (
	// FreeGaps is the width that every account has, whatever its balance.
	FreeGaps = 8
	// FreeOrderGaps takes its place in a window of orders, from version 5.
	FreeOrderGaps = 64
	// MaxGaps is the width that no account exceeds.
	MaxGaps = 1024
)

// Gap is a run of unused nonces, From included and To excluded.
type Gap struct{ From, To Nonce }

// Nonces is a sliding window over a signer's nonces. Next and everything above
// it is unused; below it, only what lies in a gap is. When there are more than
// MaxGaps gaps, the window slides past the lowest.
//
// Next is about plain nonces. The window of [Orders] is listed after their gaps.
type Nonces struct {
	Next Nonce
	Gaps []Gap // ascending; shared between copies, and only SpendInPlace changes them
}

// Unused reports whether a plain nonce or a try is still available.
func (n Nonces) Unused(nonce Nonce) bool {
	if nonce.IsTry() {
		return Nonces(n.Orders()).has(nonce)
	}
	return n.has(nonce)
}

func (n Nonces) has(nonce Nonce) bool {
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
	*n = n.without(Gap{nonce, nonce + 1})
	if len(n.Gaps) > MaxGaps && n.firstGapBeyond(FirstTry) > MaxGaps {
		n.Gaps = slices.Delete(n.Gaps, 0, 1)
	}
}

// without uses a run of nonces, and may write over the gaps. The last of the run must be unused, and
// those that are not must be its first.
func (n Nonces) without(used Gap) Nonces {
	if used.To > n.Next {
		if used.From > n.Next {
			n.Gaps = slices.Insert(n.Gaps, n.firstGapBeyond(n.Next), Gap{n.Next, used.From})
		}
		n.Next = used.To
		return n
	}
	i := n.firstGapBeyond(used.To - 1)
	halves := []Gap{{n.Gaps[i].From, used.From}, {used.To, n.Gaps[i].To}}
	halves = slices.DeleteFunc(halves, func(g Gap) bool { return g.From >= g.To })
	n.Gaps = slices.Replace(n.Gaps, i, i+1, halves...)
	return n
}

// Narrow returns the window with only its highest plain gaps, at most width of them.
func (n Nonces) Narrow(width int) Nonces {
	if plain := n.firstGapBeyond(FirstTry); plain > width {
		n.Gaps = slices.Clone(n.Gaps[plain-width:]) // a copy, so that the rest can be freed
	}
	return n
}

// GapsHash commits to the gaps. It is the zero hash when there are none.
func (n Nonces) GapsHash() Hash {
	if len(n.Gaps) == 0 {
		return Hash{}
	}
	return hashOf(appendGaps(slices.Grow(make([]byte, 0, 1+2*FreeGaps*gapSize), 1+len(n.Gaps)*gapSize), n.Gaps)) // on the stack, for most
}

const gapSize = 16

func appendGaps(b []byte, gaps []Gap) []byte {
	b = append(b, tagGaps)
	for _, gap := range gaps {
		b = appendUint64(appendUint64(b, gap.From), gap.To)
	}
	return b
}

// HashGaps is a faster [Nonces.GapsHash] for many. It sets the GapsHash of each leaf, and has done
// with the gaps of one before it asks for those of the next.
func HashGaps(leaves []AccountLeaf, gapsOf func(i int) []Gap) {
	// Messages that are hashed together have one length, so each count of gaps has a queue.
	var queues [FreeGaps + 1]gapsQueue
	for i := range leaves {
		gaps := gapsOf(i)
		if len(gaps) == 0 || len(gaps) > len(queues) {
			leaves[i].GapsHash = Nonces{Gaps: gaps}.GapsHash()
			continue
		}
		q := &queues[len(gaps)-1]
		q.size = len(appendGaps(q.messages[:q.size], gaps))
		q.leaves[q.count] = i
		q.count++
		if q.count == len(q.leaves) {
			q.flush(leaves)
		}
	}
	for n := range queues {
		queues[n].flush(leaves)
	}
}

// gapsQueue is messages of one length, and the places of their leaves.
type gapsQueue struct {
	count, size int
	leaves      [lanes.Hashes]int
	messages    [lanes.Hashes * (1 + (FreeGaps+1)*gapSize)]byte
}

func (q *gapsQueue) flush(leaves []AccountLeaf) {
	var hashes [lanes.Hashes]Hash
	lanes.Sum256(hashes[:q.count], q.messages[:q.size])
	for n, i := range q.leaves[:q.count] {
		leaves[i].GapsHash = hashes[n]
	}
	q.count = 0
	q.size = 0
}

// AccountLeaf is what the state tree holds about one account.
type AccountLeaf struct {
	Key       Key
	Balance   Amount
	NextNonce Nonce
	GapsHash  Hash
}

const leafSize = 1 + KeySize + 8 + 8 + len(Hash{})

// Hash returns the leaf's hash.
func (a *AccountLeaf) Hash() Hash { return hashOf(a.appendTagged(make([]byte, 0, leafSize))) }

func (a *AccountLeaf) appendTagged(b []byte) []byte {
	b = append(append(b, tagAccountLeaf), a.Key[:]...)
	return append(appendUint64(appendUint64(b, a.Balance), a.NextNonce), a.GapsHash[:]...)
}

// HashLeaves is a faster [AccountLeaf.Hash] for many. It sets one of the hashes for each leaf.
func HashLeaves(hashes []Hash, leaves []AccountLeaf) {
	var room [hashedAtOnce * leafSize]byte
	for first := 0; first < len(leaves); first += hashedAtOnce { // slices.Chunk would move the leaves to the heap
		some := leaves[first:min(first+hashedAtOnce, len(leaves))]
		messages := room[:0]
		for i := range some {
			messages = some[i].appendTagged(messages)
		}
		lanes.Sum256(hashes[first:][:len(some)], messages)
	}
}

// Verify checks that proof places the account in the state that c commits to.
func (a *AccountLeaf) Verify(proof Proof, c *Commitment) error {
	if root, ok := proof.Root(a.Hash()); !ok || proof.Size != c.Accounts || root != c.StateRoot {
		return BadProof.With("the account is not in the state settled at height %d", c.Height)
	}
	return nil
}
