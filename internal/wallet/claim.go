package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Burns picks the burns to claim: the one made by a request, or if ID is zero,
// every unclaimed one that pays Recipient.
type Burns struct {
	ID        protocol.Hash
	Recipient protocol.Key
}

// Payout is the answer to one claim.
type Payout struct {
	Burn      protocol.Hash      `json:"burn"`
	Index     protocol.BurnIndex `json:"burn_index"`
	Recipient protocol.Key       `json:"recipient"`
	Amount    protocol.Amount    `json:"amount"`
	Height    protocol.Height    `json:"claim_height"`
	Tier      Tier               `json:"tier"`
	// Returned says that the chain had no room for the recipient's account, and paid the burn's sender.
	Returned bool `json:"returned,omitempty"`

	claim []byte
}

// Prove gets claims from a base node, each checked against its tip. It also says
// whether the recipient may have more burns than one command takes.
func (w *Wallet) Prove(ctx context.Context, burns Burns) (claims []protocol.Claim, more bool, err error) {
	if err := w.NeedBase(); err != nil {
		return nil, false, err
	}
	if burns.ID != (protocol.Hash{}) {
		claim, err := w.proveRequest(ctx, burns.ID)
		if err != nil {
			return nil, false, err
		}
		return []protocol.Claim{claim}, false, nil
	}
	exits, err := w.Base.Exit(ctx, burns.Recipient)
	if err != nil {
		return nil, false, Unanswered("the base chain", err)
	}
	listed, more, err := w.listBurns(ctx, burns.Recipient, exits.Burns, burnsClaimed)
	if err != nil {
		return nil, false, Unanswered("the base chain", err)
	}
	claims = unpaidClaims(listed)
	switch {
	case len(claims) > 0:
		return claims, more, nil
	case more:
		return nil, false, protocol.Busy.With("the first %d burns have just been paid; any others can be claimed in %d blocks", len(listed), protocol.MaxReorgDepth)
	}
	return nil, false, protocol.NotFound.With("no final burn is waiting to be claimed")
}

func unpaidClaims(burns []client.FinalBurn) (claims []protocol.Claim) {
	for _, burn := range burns {
		if burn.Paid == 0 {
			claims = append(claims, burn.Claim)
		}
	}
	return claims
}

// proveRequest finds a request's burn. Its status says where to look, but only the base
// chain may say that there is none.
func (w *Wallet) proveRequest(ctx context.Context, id protocol.Hash) (protocol.Claim, error) {
	notFinal := protocol.NotFound.With("%v is not a final burn; see `kestrel status %[1]v`", id)
	status, err := w.status(ctx, id, nil)
	succeeded := err == nil && status.rank() == rankSuccess
	if succeeded && (!status.burns() || status.Tier != TierFinal) {
		return protocol.Claim{}, notFinal
	}
	var burn foundBurn
	if succeeded {
		burn, err = w.findBurn(ctx, status)
	}
	if !succeeded || errors.Is(err, protocol.TooLarge) {
		burn, err = w.searchBurnLog(ctx, id)
	}
	switch {
	case errors.Is(err, protocol.NotFound):
		return protocol.Claim{}, notFinal
	case err != nil && ctx.Err() != nil:
		return protocol.Claim{}, protocol.Unavailable.With("the search for %v did not finish (%v); give it a longer --timeout, or run `kestrel claim WHO`, which needs no search", id, Cause(err))
	case err != nil:
		return protocol.Claim{}, Unanswered("the base chain", err)
	case burn.paid != 0:
		if _, returned, err := w.Base.Returned(ctx, id, burn.index); returned || err != nil {
			return protocol.Claim{}, cmp.Or(Unanswered("the base chain", err), ErrReturned)
		}
		return protocol.Claim{}, protocol.AlreadyClaimed.With("block %d paid out this burn of %v", burn.paid, burn.Amount)
	}
	return *burn.claim, nil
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
			payouts = append(payouts, Payout{Burn: burn.Request, Index: claims[i].Index(), Recipient: burn.Recipient, Amount: burn.Amount, Height: result.Height, Tier: TierPosted, claim: encoded[i]})
		}
		err = cmp.Or(err, result.Err)
	}
	return payouts, err
}

// MarkReturned finds out whether some payouts, all for one recipient, went back to their senders. It returns the recipient's account.
func (w *Wallet) MarkReturned(ctx context.Context, payouts []Payout) (client.BaseAccount, error) {
	accounts, err := w.Base.Accounts(ctx, payouts[0].Recipient)
	if err != nil {
		return client.BaseAccount{}, fmt.Errorf("asking for the recipient's account: %w", err)
	}
	for i := 0; i < len(payouts) && !accounts[0].Exists && err == nil; i++ {
		_, payouts[i].Returned, err = w.Base.Returned(ctx, payouts[i].Burn, payouts[i].Index)
	}
	return accounts[0], err // as it is: it says what was asked
}

const wentBack = "the chain has no room for the recipient's account, so the money went back to the base account of whoever withdrew it"

// ErrReturned says that a burn's claim has paid its sender.
var ErrReturned error = protocol.AccountLimit.With(wentBack)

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
		return 0, fmt.Errorf("asking for the tip: %w", err)
	}
	indexes := make([]protocol.BurnIndex, len(payouts))
	for i := range payouts {
		indexes[i] = payouts[i].Index
	}
	heights, err := w.Base.Payouts(ctx, indexes...)
	var dropped [][]byte
	depth := protocol.FinalityDepth
	for i, height := range heights {
		payouts[i].Height = height
		if height == 0 {
			dropped = append(dropped, payouts[i].claim)
		}
		depth = min(depth, tip.Height.Minus(cmp.Or(height, tip.Height)))
	}
	w.Base.Submit(ctx, dropped...) // the next look shows what became of them
	return depth, err              // as it is: AwaitPayouts says what it means for the rider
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
	return Fallback{ID: result.ID, Clock: clock, Height: result.Height}, result.Err
}
