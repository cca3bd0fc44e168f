package wallet

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mayBeReplaced reports whether another order may have paid for the purchase of a request with no verdict. A till replaces a bill
// that it does not see paid, and any device may pay the new one. A later order that the wallet drew for the same kind is known to be another purchase.
func (box outbox) mayBeReplaced(item *outgoing) bool {
	request := &item.request
	return item.Bill || slices.ContainsFunc(box[slices.Index(box, item)+1:], func(later *outgoing) bool {
		sameParties := later.account.chain == item.account.chain && later.request.From == request.From && later.request.To == request.To
		return sameParties && (later.Bill || later.request.Kind != request.Kind)
	})
}

// sendUnlessReplaced is Send, but only asks after a request that may have been replaced.
// Once that has an answer it is hers to send, and stops no other purchase.
func (b *buyer) sendUnlessReplaced(ctx context.Context, signed *Signed) (*Status, error) {
	if !signed.mayBeReplaced {
		return b.Send(ctx, signed)
	}
	if err := b.release(ctx, b.payer, signed); err != nil {
		b.noteHeld(signed, err)
		return nil, err
	}
	status, err := b.fate(ctx, signed.ID, &Signed{Request: signed.Request}, false)
	if err == nil && status.isSetback() {
		return status, b.Store.noteUnpaid(signed.ID)
	}
	if err != nil && !errors.Is(err, protocol.NotFound) {
		return nil, protocol.OutcomeUnknown
	}
	_ = b.Store.updateOutbox(func(file *outboxFile) { // or else she only hears the same again
		if item := file.Requests.find(signed.ID); item != nil && item.Told == choose.Unanswered {
			item.tell(choose.HandedOut)
		}
	})
	if err != nil || !status.isTaken() {
		return nil, protocol.OutcomeUnknown
	}
	return status, nil
}
