package office

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const maxDebtsShown = 32

// Rider is what the office tells a wallet. Whoever serves the wallet sees it, so it names no gate.
type Rider struct {
	Pass     []byte   `json:"pass,omitempty"`
	Standing Standing `json:"standing"`
	Debts    []Debt   `json:"debts,omitzero"` // nil if the caller may not see them, or the office cannot tell
}

// Debt is a ride whose ticket was not paid.
type Debt struct {
	ID         protocol.Hash   `json:"id"`
	Order      protocol.Order  `json:"order"`
	Try        int             `json:"try"`
	Expiry     protocol.Height `json:"expiry"`
	Payee      protocol.Key    `json:"payee"`
	Amount     protocol.Amount `json:"amount"`
	TimeMs     int64           `json:"timeMs"`
	RepayOrder protocol.Order  `json:"repayOrder"`
	Repaying   bool            `json:"repaying"`
}

// Rider describes a key, with its debts.
func (o *Office) Rider(ctx context.Context, key protocol.Key) (Rider, error) {
	rider, err := o.describe(key)
	if rider.Standing != Owing {
		return rider, err
	}
	sheet, err := o.sheetOf(ctx, key)
	if err != nil {
		return Rider{}, err
	}
	rider.Debts = o.bill(ctx, sheet)
	return rider, nil
}

// checkWallets says why no wallet may be answered yet, if so.
func (o *Office) checkWallets() error {
	if why := o.NotReady(); why != "" {
		return protocol.Unavailable.With("the office is not ready: %s", why)
	}
	return nil
}

func (o *Office) accountOf(key protocol.Key) (account, error) {
	if err := o.store.enter(); err != nil {
		return 0, err
	}
	defer o.store.leave()
	return o.riders.accountOf(key)
}

// describe returns all but the list of a key's debts. It reads only the cache.
func (o *Office) describe(key protocol.Key) (Rider, error) {
	if err := o.checkWallets(); err != nil {
		return Rider{}, err
	}
	if err := o.store.enter(); err != nil {
		return Rider{}, err
	}
	defer o.store.leave()
	knowsAllDebts := !o.riders.isInDoubt(key) // before her standing, which then has them
	isFresh := o.riders.areFresh()
	account, err := o.riders.accountOf(key)
	if err != nil {
		return Rider{}, err
	}
	if account == 0 && !isFresh { // she may have opened it since a backup
		return Rider{}, protocol.Unavailable.With("the office cannot tell whether she has an account: %s", noBalances)
	}
	rider := Rider{Standing: o.riders.standingOf(key, account, o.Agency().Limits.Key)}
	if account != 0 {
		rider.Pass = gate.NewPass(o.chain, o.config.Key, key, account.index()).Encode()
	}
	switch {
	case rider.Standing == Owing:
	case knowsAllDebts:
		rider.Debts = []Debt{}
	case rider.Standing == Good:
		rider.Standing = Unknown
	}
	return rider, nil
}

// billTimeout bounds the questions about a rider's repayments, without which she is still told her debts.
const billTimeout = 2 * time.Second

func (o *Office) bill(ctx context.Context, sheet *clerk.Sheet) []Debt {
	ctx, cancel := context.WithTimeout(ctx, billTimeout)
	defer cancel()
	debts := []Debt{}
	for i := range sheet.Fares {
		if f := &sheet.Fares[i]; f.Outcome == clerk.Owed && len(debts) < maxDebtsShown {
			debts = append(debts, Debt{
				ID: f.ID, Order: f.Order, Try: f.Try, Expiry: f.Expiry, Payee: f.Payment.To, Amount: f.Payment.Amount, TimeMs: f.Tapped.UnixMilli(),
				RepayOrder: firstRepayOrder(f),
			})
		}
	}
	o.followRepayments(ctx, sheet, debts)
	return debts
}

func firstRepayOrder(f *clerk.Fare) protocol.Order {
	from := f.Payment.FirstTap()
	if !f.Order.IsPlain() {
		from = max(from, f.Order.Height())
	}
	return protocol.NewOrder(from, amends.Number(f.ID))
}

// followRepayments marks the debts whose repayment is posted. It gives another the next order only if its first is closed for good, and whatever
// closed it is seen to have repaid nothing. So any order that she was given before is this one, or can never be charged (journal/decisions/217).
func (o *Office) followRepayments(ctx context.Context, sheet *clerk.Sheet, debts []Debt) {
	rider := sheet.Facts.Rider
	nonces, closedBy, windowErr := o.config.Base.NoncesAndHeight(ctx, rider)
	for i := range debts {
		debt := &debts[i]
		posted, searched, err := o.findPosted(ctx, sheet.Horizon, debt.Payee, debt.RepayOrder, debt.Amount, rider)
		switch {
		case err != nil:
		case posted != 0:
			debt.RepayOrder = posted
			debt.Repaying = true
		case windowErr == nil && searched >= closedBy:
			debt.RepayOrder = amends.LowestOpen(debt.ID, debt.RepayOrder.Height(), nonces.Orders())
		}
	}
}

// findPosted looks, in the blocks that the log has yet to read, for a payment to a key by one of some others that has
// the number of an order. It returns that payment's order, or 0, and the last block that it has searched.
func (o *Office) findPosted(
	ctx context.Context, horizon *clerk.Horizon, to protocol.Key, like protocol.Order, amount protocol.Amount, from ...protocol.Key,
) (protocol.Order, protocol.Height, error) {
	found, err := o.config.Follower.FindPayments(ctx, client.PaymentSearch{Payee: to, Order: like, AnyHeight: true, FromHeight: horizon.Read + 1})
	if err != nil {
		return 0, 0, fmt.Errorf("looking for payments that are not final: %w", err)
	}
	for _, receipt := range found.GetReceipts() {
		payer, _ := protocol.ParseKey(receipt.GetFrom()) // the zero key is none of those
		order, err := protocol.ParseOrder(receipt.GetOrder())
		if err == nil && slices.Contains(from, payer) && protocol.Amount(receipt.GetAmount()) == amount {
			return order, protocol.Height(found.GetHeight()), nil
		}
	}
	return 0, protocol.Height(found.GetHeight()), nil
}
