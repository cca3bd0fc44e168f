package wallet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An order is closed by a payment, but also by its age, by a full window and by its account's opening.
// So the wallet looks for the payment, and reports success only for an ID that it signed.

// postingBlocks is how long another device's payment gets to be posted, if it has only just been confirmed.
const postingBlocks = 4

// errNeverPaid says that a base node shows an order of the wallet's own as closed and unpaid, so the purchase can take another.
var errNeverPaid = errors.New("the order was never paid")

// explainClosed says what it means for the purchase that a request's order is said to be closed.
func (b *buyer) explainClosed(ctx context.Context, refused *Signed) (*Signed, *Status, error) {
	order := refused.Nonce.Order()
	named := b.Order != nil
	box, _ := b.Store.readOutbox() // without it, nothing is shown
	tries := box.tries(b.payer, order)
	paid, allFailed := b.findPaidTry(ctx, tries, refused)
	if paid == nil {
		paid = b.findPayment(ctx, order, named)
	}
	if paid != nil && b.isForPayee(paid) {
		if b.askWhomItPaid(ctx, paid) != nil {
			return nil, nil, errClosedUnexplained(order)
		}
		return b.reportPaid(refused, paid, tries.find(paid.ID))
	}
	void := b.isVoid(ctx, refused)
	switch {
	case named && paid != nil:
		return refused, nil, b.errPaidBy(paid)
	case named && void:
		return refused, nil, protocol.NonceUsed.With("the order %v is older than the account, and can never be paid; ask for another", order)
	case named:
		return nil, nil, errClosedUnexplained(order)
	}

	unseen := refused.first && refused.ToBase && len(tries) == 1 // by anybody but the base node that refused it
	paidAnother := paid != nil && paid.Source == SourceBase && paid.Depth >= protocol.MaxReorgDepth
	switch {
	case void, unseen, paidAnother:
	case !b.isShownClosed(ctx, order):
		return refused, nil, protocol.NonceUsed.With("the order %v is said to be closed, perhaps by a payment that was declined or reverted. So that you cannot be charged twice, "+
			"the wallet keeps to it until a base node (--base) shows that for good, in some %d blocks. If this is another purchase, add --new", order, protocol.MaxReorgDepth)
	case !allFailed:
		doubted := describe(refused.ID, &refused.Request)
		if alike := tries.where(func(item *outgoing) bool { return b.paysLike(&item.request) }); len(alike) > 0 {
			doubted = describe(alike[0].id, &alike[0].request)
		}
		stop := CheckDeclined.With("%s was shown as unpaid, but its order is closed, so it may have been charged after all; see `kestrel status %v`, with a follower. %s",
			doubted.summary(b.Names()), doubted.ID, sameOrNew(order))
		return refused, nil, cmp.Or(b.noteClosed(refused), stop)
	}
	return refused, nil, cmp.Or(b.noteClosed(refused), errNeverPaid)
}

// reportPaid is for an order that has paid this payee. Only she can say that it was this purchase, by naming the order.
func (b *buyer) reportPaid(refused *Signed, paid *Status, own *outgoing) (*Signed, *Status, error) {
	// If these are not written, she only hears the same again.
	if own != nil {
		_ = b.Store.noteTold(own.id, choose.Taken)
	} else {
		_ = b.noteClosed(refused)
	}
	switch {
	case b.Order == nil:
		return refused, nil, CheckDeclined.With("an order that was shown as unpaid has been charged after all: %s; see `kestrel status %v`. Nothing more was paid. %s",
			paid.summary(b.Names()), paid.ID, sameOrNew(*paid.Order))
	case own != nil && b.paysLike(&own.request) && own.request.Amount == b.Amount:
		signed := b.wrap(own.request)
		signed.ToBase = b.payer.onBase || paid.QueueHeight != 0 && b.Base != nil
		return signed, paid, nil
	}
	return refused, nil, b.errPaidBy(paid)
}

// isForPayee reports whether a request with the purchase's order was meant to pay for it. Any kind is, unless she is moving her own money.
func (b *buyer) isForPayee(paid *Status) bool {
	return paid.To == b.To && (paid.is(b.Kind) || b.To != b.payer.key)
}

func (b *buyer) errPaidBy(paid *Status) error {
	err := AlreadyPaid.With("the order %v has been taken by %s; see `kestrel status %v`", paid.Order, paid.summary(b.Names()), paid.ID)
	switch {
	case !b.isForPayee(paid):
		err = protocol.NonceUsed.With("the order %v has gone to another purchase, %s, so this one needs another", paid.Order, paid.summary(b.Names()))
	case paid.Returned:
		err = protocol.NonceUsed.With("the order %v has gone to %s, but %s. Its payee was not paid, so this needs another order", paid.Order, paid.summary(b.Names()), wentBack)
	}
	return &OrderError{Order: *paid.Order, Err: err}
}

// findPaidTry returns the status of the try that is said to have been taken, if any.
// Otherwise it says whether a base node shows that each has failed for good, but for one that was refused at its first sending.
func (b *buyer) findPaidTry(ctx context.Context, tries outbox, refused *Signed) (paid *Status, allFailed bool) {
	earlier := tries.where(func(item *outgoing) bool { return item.id != refused.ID || !refused.first })
	statuses := b.statuses(ctx, earlier)
	failed := 0
	for _, status := range statuses {
		if status.endsTry() {
			failed++
		}
		if status.isTaken() && (paid == nil || status.rank() > paid.rank()) {
			paid = status
		}
	}
	return paid, failed > 0 && failed == len(earlier) && b.isTooNewToBeExecuted(ctx)
}

// isTooNewToBeExecuted reports whether no base node can yet have executed what this command has signed. An
// operator that held back its answer for longer could have charged the very try that it refuses.
func (b *buyer) isTooNewToBeExecuted(ctx context.Context) bool {
	ctx, cancel := optional(ctx, true)
	defer cancel()
	_, tip, err := b.Base.Chain(ctx)
	return err == nil && b.terms.fromBase && tip.Height < b.terms.Height+protocol.MaxReorgDepth
}

// statuses returns what is known of each of some requests, and leaves out those of which nothing is.
func (w *Wallet) statuses(ctx context.Context, requests outbox) []*Status {
	var questions []question[*Status]
	for _, item := range requests {
		questions = append(questions, func(ctx context.Context) (*Status, error) {
			status, err := w.status(ctx, item.id, &Signed{Request: item.request})
			if err == nil && status.Source != SourceBase {
				status.restate(&item.request)
			}
			return status, err
		})
	}
	statuses, _ := askAll(ctx, questions, func(status *Status) bool { return status.rank() == rankSuccess })
	return statuses
}

// findPayment returns the run that paid an order which is said to be closed. Nil says only that nobody shows one.
func (b *buyer) findPayment(ctx context.Context, order protocol.Order, patient bool) (paid *Status) {
	asking, cancel := halfOfTime(ctx)
	defer cancel()
	until := time.Now().Add(postingBlocks * b.BlockTime())
	for {
		isOver := !patient || b.Follower == nil || time.Now().After(until)
		b.asker().Order(asking, fate.Order{Payer: b.payer.key, Order: order, OnBase: b.payer.onBase, Payee: b.To}).Switch(
			func(found fate.Paid) { paid = b.statusOf(ctx, found.Payment) },
			func(unpaid fate.Unpaid) { isOver = isOver || unpaid.Through == protocol.Never },
			func(error) { isOver = true },
		)
		if paid != nil || isOver || light.Pause(asking, b.BlockTime()) != nil {
			return paid
		}
	}
}

// isVoid reports whether a base node shows that a request's order is from before its account's opening.
func (b *buyer) isVoid(ctx context.Context, signed *Signed) bool {
	order := signed.Nonce.Order()
	return !b.payer.onBase && !order.IsPlain() && b.terms.fromBase && order.Height() < b.askOpening(ctx, b.terms, b.payer.key).voidBelow
}

// isShownClosed reports whether an order is closed in a block that no reorg can reach.
func (b *buyer) isShownClosed(ctx context.Context, order protocol.Order) bool {
	if !b.terms.fromBase {
		return false
	}
	ctx, cancel := optional(ctx, true)
	defer cancel()
	if b.payer.onBase {
		_, forGood, err := b.Base.OrderClosed(ctx, b.payer.key, order)
		return err == nil && forGood
	}
	nonces, err := b.Base.Nonces(ctx, b.payer.key)
	return err == nil && !nonces.Unused(lastTry(order))
}

func (b *buyer) noteClosed(signed *Signed) error {
	if err := b.Store.noteTold(signed.ID, choose.Closed); err != nil {
		return errUnrecorded(signed.ID, err)
	}
	return nil
}

// CheckOpenOnBase fails unless a base node shows an order unpaid. An account may be empty because it has paid it.
func (w *Wallet) CheckOpenOnBase(ctx context.Context, key protocol.Key, order protocol.Order) error {
	isClosed, _, err := w.Base.OrderClosed(ctx, key, order)
	if isClosed {
		return errClosedUnexplained(order)
	}
	return Unanswered("the base chain", err)
}

func errClosedUnexplained(order protocol.Order) error {
	return &OrderError{Order: order, Err: protocol.OutcomeUnknown.With("the order %v is closed, and nobody who answered shows whether it was paid. "+
		"Ask its payee, or see `kestrel history` with a follower, before you pay with another", order)}
}
