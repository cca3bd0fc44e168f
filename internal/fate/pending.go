package fate

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Pending returns the orders of a key's payments and burns that blocks hold, in a batch or in the queue, and that had
// not run after some block. That is known up to a tip. Base nodes say what each did only 40 blocks after its batch.
func (a Asker) Pending(ctx context.Context, payer protocol.Key, after protocol.Height) (orders []protocol.Order, tip protocol.Height, err error) {
	account, err := a.Base.RollupAccount(ctx, payer)
	if err != nil {
		return nil, 0, fmt.Errorf("asking for the payer's account: %w", err)
	}
	header, err := a.Base.Header(ctx, after)
	if err != nil {
		return nil, 0, fmt.Errorf("asking how far the queue had run: %w", err)
	}
	tip, err = a.readBlocks(ctx, header.Inbox.Clock+1, func(block *protocol.Block, _ *protocol.Header) bool {
		for _, tx := range block.Txs {
			if r := tx.Request; r != nil && r.From == payer && (r.Kind == protocol.KindPay || r.Kind == protocol.KindBurn) {
				orders = append(orders, r.Nonce.Order())
			}
			if tx.Batch == nil || block.Height <= after {
				continue
			}
			for _, op := range tx.Batch.Ops.All() {
				// An account that is newer than that has no index to go by.
				if op.Kind != protocol.KindAdvance && (!account.Open || uint64(op.From) == account.Proof.Index) {
					orders = append(orders, op.Nonce.Order())
				}
			}
		}
		return true
	})
	return orders, tip, err
}

// askPending stands in for the followers, for orders that are open in a base node's window.
func (a Asker) askPending(ctx context.Context, open []*orderInquiry) {
	if len(open) == 0 {
		return
	}
	sought, since := indexOrders(open)
	pending, tip, err := a.Pending(ctx, open[0].Payer, since.Minus(1))
	if err != nil {
		return
	}
	for _, order := range pending {
		if i, isSought := sought[order]; isSought {
			open[i].isPending = true
			delete(sought, order)
		}
	}
	for _, i := range sought {
		open[i].add(Evidence{OfBase: true, None: &Blocks{since, tip}})
	}
}
