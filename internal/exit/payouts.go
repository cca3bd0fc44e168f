package exit

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Payout is a burn that pays the rider.
type Payout struct {
	Burn   protocol.Hash      `json:"burn"`
	Index  protocol.BurnIndex `json:"burn_index"`
	Amount protocol.Amount    `json:"amount"`
	Height protocol.Height    `json:"claim_height"` // 0 while it is unclaimed

	safe bool // no reorg can reach its claim
}

// payouts are the burns that a run answers for: all that pay the rider, but for
// those whose claim was already out of a reorg's reach when the run began.
type payouts map[protocol.BurnIndex]*Payout

func (p payouts) indexes() []protocol.BurnIndex { return slices.Sorted(maps.Keys(p)) }

func (p payouts) sorted() []Payout {
	list := make([]Payout, 0, len(p))
	for _, index := range p.indexes() {
		list = append(list, *p[index])
	}
	return list
}

// waitFor reports whether some burn is not among those that settled makes final.
func (p payouts) waitFor(settled *protocol.Commitment) bool {
	return slices.ContainsFunc(p.indexes(), func(index protocol.BurnIndex) bool { return index >= settled.Burns })
}

// safeAt returns the height at which every claim should be safe. It is above tip
// for as long as any is not.
func (p payouts) safeAt(tip *protocol.Header) protocol.Height {
	var height protocol.Height
	for _, payout := range p {
		if !payout.safe {
			height = max(height, tip.Height+1, payout.Height+protocol.MaxReorgDepth)
		}
	}
	return height
}

// isSafe judges a payout that was read after tip. Height never falls, so it is
// at least as deep as it looks.
func isSafe(paid protocol.Height, tip *protocol.Header) bool {
	return paid != 0 && paid+protocol.MaxReorgDepth <= tip.Height
}

// findBurns adds the snapshot's burns that pay the rider.
func (r *run) findBurns(ctx context.Context) error {
	indexes := r.snapshot.FindBurns(func(burn *protocol.Burn) bool { return burn.Recipient == r.key })
	heights, err := r.base.Payouts(ctx, indexes...)
	if err != nil {
		return err
	}
	burns := r.snapshot.Burns()
	var found protocol.Amount
	for i, index := range indexes {
		if r.payouts[index] == nil && !isSafe(heights[i], &r.tip) {
			r.payouts[index] = &Payout{Burn: burns[index].Request, Index: index, Amount: burns[index].Amount, Height: heights[i]}
			found += burns[index].Amount
		}
	}
	if found > 0 {
		r.tell(StepFetch, "burns of %v pay this key, and are not yet claimed for good", found)
	}
	return nil
}

// claim claims every final burn that the chain does not show as paid.
func (r *run) claim(ctx context.Context, settled *protocol.Commitment) error {
	open := slices.DeleteFunc(r.payouts.indexes(), func(index protocol.BurnIndex) bool {
		return r.payouts[index].safe || index >= settled.Burns
	})
	heights, err := r.base.Payouts(ctx, open...)
	if err != nil {
		return err
	}
	var unpaid []*Payout
	var claims [][]byte
	for i, index := range open {
		payout := r.payouts[index]
		if heights[i] == 0 && payout.Height != 0 {
			r.tell(StepResend, "a reorg dropped the claim of %v; sending it again", payout.Amount)
		}
		if payout.Height, payout.safe = heights[i], isSafe(heights[i], &r.tip); payout.Height != 0 {
			continue
		}
		claim, err := r.snapshot.Claim(index, settled)
		if err != nil {
			return err
		}
		claim.Tag = rand.Uint64()
		unpaid, claims, r.sent = append(unpaid, payout), append(claims, claim.Encode(r.genesis.Chain)), true
	}
	for i, result := range r.base.Submit(ctx, claims...) {
		if errors.Is(result.Err, protocol.AlreadyClaimed) {
			continue // whoever sent that claim, it paid the rider
		} else if result.Err != nil {
			return result.Err
		}
		unpaid[i].Height = result.Height
		r.tell(StepClaim, "claimed %v, in block %d", unpaid[i].Amount, result.Height)
	}
	return nil
}
