package payout

import (
	"context"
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
		row.isClosed = err == nil && isClosedIn(nonces, row.nonce().Order())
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

func isClosedIn(nonces protocol.Nonces, order protocol.Order) bool {
	return !nonces.Unused(order.Try(protocol.Tries - 1))
}

// goByOwnRecord is for closed orders whose receipts base nodes no longer show. A confirmation stands unless a follower denies it.
// While a base node that may have the receipts is away, it takes a follower to show the payment.
func (p *Payout) goByOwnRecord(ctx context.Context, rows []*Row, height protocol.Height, allAnswered bool) {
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
			func(error) bool { return allAnswered && (row.Confirmed || row.PaidWith != nil) },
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
	r.failure = nil
	r.Final = payment.Final
	r.isByHand = !payment.Final && !payment.Kind.OnRollup() // base nodes execute only the batches that are beyond a reorg's reach
	if !r.isByHand {
		r.paidBy = payment.Height
		r.PaidWith = &payment.ID
	}
}

func (r *Row) notePaidBy(height protocol.Height) {
	r.failure = nil
	r.Confirmed = true
	r.paidBy = height
}
