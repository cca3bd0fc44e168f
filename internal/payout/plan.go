package payout

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Plan is what a payout will do. Its sums are of the rows that were not signed before.
type Plan struct {
	Name         string          `json:"name"`
	Rows         int             `json:"rows"`
	SignedBefore int             `json:"signed_before"`
	Payments     int             `json:"payments"`
	Deposits     int             `json:"deposits"`
	NewAccounts  int             `json:"new_accounts"`
	Total        protocol.Amount `json:"total"`
	Fees         protocol.Amount `json:"fees"`
	FromRollup   protocol.Amount `json:"from_rollup"`
	FromBase     protocol.Amount `json:"from_base"` // with the fees
}

func (p *Payout) unsigned() []*Row {
	return where(p.rows, func(row *Row) bool { return row.isNew })
}

// Plan chooses a payment for each new row whose account is open, unless topUp is set, and a deposit for the others.
func (p *Payout) Plan(ctx context.Context, topUp bool) (*Plan, error) {
	rows := p.unsigned()
	keys := make([]protocol.Key, len(rows))
	for i, row := range rows {
		keys[i] = row.To
	}
	accounts, err := p.Base.Accounts(ctx, keys...)
	if err != nil {
		return nil, wallet.Unanswered("the base chain", err)
	}
	var unopened map[protocol.Key]bool
	if !topUp && len(keys) > 0 && p.Sender.Operator != nil {
		unopened, err = p.findUnopened(ctx, keys)
		if err != nil {
			return nil, err
		}
	}
	plan := &Plan{Name: p.Name, Rows: len(p.rows), SignedBefore: len(p.rows) - len(rows)}
	opened := map[protocol.Key]bool{}
	for i, row := range rows {
		plan.Total += row.Amount
		if accounts[i].Opened && !unopened[row.To] && !topUp {
			row.Kind = protocol.KindPay
			plan.Payments++
			plan.FromRollup += row.Amount
			continue
		}
		row.Kind = protocol.KindDeposit
		plan.Deposits++
		plan.Fees += p.terms.Params.Fees.Of(!accounts[i].Opened && !opened[row.To])
		if !accounts[i].Opened {
			opened[row.To] = true
		}
	}
	plan.NewAccounts = len(opened)
	plan.FromBase = plan.Total - plan.FromRollup + plan.Fees
	return plan, nil
}

// findUnopened marks the keys whose first deposit is still in the queue. No payment reaches those, and a reorg may drop it.
func (p *Payout) findUnopened(ctx context.Context, keys []protocol.Key) (map[protocol.Key]bool, error) {
	_, tip, err := p.Base.Chain(ctx)
	if err != nil {
		return nil, wallet.Unanswered("the base chain", err)
	}
	awaited := map[protocol.Key]bool{}
	for from := tip.Inbox.Clock + 1; from <= tip.Height && tip.Inbox.Processed < tip.Queue.Length; {
		entries, through, err := p.Base.Queue(ctx, from, tip.Height, 0)
		if err != nil {
			return nil, wallet.Unanswered("the base chain", err)
		}
		for _, entry := range entries {
			if entry.Request.Kind == protocol.KindDeposit {
				awaited[entry.Request.To] = true
			}
		}
		from = through + 1
	}
	unopened := map[protocol.Key]bool{}
	for _, key := range keys {
		if !awaited[key] {
			continue
		}
		delete(awaited, key)
		_, _, err := p.Sender.Operator.Account(ctx, key)
		unopened[key] = protocol.CodeOf(err) == protocol.UnknownAccount
		if err != nil && !unopened[key] {
			return nil, wallet.Unanswered("the operator", err)
		}
	}
	return unopened, nil
}

// balance returns what the payer can spend on the rollup.
func (p *Payout) balance(ctx context.Context) (protocol.Amount, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	balance, _, err := p.Sender.Operator.Account(ctx, p.signer.Key())
	if err != nil && protocol.CodeOf(err) != protocol.UnknownAccount {
		return 0, wallet.Unanswered("the operator", err)
	}
	return balance, nil
}

// CheckFunds refuses a plan that the payer's balances do not cover.
func (p *Payout) CheckFunds(ctx context.Context, plan *Plan) error {
	payer, err := p.Base.Accounts(ctx, p.signer.Key())
	switch {
	case err != nil:
		return wallet.Unanswered("the base chain", err)
	case payer[0].Balance < plan.FromBase:
		return protocol.InsufficientFunds.With("the deposits take %v, and the base account holds %v; nothing was sent", plan.FromBase, payer[0].Balance)
	case p.Sender.Operator == nil && ofKind(p.rows, protocol.KindPay) != nil:
		return wallet.NoEndpoint.With("payments need the address of a gateway (--gateway); --top-up needs none")
	case plan.Payments == 0:
		return nil
	}
	balance, err := p.balance(ctx)
	if err != nil {
		return err
	}
	if balance < plan.FromRollup {
		return protocol.InsufficientFunds.With("the payments take %v, and the rollup account holds %v; nothing was sent. --top-up pays from the base account", plan.FromRollup, balance)
	}
	return nil
}

// Sign gives the planned rows their orders, and stores them.
func (p *Payout) Sign(ctx context.Context) error {
	rows := p.unsigned()
	if rows == nil {
		return nil
	}
	for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindDeposit} {
		some := ofKind(rows, kind)
		if some == nil {
			continue
		}
		order, err := p.TakeOrders(ctx, p.account, kind, len(some))
		if err != nil {
			return err // as it is: it names the outbox
		}
		for _, row := range some {
			row.Order = *order
			*order = order.Next()
		}
	}
	p.SignedAt = time.Now()
	p.Complete = false
	return p.write(p.path(p.Name))
}
