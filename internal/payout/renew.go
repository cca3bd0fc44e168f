package payout

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// renew signs and stores another request for each row whose own can no longer be paid, where that cannot pay twice.
// It also returns the rows whose orders are closed in blocks that a reorg could still reach.
func (p *Payout) renew(ctx context.Context) (renewed, undecided []*Row, err error) {
	refused := where(p.rows, func(row *Row) bool {
		return row.isUnpaid() && (!isUnanswered(row.failure) || row.failure == errClosed) && len(row.Signed) < protocol.Tries
	})
	undecided = where(p.rows, func(row *Row) bool { return row.failure == errUnshown && row.mayLookAgain() })
	if refused == nil {
		return nil, undecided, nil
	}
	_, tip, err := p.wallet.Base.Chain(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("asking for the height: %w", err)
	}
	nonces := map[*Row]protocol.Nonce{}
	closed := where(refused, func(row *Row) bool { return row.failure == errClosed })
	for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindDeposit} {
		some, err := p.judgeClosed(ctx, ofKind(closed, kind), tip.Height, nonces)
		if err != nil {
			return nil, nil, err
		}
		undecided = append(undecided, some...)
	}
	for _, row := range where(refused, func(row *Row) bool { return row.failure == wallet.ErrClosedElsewhere }) {
		row.failure = errClosedElsewhere
		if row.mayLookAgain() {
			undecided = append(undecided, row)
		}
	}
	spent := []protocol.Code{protocol.Declined, protocol.Expired, protocol.TooOld}
	refused = where(refused, func(row *Row) bool { return slices.Contains(spent, protocol.CodeOf(row.failure)) })
	var balance protocol.Amount
	if ofKind(refused, protocol.KindPay) != nil {
		balance, err = p.balance(ctx)
		if err != nil {
			return nil, nil, err
		}
	}
	for _, row := range refused {
		if row.Kind == protocol.KindPay && row.Amount > balance { // another try would only be used up
			row.failure = protocol.InsufficientFunds.With("the rollup account holds %v", balance)
		} else {
			nonces[row] = row.nonce().Order().Try(row.nonce().Try() + 1)
		}
	}
	if len(nonces) == 0 {
		return nil, undecided, nil
	}
	for row, nonce := range nonces {
		row.Signed = append(row.Signed, terms{Nonce: nonce, Expiry: tip.Height + protocol.DefaultLifetime})
		row.Confirmed = false
		row.isClosed = false
		row.isPosted = false
		row.looks = 0
		renewed = append(renewed, row)
	}
	p.Complete = false
	p.encode(renewed)
	return renewed, undecided, p.write(p.path(p.Name))
}
