package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/wallet"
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
			row.looks++
			if row.looks <= maxLooks {
				undecided = append(undecided, row)
			}
			continue
		}
		sought[row.nonce().Order()] = row
		audit.Since = min(audit.Since, row.earliest())
	}
	if len(sought) == 0 {
		return nil, undecided, nil
	}
	strays := p.newStrays()
	audit.Visit = func(payment fate.Payment) bool {
		strays.note(&payment)
		if row := sought[*payment.Order]; row != nil && payment.To == row.To {
			row.notePayment(&payment)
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
		forgotten = strays.clear(unseen)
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

// earliest returns the first block in which a row's order can have run, by any wallet's request.
func (r *Row) earliest() protocol.Height {
	return r.Signed[0].Expiry.Minus(protocol.DefaultLifetime + protocol.MaxReorgDepth)
}

// notePayment takes in what has paid a row's order to its payee. That may be no request of this record's.
func (r *Row) notePayment(payment *fate.Payment) {
	r.id = payment.ID
	if payment.Amount != r.Amount {
		r.failure = wallet.AlreadyPaid.With("its order has paid %v, and not %v; see `kestrel status %v`", payment.Amount, r.Amount, payment.ID)
		return
	}
	r.notePaidBy(payment.Height)
	r.Final = payment.Final
}

// findDeposits looks in the queue for deposits of some rows' orders that this record lacks, as after it was restored.
// It makes each the one to send, so that the chain repeats its answer, and returns the rows that have none.
func (p *Payout) findDeposits(ctx context.Context, rows []*Row) (found, unpaid []*Row, err error) {
	if rows == nil {
		return nil, nil, nil
	}
	sought := map[protocol.Order]*Row{}
	from := protocol.Never
	for _, row := range rows {
		sought[row.nonce().Order()] = row
		from = min(from, max(row.earliest(), 1))
	}
	_, tip, err := p.wallet.Base.Chain(ctx)
	for err == nil && from <= tip.Height {
		var entries []protocol.Entry
		entries, from, err = p.wallet.Base.Queue(ctx, from, tip.Height, 0)
		from++
		for _, entry := range entries {
			r := &entry.Request
			row := sought[r.Nonce.Order()]
			if row == nil || r.Kind != row.Kind || r.From != p.signer.Key() || r.To != row.To {
				continue
			}
			delete(sought, r.Nonce.Order())
			if r.Amount != row.Amount {
				row.notePayment(&fate.Payment{ID: r.ID(p.chain), Amount: r.Amount})
				continue
			}
			row.Signed = append(row.Signed, terms{Nonce: r.Nonce, Expiry: r.Expiry})
			found = append(found, row)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("searching the queue: %w", err)
	}
	p.encode(found)
	return found, where(rows, func(row *Row) bool { return sought[row.nonce().Order()] == row }), nil
}

func (r *Row) notePaidBy(height protocol.Height) {
	r.failure = nil
	r.Confirmed = true
	r.paidBy = height
}
