package wallet

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Balance is an account's money at each tier. A tier is nil if nobody answered for it.
type Balance struct {
	Key       protocol.Key     `json:"key"`
	Confirmed *protocol.Amount `json:"confirmed"`
	Posted    *protocol.Amount `json:"posted"`
	Final     *protocol.Amount `json:"final"`
	// FinalHeight is the block, out of any reorg's reach, after which a base node found
	// Final. It is nil if no base node answered, and Final is a follower's word.
	FinalHeight *protocol.Height `json:"final_height"`
	Proved      bool             `json:"proved"` // it came with a proof, as it does if the account is open

	Observed      *protocol.Amount `json:"observed"`                 // deposits on their way, and not spendable
	ExitHeight    protocol.Height  `json:"exit_height,omitempty"`    // of the block that queued an exit that is not yet final
	Unclaimed     *protocol.Amount `json:"unclaimed"`                // final burns
	MoreUnclaimed bool             `json:"more_unclaimed,omitempty"` // there were too many to add them all up
	Base          *protocol.Amount `json:"base"`                     // at the tip of the base chain
}

// Balance asks every party at once. It fails if none answers, or if a proof is false.
func (w *Wallet) Balance(ctx context.Context, key protocol.Key) (*Balance, error) {
	ctx, cancel := optional(ctx, true)
	defer cancel()
	balance := &Balance{Key: key}
	var baseErr, gateErr, followerErr error
	var followersFinal *protocol.Amount
	var questions sync.WaitGroup
	if w.Base != nil {
		questions.Go(func() { baseErr = w.provedBalance(ctx, balance) })
	}
	if w.Gate != nil {
		questions.Go(func() {
			var confirmed protocol.Amount
			confirmed, _, gateErr = w.Gate.Account(ctx, key)
			if gateErr == nil || errors.Is(gateErr, protocol.UnknownAccount) {
				balance.Confirmed = &confirmed
			}
		})
	}
	if w.Follower != nil {
		questions.Go(func() {
			account, err := w.Follower.Account(ctx, key, nil)
			if err != nil {
				followerErr = err
				return
			}
			balance.Posted = new(protocol.Amount(account.GetPosted().GetBalance()))
			balance.Observed = new(protocol.Amount(account.ObservedDeposits))
			followersFinal = new(protocol.Amount(account.GetFinal().GetBalance()))
		})
	}
	questions.Wait()
	if errors.Is(baseErr, protocol.BadProof) {
		return nil, baseErr
	}
	if balance.Base == nil && balance.Confirmed == nil && balance.Posted == nil {
		return nil, Unanswered("any node", cmp.Or(baseErr, followerErr, gateErr))
	}
	balance.Final = cmp.Or(balance.Final, followersFinal)
	return balance, nil
}

// provedBalance fills in what a base node knows, as far as it answers.
func (w *Wallet) provedBalance(ctx context.Context, balance *Balance) error {
	exits, err := w.Base.Exit(ctx, balance.Key)
	if err != nil {
		return err
	}
	balance.Base = &exits.BaseBalance
	if exits.Pending() {
		balance.ExitHeight = exits.LastExit
	}

	account, err := w.Base.RollupAccount(ctx, balance.Key)
	if err != nil {
		return err
	}
	balance.Final = &account.Leaf.Balance
	balance.FinalHeight = &account.Height
	balance.Proved = account.Open

	burns, more, err := w.listBurns(ctx, balance.Key, exits.Burns, burnsShown)
	if err != nil {
		return err
	}
	balance.Unclaimed = new(protocol.Amount)
	balance.MoreUnclaimed = more
	for _, burn := range burns {
		if burn.Paid == 0 {
			*balance.Unclaimed += burn.Claim.Burn.Amount
		}
	}
	return nil
}
