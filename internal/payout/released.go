package payout

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Earlier releases let a row be paid by hand on the other layer, from this wallet or another (journal/decisions/702).

// hasMoved reports whether this wallet's newest try of the row's order is on the other layer.
func (r *Row) hasMoved() bool { return r.job.Kind.OnRollup() != r.Kind.OnRollup() }

// isPaidBy reports whether a request with some terms, and the row's order, gives its payee what the row does.
func (r *Row) isPaidBy(terms purchase.Terms) bool {
	if r.hasMoved() && !terms.Kind.Burns() {
		terms.Kind = r.Kind
	}
	return terms == r.terms()
}

func (r *Row) errMoved() error {
	return protocol.OutcomeUnknown.With("this wallet has tried its order by a %v, which has no verdict: repeat that with --order %v, or wait until it is dead, about block %d",
		r.job.Kind, r.Order, r.job.Newest().Expiry+2*protocol.FinalityDepth)
}

// takeBack returns each moved row to its own layer, unless the other has paid its payee, or still may while the row is unpaid.
func (p *Payout) takeBack(ctx context.Context) error {
	rows := where(p.rows, func(row *Row) bool {
		if !row.hasMoved() || len(row.Signed) == 0 {
			return false
		}
		state := row.job.State
		isDead := state == purchase.Refused || state == purchase.Lapsed || state == purchase.Forgotten
		return isDead || row.holder().To != row.To || (row.Confirmed || row.Final) && !state.IsAccepted()
	})
	err := p.update(rows, func(tx *outbox.Tx, row *Row) {
		own := p.recordOf(row)
		own.Tries = slices.Concat(row.job.Tries, own.Tries)
		own.Requests = slices.Concat(row.job.Requests, own.Requests)
		row.job.Record = own
		tx.Put(own)
	})
	if err == nil {
		p.refresh(ctx, rows)
	}
	return err
}

// holdBack leaves out the rows that another device may have paid on the other layer.
func (p *Payout) holdBack(ctx context.Context, due []*Row) []*Row {
	held := map[*Row]bool{}
	for page := range slices.Chunk(where(due, func(row *Row) bool { return len(row.Signed) > 0 }), rowsAtOnce) {
		records := make([]*outbox.Record, len(page))
		for i, row := range page {
			records[i] = row.job.Record
		}
		briefly, cancel := p.briefly(ctx)
		for i, err := range p.CheckOtherLayer(briefly, records) {
			if err != nil {
				page[i].job.Answer = err
				held[page[i]] = true
			}
		}
		cancel()
	}
	return where(due, func(row *Row) bool { return !held[row] })
}
