package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/fate"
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

// A request with no verdict stops every purchase like it that has neither --order nor --new. That ends only when she is
// told that it was taken, or it is shown that it never was and never can be. No other answer changes anything,
// since its bytes stay valid whoever denies it, reverts it or drops it (journal/bugs/N1640-*.md has the table).

// askAfter settles a request that may have been replaced, without sending it. The purchase goes on only if there is no error.
func (b *buyer) askAfter(ctx context.Context, earlier *Signed) error {
	if err := b.release(ctx, b.payer, earlier); err != nil {
		return b.errHeldEarlier(earlier, b.noteHeld(earlier, err))
	}
	box, err := b.Store.readOutbox()
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	var findings []finding
	for _, item := range box.tries(b.payer, earlier.Nonce.Order()) {
		if item.isUnsettled() {
			findings = append(findings, b.lookInto(ctx, item))
		}
	}
	return b.settle(findings)
}

// finding is what nodes say of a request that had no verdict.
type finding struct {
	*outgoing
	status *Status // nil if nobody showed it
	isVoid bool    // no block has charged it, and none ever will
}

func (b *buyer) lookInto(ctx context.Context, item *outgoing) finding {
	found := finding{outgoing: item}
	if status, err := b.fate(ctx, item.id, &Signed{Request: item.request}, false); err == nil {
		found.status = status
	}
	found.isVoid = !found.isTaken() && b.isNeverCharged(ctx, item)
	return found
}

// isTaken counts a place in the queue, which is the verdict that a forced request's own command gives.
func (f finding) isTaken() bool {
	return f.status != nil && (f.status.isTaken() || f.status.State == StateObserved && f.status.Source == SourceBase && !f.status.isSetback())
}

func (f finding) isOpen() bool { return !f.isVoid && (f.status == nil || !f.status.endsTry()) }

// isNeverCharged reports whether it is shown that no block has charged a request, and that none will.
// Followers' word for the past counts only once it has expired, since by then its account may have forgotten its order.
func (b *buyer) isNeverCharged(ctx context.Context, item *outgoing) bool {
	ctx, cancel := optional(ctx, true)
	defer cancel()
	isDead := b.terms.isDead(&item.request)
	if item.account.onBase {
		if !isDead {
			return false
		}
		_, err := b.Base.FindRequest(ctx, item.id)
		return errors.Is(err, protocol.NotFound)
	}
	return fate.Match(b.asker().Requests(ctx, fate.Request{ID: item.id, Signed: &item.request})[0],
		func(fate.Paid) bool { return false },
		func(unpaid fate.Unpaid) bool { return unpaid.Through == protocol.Never && (unpaid.Proved || isDead) },
		func(error) bool { return false },
	)
}

// settle applies the rule to the tries of one order that had no verdict.
func (b *buyer) settle(findings []finding) error {
	if i := slices.IndexFunc(findings, finding.isTaken); i >= 0 {
		taken := findings[i]
		_ = b.Store.noteTold(taken.id, choose.Taken) // or else she only hears the same again
		if taken.status.Returned {
			return b.errNoVerdict(taken.id, &taken.request, "It has been taken, but "+wentBack)
		}
		return b.errNoVerdict(taken.id, &taken.request, "It has been taken")
	}
	if i := slices.IndexFunc(findings, finding.isOpen); i >= 0 {
		open := findings[i]
		return b.errNoVerdict(open.id, &open.request, fmt.Sprintf("It may have been charged, or may yet be; see `kestrel status %v`. "+
			"It was not sent again, since you may have paid for it in another way", open.id))
	}
	err := b.Store.updateOutbox(func(file *outboxFile) {
		for _, found := range findings {
			if item := file.Requests.find(found.id); item != nil {
				item.tell(choose.Unpaid)
				item.Unsettled = false
			}
		}
	})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return nil
}

// isUnsettled reports whether a request stops purchases like it. An order of the wallet's own does not once it is
// said to be unpaid, since the next purchase takes that order. A bill does, since the next would draw a new one.
func (o *outgoing) isUnsettled() bool { return o.Told == choose.Unanswered || o.Unsettled }

// unsettledBills returns the orders of the bills that have an unsettled try.
func (box outbox) unsettledBills() map[protocol.Order]bool {
	orders := map[protocol.Order]bool{}
	for _, item := range box {
		if item.Bill && item.isUnsettled() {
			orders[item.request.Nonce.Order()] = true
		}
	}
	return orders
}

// unhidden leaves out the tries for other purchases that would speak for an order, though its try for this one is unsettled.
func (b *buyer) unhidden(box outbox) outbox {
	unsettled := map[protocol.Order]bool{}
	for _, item := range box {
		if b.paysLike(&item.request) && item.isUnsettled() {
			unsettled[item.request.Nonce.Order()] = true
		}
	}
	return box.where(func(item *outgoing) bool {
		return b.paysLike(&item.request) || item.isOver() || !unsettled[item.request.Nonce.Order()]
	})
}

// repeatable returns the last try of each order that the purchase may be a repeat of, newest first.
func (b *buyer) repeatable(box outbox) (found outbox) {
	box = b.unhidden(box.where(func(item *outgoing) bool { return item.account == b.payer }))
	bills := box.unsettledBills()
	skip := map[protocol.Order]bool{}
	for _, item := range box.where((*outgoing).isOver) {
		skip[item.request.Nonce.Order()] = true
	}
	for _, item := range slices.Backward(box) {
		order := item.request.Nonce.Order()
		isOwnAndOpen := !item.Bill && (item.isUnsettled() || item.Told == choose.Unpaid || item.Told == choose.Untaken)
		if !skip[order] && b.paysLike(&item.request) && (bills[order] || isOwnAndOpen) {
			found = append(found, item)
		}
		skip[order] = true
	}
	return found
}

func (o *outgoing) isOver() bool { return o.Told == choose.Taken || o.Told == choose.Closed }

// likeliest returns the request to settle first. The oldest may stay open for a day, and must not hide the one that she is repeating.
func (b *buyer) likeliest(box outbox, oldest *outgoing) *outgoing {
	for _, item := range b.repeatable(box) {
		if item.request.Amount == b.Amount && item.isUnsettled() {
			return item
		}
	}
	return oldest
}

// otherOrders ends a stop. It names every other order that she may be repeating, so that --new is right if it is none of them.
func (b *buyer) otherOrders(named protocol.Order) string {
	box, _ := b.Store.readOutbox() // decide has just read it
	var text strings.Builder
	for _, item := range b.repeatable(box) {
		if order := item.request.Nonce.Order(); order != named {
			fmt.Fprintf(&text, ". But if it repeats %s, which may be charged too, add --order %v", describe(item.id, &item.request).summary(b.Names()), order)
		}
	}
	return text.String()
}
