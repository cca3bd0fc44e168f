package bridge

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// never is the expiry of what does not expire.
const never protocol.Height = math.MaxUint64

var (
	errAlreadyClaimed = protocol.AlreadyClaimed.With("the burn has been paid")
	errBadProof       = protocol.BadProof.With("the proof does not lead to a recorded burn root")
	errStaleProof     = protocol.StaleProof.With("the proof is against a burn log that is too old; prove the burn again")
)

// burnRoot is a size of the burn log that headers recorded, from one height on.
type burnRoot struct {
	size  protocol.BurnIndex
	root  protocol.Hash
	since protocol.Height
}

// recordRoot notes the burn root of the block being opened, and forgets those that have expired.
func (b *Bridge) recordRoot() {
	settled := &b.head.Settled
	if settled.Burns > b.roots[len(b.roots)-1].size {
		b.roots = append(b.roots, burnRoot{size: settled.Burns, root: settled.BurnRoot, since: b.head.Height})
	}
	for b.rootExpiry(0) < b.head.Height {
		b.roots = b.roots[1:]
	}
}

// rootExpiry returns the last block in which a claim may use the ith root.
func (b *Bridge) rootExpiry(i int) protocol.Height {
	if i+1 >= len(b.roots) {
		return never
	}
	lastRecorded := b.roots[i+1].since - 1
	return lastRecorded + b.params.Depths.ProofLifetime
}

func (b *Bridge) findRoot(size protocol.BurnIndex) (int, bool) {
	return slices.BinarySearchFunc(b.roots, size, func(r burnRoot, size protocol.BurnIndex) int {
		return cmp.Compare(r.size, size)
	})
}

// claim pays a burn, once (P5).
func (b *Bridge) claim(c *protocol.PostedClaim) error {
	if err := b.checkClaim(c, b.head.Height); err != nil {
		return err
	}
	b.paid.Add(c.Index)
	b.paidBurns++
	b.head.Claimed += c.Burn.Amount
	b.payOut(&c.Burn)
	activity := b.activity(c.Burn.Sender)
	activity.ClaimTurn = b.head.Height
	b.setActivity(c.Burn.Sender, activity, b.head.Height)
	return nil
}

// payOut cannot fail. Every rollup account has a base account, so if the recipient
// has none and there is no room for one, the money goes back to whoever burned it.
func (b *Bridge) payOut(burn *protocol.Burn) {
	switch {
	case b.has(&burn.Recipient):
		b.pay(&burn.Recipient, burn.Amount)
	case b.hasRoom():
		fee := min(b.params.Fees.Opening, burn.Amount) // the rollup lets no smaller burn through
		b.collect(fee)
		b.pay(&burn.Recipient, burn.Amount-fee)
	default:
		b.pay(b.opened.Key(burn.Sender), burn.Amount)
	}
}

func (b *Bridge) checkClaim(c *protocol.PostedClaim, block protocol.Height) error {
	if err := b.checkProof(c, block); err != nil {
		return err
	}
	paid := b.paid.Has(c.Index)
	if err := b.paid.Err(); err != nil {
		return protocol.Unavailable.With("reading the nullifiers: %v", err)
	}
	if paid {
		return errAlreadyClaimed
	}
	// P1 makes this impossible. It is checked all the same, as the last thing
	// that stands between a bug and other people's money.
	if c.Burn.Amount > b.head.Locked-b.head.Claimed {
		return protocol.Insolvent.With("the bridge holds only %v", b.head.Locked-b.head.Claimed)
	}
	return nil
}

// CheckProof checks that a claim leads to a burn root that it may use at the tip.
func (b *Bridge) CheckProof(c *protocol.PostedClaim) error { return b.checkProof(c, b.head.Height) }

func (b *Bridge) checkProof(c *protocol.PostedClaim, block protocol.Height) error {
	if c.Size > b.head.Settled.Burns {
		return protocol.UnknownBurnRoot.With("only %d burns are final, not %d", b.head.Settled.Burns, c.Size)
	}
	oldest := 0
	for b.rootExpiry(oldest) < block {
		oldest++
	}
	if c.Size < b.roots[oldest].size {
		return errStaleProof
	}
	i, recorded := b.findRoot(c.Size)
	if !recorded || b.roots[i].root != c.Root {
		return errBadProof
	}
	return nil
}
