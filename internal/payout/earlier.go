package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (p *Payout) asker() fate.Asker {
	return fate.Asker{Followers: fate.Each(p.wallet.Follower), Base: p.wallet.Base}
}

// recall notes which of the payments that an earlier run signed are in a block.
func (p *Payout) recall(ctx context.Context) {
	if !slices.ContainsFunc(p.rows, func(row *Row) bool { return !row.Final && !row.isNew }) {
		return
	}
	// What a base node does not say here, it is asked again once the rows have been sent.
	briefly, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	_, tip, _ := p.wallet.Base.Chain(briefly)
	p.finalClock = tip.Settled.Clock
	nonces, err := p.wallet.Base.Nonces(briefly, p.signer.Key())

	rows := where(ofKind(p.rows, protocol.KindPay), func(row *Row) bool { return !row.Final && !row.isNew })
	requests := make([]fate.Request, len(rows))
	for i, row := range rows {
		requests[i] = fate.Request{ID: row.id}
		row.isClosed = err == nil && row.isClosedIn(nonces)
	}
	for i, answer := range p.asker().Requests(ctx, requests...) {
		answer.Switch(
			func(paid fate.Paid) {
				rows[i].isPosted = true
				if paid.Proved {
					rows[i].notePaidBy(paid.Height)
					rows[i].Final = paid.Final
				}
			},
			func(fate.Unpaid) {}, // it is sent again, which is always safe
			func(error) {},       // likewise
		)
	}
}

func (r *Row) isClosedIn(nonces protocol.Nonces) bool {
	return !nonces.Unused(r.nonce().Order().Try(protocol.Tries - 1))
}

// judgeClosed finds out what became of some payments whose orders are said to be closed, and clears the failure of those that are paid.
// It returns those that base nodes show can never be, and those that they do not yet show as closed. A follower's
// denial will not do, since the operator could then have any row paid twice.
func (p *Payout) judgeClosed(ctx context.Context, rows []*Row) (forgotten, undecided []*Row, err error) {
	if rows == nil {
		return nil, nil, nil
	}
	nonces, height, err := p.wallet.Base.NoncesAndHeight(ctx, p.signer.Key())
	if err != nil {
		return nil, nil, fmt.Errorf("asking which orders are closed: %w", err)
	}
	sought := map[protocol.Order]*Row{}
	audit := fate.Audit{Payer: p.signer.Key(), Since: protocol.Never}
	for _, row := range rows {
		if !row.isClosedIn(nonces) {
			if row.looks++; row.looks <= maxLooks {
				undecided = append(undecided, row)
			}
			continue
		}
		sought[row.nonce().Order()] = row
		for _, signed := range row.Signed {
			audit.Since = min(audit.Since, signed.Expiry.Minus(protocol.DefaultLifetime+protocol.MaxReorgDepth))
			audit.Expiry = max(audit.Expiry, signed.Expiry)
		}
	}
	if len(sought) == 0 {
		return nil, undecided, nil
	}
	audit.Visit = func(payment fate.Payment) bool {
		if row := sought[*payment.Order]; row != nil && payment.Kind == row.Kind && payment.To == row.To && payment.Amount == row.Amount {
			row.notePaidBy(payment.Height)
			row.Final = payment.Final
			delete(sought, *payment.Order)
		}
		return len(sought) > 0
	}
	through, err := p.asker().Audit(ctx, audit)
	unseen := where(rows, func(row *Row) bool { return sought[row.nonce().Order()] == row })
	switch {
	case errors.Is(err, fate.ErrNotKept):
		p.goByOwnRecord(ctx, unseen, nonces.Orders(), height)
	case err != nil:
		return nil, nil, fmt.Errorf("looking for the payments of closed orders: %w", err)
	case through >= height:
		forgotten = unseen
	default: // another base node answered, which is a block behind
		undecided = append(undecided, unseen...)
	}
	return forgotten, undecided, nil
}

// goByOwnRecord is for closed orders whose receipts base nodes no longer show. A confirmation stands unless a follower denies it.
func (p *Payout) goByOwnRecord(ctx context.Context, rows []*Row, window protocol.Orders, height protocol.Height) {
	requests := make([]fate.Request, len(rows))
	for i, row := range rows {
		last := row.Signed[len(row.Signed)-1]
		requests[i] = fate.Request{ID: row.id, Signed: &protocol.Request{Kind: row.Kind, From: p.signer.Key(), Nonce: last.Nonce, Expiry: last.Expiry}}
	}
	for i, answer := range p.asker().Requests(ctx, requests...) {
		row := rows[i]
		isPaid := fate.Match(answer,
			func(fate.Paid) bool { return true },
			func(fate.Unpaid) bool { return false },
			func(error) bool { return row.Confirmed || fate.IsUsed(window, row.nonce().Order()) },
		)
		if isPaid {
			row.notePaidBy(height)
		}
	}
}

func (r *Row) notePaidBy(height protocol.Height) {
	r.failure = nil
	r.Confirmed = true
	r.paidBy = height
}
