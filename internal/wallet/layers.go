package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// operatorPatience outlasts a sequencer's failover.
const operatorPatience = 6 * time.Second

// checkLayer keeps a named order to one layer. Each has its own window, so no rule does (journal/decisions/129).
func (b *buyer) checkLayer(ctx context.Context) error {
	if b.Order == nil || b.isRefund {
		return nil
	}
	other := b.payer
	other.onBase = !other.onBase
	box, _ := b.Store.readOutbox() // decide reads it again, and reports a failure
	here := box.tries(b.payer, *b.Order)
	if elsewhere := box.tries(other, *b.Order); len(elsewhere) > 0 {
		if len(here) > 0 && b.Order.IsPlain() { // an outbox of version 2 counted both layers from 0
			return nil
		}
		first := describe(elsewhere[0].id, &elsewhere[0].request)
		return &OrderError{Order: *b.Order, Err: WrongLayer.With("this order was signed as %s, and the rollup and the base chain could each charge it. "+
			"Repeat that command, or use --new for another purchase", first.summary(b.Names()))}
	}

	// An order that this wallet drew is no bill, which another device could have been given.
	mayGoUnshown := b.Insist || len(here) > 0 && !here[0].Bill
	asking, cancel := halfOfTime(ctx)
	if mayGoUnshown {
		defer cancel()
		asking, cancel = context.WithTimeout(ctx, shareOfTime(ctx, 4))
	}
	defer cancel()
	cannotTell := func(why error) error {
		switch {
		case errors.Is(why, fate.ErrClosed) && !b.Insist:
			return WrongLayer.With("this order is closed on the other layer, where another device may have paid it. Nothing was sent. If its payee has not been paid, add --insist")
		case mayGoUnshown:
			return nil
		}
		return protocol.OutcomeUnknown.With("nothing was sent, since another device may have paid this order on the other layer: %v. "+
			"It takes a base node (--base) to rule that out, and before a transfer or deposit a follower and a gateway too. If you know that none has, add --insist", why)
	}
	stop := fate.Match(b.asker().Order(asking, fate.Order{Payer: other.key, Order: *b.Order, OnBase: other.onBase, Payee: b.To}),
		func(paid fate.Paid) error {
			return WrongLayer.With("this order has been paid on the other layer; see `kestrel status %v`", paid.ID)
		},
		func(unpaid fate.Unpaid) error {
			if other.onBase || unpaid.Through == protocol.Never || b.isBeforeOpening(asking, *b.Order) {
				return nil
			}
			switch id, err := b.findQueued(asking); {
			case err != nil:
				return cannotTell(err)
			case id != nil:
				return WrongLayer.With("a forced request for this order waits in the queue; see `kestrel status %v`", id)
			}
			if err := b.checkUnconfirmed(asking); err != nil {
				return cannotTell(err)
			}
			return nil
		},
		cannotTell,
	)
	if stop == nil || slices.ContainsFunc(b.statuses(ctx, here), (*Status).isTaken) { // and so a repeat charges nothing
		return nil
	}
	return &OrderError{Order: *b.Order, Err: stop}
}

// checkUnconfirmed fails unless the operator shows the order open. Nobody else knows of a payment that is in no block yet.
func (b *buyer) checkUnconfirmed(ctx context.Context) error {
	if b.Gate == nil {
		return errors.New("no gateway was asked")
	}
	ctx, cancel := context.WithTimeout(client.WithHedging(ctx), operatorPatience)
	defer cancel()
	isClosed, err := b.Gate.OrderClosed(ctx, b.payer.key, *b.Order)
	switch {
	case err != nil:
		return Unanswered("the operator", err)
	case isClosed:
		return fate.ErrClosed
	}
	return nil
}

// checkLayerOf is checkLayer for an earlier request that is about to be sent again.
func (b *buyer) checkLayerOf(ctx context.Context, earlier *Signed) error {
	box, _ := b.Store.readOutbox() // decide has just read it
	if item := box.find(earlier.ID); item == nil || !item.Bill {
		return nil
	}
	same := *b
	same.Order = new(earlier.Nonce.Order())
	err := same.checkLayer(ctx)
	switch {
	case errors.Is(err, WrongLayer):
		return cmp.Or(b.noteClosed(earlier), fmt.Errorf("%v had no verdict, and was not sent again: %w", earlier.ID, err))
	case err != nil:
		_ = b.Store.noteTold(earlier.ID, choose.Unanswered) // or else the next command finds it so
	}
	return err
}

// findQueued returns the ID of a forced payment or burn of the order that no batch had processed when the command began, or nil.
func (b *buyer) findQueued(ctx context.Context) (*protocol.Hash, error) {
	_, tip, err := b.Base.Chain(ctx)
	if err != nil {
		return nil, Unanswered("the base chain", err)
	}
	began, err := b.Base.Header(ctx, min(b.terms.Height, tip.Height))
	if err != nil {
		return nil, Unanswered("the base chain", err)
	}
	for from := began.Inbox.Clock + 1; from <= tip.Height && began.Inbox.Processed < tip.Queue.Length; {
		entries, through, err := b.Base.Queue(ctx, from, tip.Height, 0)
		if err != nil {
			return nil, Unanswered("the base chain", err)
		}
		for _, entry := range entries {
			r := &entry.Request
			if r.From == b.payer.key && (r.Kind == protocol.KindPay || r.Kind == protocol.KindBurn) && r.Nonce.Order() == *b.Order {
				return new(r.ID(b.payer.chain)), nil
			}
		}
		from = through + 1
	}
	return nil, nil
}

// halfOfTime bounds a question that the wallet needs answered, and leaves time to act on the answer.
func halfOfTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	return context.WithCancel(ctx)
}
