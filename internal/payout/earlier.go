package payout

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (p *Payout) asker() fate.Asker {
	return fate.Asker{Followers: fate.Each(p.wallet.Follower), Base: p.wallet.Base}
}

// recall notes which of the payments that an earlier run signed are in a block.
func (p *Payout) recall(ctx context.Context) {
	rows := where(ofKind(p.rows, protocol.KindPay), func(row *Row) bool { return !row.Final && !row.isNew })
	requests := make([]fate.Request, len(rows))
	for i, row := range rows {
		requests[i] = fate.Request{ID: row.id}
	}
	for i, answer := range p.asker().Requests(ctx, requests...) {
		answer.Switch(
			func(paid fate.Paid) {
				rows[i].isPosted = true
				rows[i].Final = paid.Final && paid.Proved
			},
			func(fate.Unpaid) {}, // it is sent again, which is always safe
			func(error) {},       // likewise
		)
	}
}

// hasFailedForGood reports whether base nodes show that none of a payment's requests has been paid, or can be.
// A follower's word will not do, since the operator could then have any row paid twice.
func (p *Payout) hasFailedForGood(ctx context.Context, row *Row) bool {
	for _, signed := range row.Signed {
		request := p.request(row, signed)
		hasFailed := fate.Match(p.asker().Requests(ctx, fate.Request{ID: request.ID(p.chain), Signed: &request})[0],
			func(fate.Paid) bool { return false },
			func(unpaid fate.Unpaid) bool { return unpaid.Proved && unpaid.Through == protocol.Never },
			func(error) bool { return false },
		)
		if !hasFailed {
			return false
		}
	}
	return true
}
