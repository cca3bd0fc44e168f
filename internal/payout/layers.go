package payout

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// release returns the rows that may be sent. Once its order has been printed, a row may have been paid by hand on the other layer.
func (p *Payout) release(ctx context.Context, rows []*Row) []*Row {
	known := where(rows, func(row *Row) bool { return !row.isNew })
	p.checkLayer(ctx, ofKind(known, protocol.KindPay), wallet.FromAll)
	p.checkLayer(ctx, ofKind(known, protocol.KindDeposit), wallet.FromNobody) // deposits need no operator
	for _, row := range rows {
		row.isNew = false
	}
	return where(rows, func(row *Row) bool { return row.failure == errUnsent })
}

// checkLayer asks about every order that some rows of one kind have had.
func (p *Payout) checkLayer(ctx context.Context, rows []*Row, proof wallet.Proof) {
	if rows == nil {
		return
	}
	var orders []fate.Order
	owners := map[protocol.Order]*Row{}
	for _, row := range rows {
		for _, signed := range row.Signed {
			if order := signed.Nonce.Order(); owners[order] == nil {
				owners[order] = row
				orders = append(orders, fate.Order{Payer: p.signer.Key(), Order: order, OnBase: row.Kind.OnRollup(), Payee: row.To, Since: row.earliest()})
			}
		}
	}
	holds := p.wallet.CheckLayer(ctx, proof, orders...)
	if slices.ContainsFunc(holds, func(hold wallet.Hold) bool { return hold.Err == nil && hold.Unshown }) && !p.areInBlocks(ctx, rows) {
		// With no follower, only base nodes can show what the newest batches have paid, once they have executed them.
		if err := p.awaitBlocks(ctx, protocol.MaxReorgDepth+1); err != nil {
			for _, row := range rows {
				row.failure = protocol.OutcomeUnknown.With("it was not sent this time (%v)", err)
			}
			return
		}
		holds = p.wallet.CheckLayer(ctx, proof, orders...)
	}
	for i, hold := range holds {
		switch row := owners[orders[i].Order]; {
		case hold.Err == nil, row.failure == nil:
		case hold.Payment == nil:
			row.failure = hold.Err
		case !hold.Payment.Proved:
			row.failure = wallet.ErrClosedElsewhere
		case hold.Payment.To == row.To:
			row.notePayment(hold.Payment)
		}
	}
}

// areInBlocks reports whether a base node shows all of some deposits, so that sending them again charges nothing.
func (p *Payout) areInBlocks(ctx context.Context, rows []*Row) bool {
	return fate.AskEach(ctx, len(rows), func(ctx context.Context, i int) error {
		_, err := p.wallet.Base.FindRequest(ctx, rows[i].id)
		return err // as it is: it only stops the search
	}) == nil
}
