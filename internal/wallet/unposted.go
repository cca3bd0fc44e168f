package wallet

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// unposted is what no batch shows of a payer's orders on the rollup.
type unposted struct {
	closed    map[protocol.Order]bool          // by the operator's word
	queued    map[protocol.Order]protocol.Hash // her forced payments and burns
	voidBelow protocol.Height                  // her account's opening closed the orders below this height
	err       error                            // why there may be more
}

func (w *Wallet) askUnposted(ctx context.Context, payer account, orders []fate.Order) (found unposted) {
	ctx, cancel := halfOfTime(ctx)
	defer cancel()
	var operatorErr, queueErr error
	var both sync.WaitGroup
	both.Go(func() { found.closed, operatorErr = w.findClosed(ctx, orders) })
	if w.Base != nil {
		found.queued, queueErr = w.findQueued(ctx, payer)
	}
	if w.terms.fromBase {
		found.voidBelow = w.askOpening(ctx, w.terms, payer.key).voidBelow
	}
	both.Wait()
	found.err = cmp.Or(Unanswered("the base chain", queueErr), operatorErr)
	return found
}

// findClosed asks the operator. Nobody else knows of a payment that is in no block yet.
func (w *Wallet) findClosed(ctx context.Context, orders []fate.Order) (map[protocol.Order]bool, error) {
	if w.Gate == nil {
		return nil, errors.New("no gateway was asked")
	}
	isClosed := make([]bool, len(orders))
	err := fate.AskEach(ctx, len(orders), func(ctx context.Context, i int) (err error) {
		isClosed[i], err = w.Gate.OrderClosed(ctx, orders[i].Payer, orders[i].Order)
		return Unanswered("the operator", err)
	})
	closed := map[protocol.Order]bool{}
	for i, order := range orders {
		if isClosed[i] {
			closed[order.Order] = true
		}
	}
	return closed, err // as it is: it names the operator
}

// findQueued returns the IDs of the forced payments and burns that no batch has processed.
func (w *Wallet) findQueued(ctx context.Context, payer account) (map[protocol.Order]protocol.Hash, error) {
	_, tip, err := w.Base.Chain(ctx)
	queued := map[protocol.Order]protocol.Hash{}
	for from := tip.Inbox.Clock + 1; err == nil && from <= tip.Height && tip.Inbox.Processed < tip.Queue.Length; from++ {
		var entries []protocol.Entry
		entries, from, err = w.Base.Queue(ctx, from, tip.Height, 0)
		for _, entry := range entries {
			if r := &entry.Request; r.From == payer.key && (r.Kind == protocol.KindPay || r.Kind == protocol.KindBurn) {
				queued[r.Nonce.Order()] = r.ID(payer.chain)
			}
		}
	}
	return queued, err // as it is: the caller says whose it is
}
