package bridge

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// claim pays a burn to its recipient, once (P5).
func (b *Bridge) claim(c *protocol.PostedClaim) error {
	if err := b.checkClaim(c); err != nil {
		return err
	}
	if missing := int(c.Index) + 1 - len(b.payouts); missing > 0 { // the proof shows that there are so many burns
		b.payouts = append(b.payouts, make([]Payout, missing)...)
	}
	b.payouts[c.Index] = Payout{b.head.Height, c.Tag}
	b.head.Claimed += c.Burn.Amount
	b.credit(&c.Burn.Recipient, c.Burn.Amount)
	return nil
}

func (b *Bridge) checkClaim(c *protocol.PostedClaim) error {
	if err := b.checkProof(c); err != nil {
		return err
	}
	if payout, paid := b.Payout(c.Index); paid {
		return protocol.AlreadyClaimed.With("burn %d was paid in block %d", c.Index, payout.Height)
	}
	// P1 makes this impossible. It is checked all the same, as the last thing
	// that stands between a bug and other people's money.
	if c.Burn.Amount > b.head.Locked-b.head.Claimed {
		return protocol.Insolvent.With("the bridge holds only %v", b.head.Locked-b.head.Claimed)
	}
	if !b.keys.HasRoomFor(&c.Burn.Recipient) {
		return protocol.AccountLimit
	}
	return nil
}

func (b *Bridge) checkProof(c *protocol.PostedClaim) error {
	if c.Size > b.head.Settled.Burns {
		return protocol.UnknownBurnRoot.With("only %d burns are final, not %d", b.head.Settled.Burns, c.Size)
	}
	i, recorded := slices.BinarySearchFunc(b.roots, c.Size, func(r burnRoot, size protocol.BurnIndex) int {
		return cmp.Compare(r.size, size)
	})
	if !recorded || b.roots[i].root != c.Root {
		return protocol.BadProof.With("the proof does not lead to a recorded burn root")
	}
	return nil
}
