package wallet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Burns picks the burns to claim: the one made by a request, or if ID is zero,
// every unclaimed one that pays Recipient.
type Burns struct {
	ID        protocol.Hash
	Recipient protocol.Key
}

func (b Burns) byID() bool { return b.ID != protocol.Hash{} }

func (b Burns) match(burn *protocol.Burn) bool {
	if b.byID() {
		return burn.Request == b.ID
	}
	return burn.Recipient == b.Recipient
}

// Payout is the answer to one claim.
type Payout struct {
	Burn      protocol.Hash      `json:"burn"`
	Index     protocol.BurnIndex `json:"burn_index"`
	Recipient protocol.Key       `json:"recipient"`
	Amount    protocol.Amount    `json:"amount"`
	Height    protocol.Height    `json:"claim_height"`
	Tier      Tier               `json:"tier"`

	claim []byte
}

// Prove returns claims that have been checked against the base chain's headers.
// It asks the follower, and if none answers, builds them from a checkpoint.
func (w *Wallet) Prove(ctx context.Context, burns Burns) (claims []protocol.Claim, err error) {
	if err := w.NeedBase(); err != nil {
		return nil, err
	}
	if w.Follower != nil {
		claims, err = w.proveByFollower(ctx, burns)
	}
	if w.Follower == nil || err != nil && protocol.CodeOf(err).Class() != protocol.Refused {
		claims, err = w.proveByCheckpoint(ctx, burns)
	}
	switch {
	case err != nil && !errors.Is(err, protocol.NotFound):
		return nil, Unanswered("the base chain", err)
	case len(claims) > 0:
		return claims, nil
	case burns.byID():
		return nil, protocol.NotFound.With("%v is not a final burn; see `kestrel status %[1]v`", burns.ID)
	}
	return nil, protocol.NotFound.With("no final burn is waiting to be claimed")
}

func (w *Wallet) proveByFollower(ctx context.Context, burns Burns) (claims []protocol.Claim, err error) {
	briefly, cancel := optional(ctx, true)
	defer cancel()
	var offers []client.Claim
	if burns.byID() {
		offers, err = w.Follower.Claims(briefly, burns.ID)
	} else {
		offers, err = w.Follower.ClaimsFor(briefly, burns.Recipient)
	}
	if err != nil {
		return nil, err
	}
	for _, offer := range offers {
		if offer.Err == nil && !burns.match(&offer.Burn) {
			return nil, protocol.BadProof.With("the follower offered a claim on another burn")
		}
		if offer.Err != nil {
			return nil, offer.Err
		}
		claims = append(claims, offer.Claim)
	}
	return claims, light.CheckClaims(ctx, w.Base, claims)
}

func (w *Wallet) proveByCheckpoint(ctx context.Context, burns Burns) ([]protocol.Claim, error) {
	params, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return nil, err
	}
	genesis, err := light.FetchGenesis(ctx, w.Base, params.Chain())
	if err != nil {
		return nil, err
	}
	snapshot, err := light.FetchSnapshot(ctx, w.Base, genesis, parallel.EveryCore())
	if err != nil {
		return nil, err
	}
	settled, err := snapshot.Anchor(ctx, w.Base, &tip)
	if err != nil {
		return nil, err
	}
	indexes := slices.DeleteFunc(snapshot.FindBurns(burns.match), func(i protocol.BurnIndex) bool { return i >= settled.Burns })
	paid, err := w.Base.Payouts(ctx, indexes...)
	if err != nil {
		return nil, err
	}
	var claims []protocol.Claim
	for i, index := range indexes {
		if burns.byID() || paid[i] == 0 {
			claim, err := snapshot.Claim(index, &settled)
			if err != nil {
				return nil, err
			}
			claims = append(claims, claim)
		}
	}
	return claims, nil
}

// Claim sends claims, and returns those that were paid, with the first failure.
// Each gets a random tag, so that it is told apart from any earlier claim.
func (w *Wallet) Claim(ctx context.Context, claims []protocol.Claim) ([]Payout, error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return nil, err
	}
	encoded := make([][]byte, len(claims))
	for i := range claims {
		claims[i].Tag = rand.Uint64()
		encoded[i] = claims[i].Encode(terms.Params.Chain())
	}
	payouts := []Payout{}
	for i, result := range w.Base.Submit(ctx, encoded...) {
		if burn := &claims[i].Burn; result.Err == nil {
			payouts = append(payouts, Payout{burn.Request, claims[i].Index(), burn.Recipient, burn.Amount, result.Height, TierPosted, encoded[i]})
		}
		err = cmp.Or(err, result.Err)
	}
	return payouts, err
}

// AwaitPayouts reports the depth of the newest claim until all are final, and
// sends again any that a reorg drops.
func (w *Wallet) AwaitPayouts(ctx context.Context, payouts []Payout, report func(depth protocol.Height)) error {
	for {
		depth, err := w.keepPayouts(ctx, payouts)
		if err == nil && depth >= protocol.FinalityDepth {
			for i := range payouts {
				payouts[i].Tier = TierFinal
			}
			return nil
		}
		if err == nil {
			report(depth)
			err = light.Pause(ctx, w.BlockTime())
		}
		if err != nil {
			return protocol.OutcomeUnknown.With("the claim was paid, but is not yet final (%v)", Cause(err))
		}
	}
}

func (w *Wallet) keepPayouts(ctx context.Context, payouts []Payout) (protocol.Height, error) {
	_, tip, err := w.Base.Chain(ctx)
	if err != nil {
		return 0, err
	}
	indexes := make([]protocol.BurnIndex, len(payouts))
	for i := range payouts {
		indexes[i] = payouts[i].Index
	}
	heights, err := w.Base.Payouts(ctx, indexes...)
	var dropped [][]byte
	depth := protocol.FinalityDepth
	for i, height := range heights {
		if payouts[i].Height = height; height == 0 {
			dropped = append(dropped, payouts[i].claim)
		}
		depth = min(depth, tip.Height.Minus(cmp.Or(height, tip.Height)))
	}
	w.Base.Submit(ctx, dropped...) // the next look shows what became of them
	return depth, err
}

// Fallback is a fallback batch that a block took.
type Fallback struct {
	ID     protocol.Hash   `json:"id"`
	Clock  protocol.Height `json:"clock"`
	Height protocol.Height `json:"height"`
}

// PostFallback posts the batch that processes every overdue entry of the queue.
func (w *Wallet) PostFallback(ctx context.Context) (Fallback, error) {
	if err := w.NeedBase(); err != nil {
		return Fallback{}, err
	}
	var clock protocol.Height
	params, tip, err := w.Base.Chain(ctx)
	if err == nil {
		clock, err = light.DueFallback(ctx, w.Base, &params, &tip)
	}
	if err != nil {
		return Fallback{}, Unanswered("the base chain", err)
	}
	result := w.Base.Submit(ctx, protocol.NewFallback(params.Chain(), clock).Encoded)[0]
	return Fallback{result.ID, clock, result.Height}, result.Err
}
