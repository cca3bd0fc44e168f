package wallet

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// historySearched is how many of an account's newest runs are looked through for another device's failure.
const historySearched = 100

// adoptForced puts in the outbox the forced requests of the key's other devices that an order may repeat, and that are
// said to have failed. checkBlocks then judges them as it does the wallet's own. A follower only says where to look,
// and paying must work without one, so silence adopts nothing (journal/bugs/B8-command-line-*.md).
func (w *Wallet) adoptForced(ctx context.Context, terms *Terms, payer account, order *Order) error {
	if payer.onBase || w.Follower == nil || !terms.fromBase {
		return nil
	}
	ctx, cancel := optional(ctx, true)
	defer cancel()
	history, err := w.Follower.History(ctx, payer.key, "", historySearched)
	if err != nil {
		return nil
	}
	runs := fromReceipts(history.Receipts, history.Height)
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	var adopted outbox
	for _, run := range runs {
		isAlike := run.From == payer.key && run.To == order.To && run.is(order.Kind)
		failed := run.QueueHeight != 0 && run.Failure != "" && run.Failure != protocol.NonceUsed // which leaves nothing to charge
		if !isAlike || !failed || box.find(run.ID) != nil {
			continue
		}
		item, err := w.queued(ctx, payer.chain, run.ID)
		if err != nil || item.slot.account != payer || !item.isRepeatedBy(order) || item.request.Expiry < terms.deadBelow() {
			continue
		}
		// If its nonce is used, and not by these bytes, it has been replaced already.
		charged := slices.ContainsFunc(runs, func(other *Status) bool { return other.ID == run.ID && other.Failure == "" })
		nonces, _ := w.Base.Nonces(ctx, payer.key) // of which none is used, if there is no answer
		if charged || isFresh(nonces, item.slot.nonce) {
			adopted = append(adopted, item)
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	err = w.Store.updateOutbox(func(box *outbox) error {
		for _, item := range adopted {
			if box.find(item.id) == nil {
				*box = append(*box, item)
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}

// queued reads a request from the base chain's queue.
func (w *Wallet) queued(ctx context.Context, chain, id protocol.Hash) (*outgoing, error) {
	at, err := w.Base.FindRequest(ctx, id)
	if err != nil {
		return nil, fmt.Errorf("looking for %v: %w", id, err)
	}
	receipt, err := w.Base.QueueReceipt(ctx, at.QueueIndex)
	request := receipt.Request
	if err != nil || receipt.ID != id { // it takes all of its block's entries
		entries, _, err := w.Base.Queue(ctx, at.Height, at.Height, 0)
		if err != nil {
			return nil, fmt.Errorf("reading the entries of block %d: %w", at.Height, err)
		}
		i := slices.IndexFunc(entries, func(entry protocol.Entry) bool { return entry.Request.ID(chain) == id })
		if i < 0 {
			return nil, protocol.NotFound
		}
		request = entries[i].Request
	}
	item := &outgoing{Encoded: request.Encode(chain), Unfixed: true}
	return item, item.decode()
}
