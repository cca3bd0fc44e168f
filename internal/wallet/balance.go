package wallet

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Balance is an account's money at each tier. A tier is nil if nobody answered for it.
type Balance struct {
	Key       protocol.Key     `json:"key"`
	Confirmed *protocol.Amount `json:"confirmed"`
	Posted    *protocol.Amount `json:"posted"`
	Final     *protocol.Amount `json:"final"`
	Proved    bool             `json:"proved"` // Final was checked against a header from the base chain

	Observed  *protocol.Amount `json:"observed"`  // deposits on their way, and not spendable
	Unclaimed *protocol.Amount `json:"unclaimed"` // final burns
	Base      *protocol.Amount `json:"base"`      // at the tip of the base chain
}

// Balance asks every party at once. It fails if none answers, or if one lies.
func (w *Wallet) Balance(ctx context.Context, key protocol.Key) (*Balance, error) {
	ctx, cancel := optional(ctx, true)
	defer cancel()
	balance := &Balance{Key: key}
	var baseErr, gateErr, followerErr error
	var questions sync.WaitGroup
	if w.Base != nil {
		questions.Go(func() {
			var accounts []client.BaseAccount
			if accounts, baseErr = w.Base.Accounts(ctx, key); baseErr == nil {
				balance.Base = &accounts[0].Balance
			}
		})
	}
	if w.Gate != nil {
		questions.Go(func() {
			var confirmed protocol.Amount
			if confirmed, _, gateErr = w.Gate.Account(ctx, key); gateErr == nil || errors.Is(gateErr, protocol.UnknownAccount) {
				balance.Confirmed = &confirmed
			}
		})
	}
	if w.Follower != nil {
		questions.Go(func() { followerErr = w.postedBalance(ctx, balance) })
	}
	questions.Wait()
	if errors.Is(followerErr, protocol.BadProof) {
		return nil, followerErr
	}
	if balance.Base == nil && balance.Confirmed == nil && balance.Posted == nil {
		return nil, Unanswered("any node", cmp.Or(baseErr, followerErr, gateErr))
	}
	return balance, nil
}

// postedBalance fills in what a follower knows.
func (w *Wallet) postedBalance(ctx context.Context, balance *Balance) error {
	account, err := w.Follower.Account(ctx, balance.Key, nil)
	if err != nil {
		return err
	}
	balance.Posted = new(protocol.Amount(account.GetPosted().GetBalance()))
	balance.Final = new(protocol.Amount(account.GetFinal().GetBalance()))
	balance.Observed = new(protocol.Amount(account.ObservedDeposits))
	if claims, err := w.Follower.ClaimsFor(ctx, balance.Key); err == nil {
		balance.Unclaimed = new(protocol.Amount)
		for i := range claims {
			*balance.Unclaimed += claims[i].Burn.Amount
		}
	}
	if w.Base == nil || account.Final == nil {
		return nil
	}
	header, err := w.Base.Header(ctx, protocol.Height(account.Height))
	if err == nil {
		err = client.VerifyAccount(balance.Key, account, &header)
	}
	balance.Proved = err == nil
	return err
}
