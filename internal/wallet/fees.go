package wallet

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/protocol"
)

// AllBaseMoney returns the most that a key can transfer or deposit to another, given the fee.
func (w *Wallet) AllBaseMoney(ctx context.Context, from protocol.Key, p Purchase) (protocol.Amount, error) {
	if err := w.NeedBase(); err != nil {
		return 0, err
	}
	terms, err := w.Terms(ctx)
	if err != nil {
		return 0, err
	}
	if p.Order != nil { // "all" has not changed because an earlier try has moved it
		earlier := w.stored(outbox.NewRecord(outbox.Account{Chain: terms.Params.Chain(), Payer: from}, p.Order.Order, p.terms()))
		if earlier.Kind == p.Kind && earlier.To == p.To && (earlier.State.IsAccepted() || earlier.State.IsInDoubt()) {
			return earlier.Amount, nil
		}
	}
	fee, err := w.fee(ctx, &terms.Params.Fees, &protocol.Request{Kind: p.Kind, To: p.To})
	if err != nil {
		return 0, err
	}
	accounts, err := w.Base.Accounts(ctx, from)
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	if accounts[0].Balance <= fee && p.Order != nil { // the account may be empty because it has paid this order
		if isClosed, _, err := w.Base.OrderClosed(ctx, from, p.Order.Order); err != nil {
			return 0, Unanswered("the base chain", err)
		} else if isClosed {
			return 0, &OrderError{Order: *p.Order, Err: errClosedUnexplained(*p.Order)}
		}
	}
	if accounts[0].Balance <= fee {
		return 0, protocol.InsufficientFunds.With("the base account holds %v, and the fee is %v", accounts[0].Balance, fee)
	}
	return min(accounts[0].Balance-fee, protocol.MaxAmount), nil
}

// fee works out what the base chain will charge for a request, as its payee's accounts stand now.
func (w *Wallet) fee(ctx context.Context, fees *protocol.Fees, request *protocol.Request) (protocol.Amount, error) {
	if request.Kind != protocol.KindTransfer && request.Kind != protocol.KindDeposit {
		return 0, nil
	}
	if fees.Opening == 0 {
		return fees.Flat, nil
	}
	accounts, err := w.Base.Accounts(ctx, request.To)
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	payee := accounts[0]
	open := payee.Opened
	if request.Kind == protocol.KindTransfer {
		open = payee.Exists
	}
	return fees.Of(!open), nil
}
