package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// historySearched is how many of an account's newest runs are looked through for another device's failure.
	historySearched = 100
	// failuresChecked is how many of those, the newest, a follower can have the wallet ask a base node about.
	failuresChecked = 16
)

// adoptForced puts in the outbox the forced requests of the key's other devices that an order may repeat, and that are
// said to have failed. checkBlocks then judges them as it does the wallet's own. A follower only says where to look,
// and paying must work without one, so its silence adopts nothing (journal/bugs/B8-command-line-*.md).
// Once it has named a failure, a base node must answer.
func (w *Wallet) adoptForced(ctx context.Context, terms *Terms, payer account, order *Order, how lookKind) error {
	if payer.onBase || w.Follower == nil || w.Base == nil {
		return nil
	}
	briefly, cancel := context.WithTimeout(client.WithHedging(ctx), followerWait(ctx))
	defer cancel()
	history, err := w.Follower.History(briefly, payer.key, "", historySearched)
	if err != nil {
		return nil
	}
	runs := fromReceipts(history.Receipts, history.Height)
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	var named []protocol.Hash
	for _, run := range runs {
		isAlike := run.From == payer.key && run.To == order.To && run.is(order.Kind)
		failed := run.QueueHeight != 0 && run.Failure != "" && run.Failure != protocol.NonceUsed // which leaves nothing to charge
		if isAlike && failed && isUnwatched(box.find(run.ID)) && len(named) < failuresChecked {
			named = append(named, run.ID)
		}
	}
	if len(named) == 0 {
		return nil
	}

	b := w.timed(how)
	items := make(outbox, len(named))
	failures := make([]error, len(named))
	var questions sync.WaitGroup
	for i, id := range named {
		questions.Go(func() { items[i], failures[i] = queued(ctx, b, payer.chain, id) })
	}
	nonces, err := askTimed(ctx, b, b.base.Nonces, payer.key)
	questions.Wait()
	var adopted outbox
	for i, item := range items {
		if errors.Is(failures[i], protocol.NotFound) {
			continue
		}
		if unanswered := cmp.Or(failures[i], err); unanswered != nil {
			return protocol.Unavailable.With("nothing was signed: a follower says that %v, a forced request to the same payee, has failed. So that you cannot be charged twice, "+
				"a base node must first show it (%v); payments to others need not wait", named[i], unanswered)
		}
		if item.slot.account != payer || !item.isRepeatedBy(order) || item.request.Expiry < terms.deadBelow() {
			continue
		}
		// If its nonce is used, and not by these bytes, it has been replaced already.
		charged := slices.ContainsFunc(runs, func(other *Status) bool { return other.ID == item.id && other.Failure == "" })
		if charged || isFresh(nonces, item.slot.nonce) {
			adopted = append(adopted, item)
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	err = w.Store.updateOutbox(func(box *outbox) error {
		for _, item := range adopted {
			if own := box.find(item.id); own == nil {
				*box = append(*box, item)
			} else if isUnwatched(own) {
				own.Unfixed = true
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}

// isUnwatched reports whether checkBlocks would pass over a failure that the rider may not have heard of here:
// that of another device's request, which is nil, or of a ticket that its payee has forced.
func isUnwatched(own *outgoing) bool {
	return own == nil || own.Position == nil && !own.Unfixed && !own.Offered && !own.Warned && !own.isWrittenOff()
}

// followerWait is how long a payment waits for a follower, or a forced one for the operator, which it does not need.
// Most of the command's time is left for the rest.
func followerWait(ctx context.Context) time.Duration {
	return shareOfTime(ctx, 4)
}

// queued reads a request from the base chain's queue.
func queued(ctx context.Context, b timedBase, chain, id protocol.Hash) (*outgoing, error) {
	at, err := askTimed(ctx, b, b.base.FindRequest, id)
	if err != nil {
		return nil, fmt.Errorf("looking for %v: %w", id, err)
	}
	receipt, err := askTimed(ctx, b, b.base.QueueReceipt, at.QueueIndex)
	request := receipt.Request
	if err != nil || receipt.ID != id { // it takes all of its block's entries
		limited, cancel := b.limit(ctx)
		defer cancel()
		entries, _, err := b.base.Queue(limited, at.Height, at.Height, 0)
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
