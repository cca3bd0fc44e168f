package payout

import (
	"context"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

var errUnshown = protocol.OutcomeUnknown.With("it was not sent this time, since no node shows whether its order has been paid on the other layer")

// release returns the rows that may be sent. Once its order has been printed, a row may have been paid by hand on the other layer.
func (p *Payout) release(ctx context.Context, rows []*Row) []*Row {
	known := where(rows, func(row *Row) bool { return !row.isNew && !row.isPosted })
	p.checkLayer(ctx, ofKind(known, protocol.KindPay), wallet.FromAll)
	deposits := ofKind(known, protocol.KindDeposit)
	for _, row := range deposits {
		row.wasMined = row.wasMined || row.Confirmed
	}
	p.checkLayer(ctx, where(deposits, func(row *Row) bool { return !row.wasMined }), wallet.FromGiven)
	p.checkLayer(ctx, where(deposits, func(row *Row) bool { return row.wasMined }), wallet.FromNobody) // anybody can put these back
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
	isTaken := make([]bool, len(holds))
	_ = fate.AskEach(ctx, len(holds), func(ctx context.Context, i int) (err error) { // silence leaves the rest held
		if holds[i].Err != nil || holds[i].Unshown {
			isTaken[i], err = p.isTaken(ctx, owners[orders[i].Order])
		}
		return err
	})
	for i, hold := range holds {
		switch row := owners[orders[i].Order]; {
		case isTaken[i], row.failure == nil:
		case hold.Err == nil && hold.Unshown:
			row.failure = errUnshown
		case hold.Err == nil:
		case hold.Payment == nil:
			row.failure = hold.Err
		case !hold.Payment.Proved:
			row.failure = wallet.ErrClosedElsewhere
		case hold.Payment.To == row.To:
			row.notePayment(hold.Payment)
		}
	}
}

// isTaken reports whether a row's own layer has its request, so that sending it again charges nothing.
func (p *Payout) isTaken(ctx context.Context, row *Row) (is bool, err error) {
	request := p.request(row, row.Signed[len(row.Signed)-1])
	id := request.ID(p.chain) // and not row.id, which may be that of a payment by hand
	if row.Kind.OnRollup() {
		confirmation, failure := p.wallet.Gate.Confirmation(ctx, id)
		err = failure
		is = err == nil && confirmation.Dropped == ""
	} else {
		_, err = p.wallet.Base.FindRequest(ctx, id)
		is = err == nil
	}
	if errors.Is(err, protocol.NotFound) {
		return false, nil
	}
	return is, err // as it is: it only stops the search
}
