package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// confirmationsChecked is how many of the newest confirmations, and of the newest tickets, are asked about before a repeat is signed.
const confirmationsChecked = 32

// checkConfirmed retracts the confirmed requests that an order may repeat, and that the operator has since dropped or lost.
// Whoever was given a request's bytes may have had it confirmed without the wallet's hearing of it, so those are asked about too.
// The rider may have heard that from her payee, who has the bytes. Forcing must work without the operator,
// so its silence retracts nothing (journal/bugs/N260-*.md).
func (w *Wallet) checkConfirmed(ctx context.Context, terms *Terms, payer account, order *Order) error {
	box, _ := w.Store.readOutbox() // signing reads it again, and reports a failure
	box.remove(func(item *outgoing) bool {
		forcedOnly := item.Position == nil && item.Unfixed // a block holds it, so checkBlocks has judged it
		return item.slot.account != payer || !item.isRepeatedBy(order) || forcedOnly || item.isWrittenOff() || item.Warned || item.request.Expiry < terms.deadBelow()
	})
	if len(box) == 0 || w.Gate == nil || payer.onBase {
		return nil
	}
	var unexecuted bool // a base node shows that of all that are left, so the operator cannot have forgotten one for being final
	if terms.fromBase {
		briefly, cancel := optional(ctx, true)
		nonces, err := w.Base.Nonces(briefly, payer.key)
		cancel()
		unexecuted = err == nil
		box.remove(func(item *outgoing) bool { return unexecuted && !isFresh(nonces, item.slot.nonce) })
	}

	wait := optionalTimeout
	if order.Force {
		wait = followerWait(ctx)
	}
	confirmed := slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool { return item.Position == nil })
	tickets := slices.DeleteFunc(box, func(item *outgoing) bool { return item.Position != nil })
	var questions []question[protocol.Hash]
	for _, item := range slices.Concat(confirmed.newest(confirmationsChecked), tickets.newest(confirmationsChecked)) {
		questions = append(questions, func(ctx context.Context) (protocol.Hash, error) {
			briefly, cancel := context.WithTimeout(client.WithHedging(ctx), wait)
			defer cancel()
			confirmation, err := w.Gate.Confirmation(briefly, item.id)
			denied := errors.Is(err, protocol.NotFound) || errors.Is(err, client.ErrRecordsLost)
			if confirmation.Dropped != "" || denied && unexecuted && item.Position != nil { // it denies an unspent ticket too
				return item.id, nil
			}
			return protocol.Hash{}, protocol.NotFound
		})
	}
	gone, _ := askAll(ctx, questions, func(protocol.Hash) bool { return false })
	if len(gone) == 0 {
		return nil
	}
	err := w.Store.updateOutbox(func(box *outbox) error {
		for _, id := range gone {
			if item := box.find(id); item != nil {
				item.Retracted = true
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}
