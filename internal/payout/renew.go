package payout

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// renew signs and stores another request for each row whose own can no longer be paid, where that cannot pay twice.
// It also returns the rows whose orders are closed in blocks that a reorg could still reach.
func (p *Payout) renew(ctx context.Context) (renewed, undecided []*Row, err error) {
	refused := where(p.rows, func(row *Row) bool {
		return row.isUnpaid() && (!isUnanswered(row.failure) || row.failure == errClosed) && len(row.Signed) < protocol.Tries
	})
	if refused == nil {
		return nil, nil, nil
	}
	forgotten, undecided, err := p.judgeClosed(ctx, where(refused, func(row *Row) bool { return row.failure == errClosed }))
	if err != nil {
		return nil, nil, err
	}
	refused = where(refused, func(row *Row) bool { return row.isUnpaid() && row.failure != errClosed })
	var balance protocol.Amount
	if ofKind(refused, protocol.KindPay) != nil {
		balance, err = p.balance(ctx)
		if err != nil {
			return nil, nil, err
		}
	}
	var closedDeposits []*Row
	nonces := map[*Row]protocol.Nonce{}
	for _, row := range refused {
		switch protocol.CodeOf(row.failure) {
		case protocol.Declined, protocol.Expired, protocol.TooOld:
			if row.Kind == protocol.KindPay && row.Amount > balance { // another try would only be used up
				row.failure = protocol.InsufficientFunds.With("the rollup account holds %v", balance)
				continue
			}
			nonces[row] = row.nonce().Order().Try(row.nonce().Try() + 1)
		case protocol.NonceUsed:
			unpaid, err := p.isClosedUnpaid(ctx, row)
			if err != nil {
				return nil, nil, err
			} else if unpaid {
				closedDeposits = append(closedDeposits, row)
			} else {
				undecided = append(undecided, row)
			}
		}
	}
	found, unpaid, err := p.findDeposits(ctx, closedDeposits)
	if err != nil {
		return nil, nil, err
	}
	undecided = append(undecided, found...)
	forgotten = append(forgotten, unpaid...)
	for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindDeposit} {
		some := ofKind(forgotten, kind)
		if some == nil {
			continue
		}
		order, err := p.wallet.TakeOrders(ctx, p.signer.Key(), kind, len(some))
		if err != nil {
			return nil, nil, fmt.Errorf("drawing new orders: %w", err)
		}
		for _, row := range some {
			nonces[row] = order.Try(0)
			order = order.Next()
		}
	}
	if len(nonces) == 0 {
		return nil, undecided, nil
	}
	_, tip, err := p.wallet.Base.Chain(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("asking for the height: %w", err)
	}
	for row, nonce := range nonces {
		row.Signed = append(row.Signed, terms{Nonce: nonce, Expiry: tip.Height + protocol.DefaultLifetime})
		row.Confirmed = false
		row.isClosed = false
		row.isPosted = false
		renewed = append(renewed, row)
	}
	p.Complete = false
	p.encode(renewed)
	return renewed, undecided, p.write(p.path(p.Name))
}

// isClosedUnpaid reports whether a base node shows that a deposit's order is closed for good, by none of its requests.
// A reorg that shuffles thousands of deposits does that, by overfilling their sender's window.
func (p *Payout) isClosedUnpaid(ctx context.Context, row *Row) (bool, error) {
	_, forGood, err := p.wallet.Base.OrderClosed(ctx, p.signer.Key(), row.nonce().Order())
	if err != nil {
		return false, fmt.Errorf("asking whether an order is closed: %w", err)
	} else if !forGood {
		return false, nil
	}
	for _, signed := range row.Signed {
		request := p.request(row, signed)
		_, err := p.wallet.Base.FindRequest(ctx, request.ID(p.chain))
		if err == nil { // so this is the one to send, and the chain will repeat its answer
			row.Signed = append(row.Signed, signed)
			p.encode([]*Row{row})
			return false, nil
		} else if !errors.Is(err, protocol.NotFound) {
			return false, fmt.Errorf("looking for a deposit: %w", err)
		}
	}
	return true, nil
}
