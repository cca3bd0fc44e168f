package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Each layer has its own window, so no rule keeps an order to one of them. The wallet does, by
// asking the other layer each time that a request is about to leave it (journal/decisions/375).

// Proof says who must have shown an order unpaid on the other layer.
type Proof int

const (
	FromAll    Proof = iota // every party that could know
	FromGiven               // the same, if the wallet has their addresses
	FromNobody              // it goes unless somebody shows otherwise
	Insisted                // it goes even if it is closed there, unless somebody shows a request that pays its payee
)

// Hold is why an order must not leave. The zero value lets it go.
type Hold struct {
	Err     error
	Payment *fate.Payment // what has paid it on the other layer, if anybody shows that
	Unshown bool          // nobody has shown all the blocks that could have paid it
}

// ErrClosedElsewhere is the [Hold] of an order whose payment nobody shows or rules out. A base node may in 40 blocks.
var ErrClosedElsewhere = WrongLayer.With("this order is closed on the other layer, where another device may have paid it")

// CheckLayer says which of some different orders must be held. They are all of one payer, and name the layer that is to be asked.
func (w *Wallet) CheckLayer(ctx context.Context, proof Proof, orders ...fate.Order) []Hold {
	other := account{chain: w.terms.Params.Chain(), key: orders[0].Payer, onBase: orders[0].OnBase}
	hasAddresses := w.Base != nil && (other.onBase || w.Gate != nil && w.Follower != nil)
	cannotTell := func(why error) Hold {
		switch {
		case errors.Is(why, fate.ErrClosed) && proof != Insisted:
			return Hold{Err: ErrClosedElsewhere}
		case proof == FromAll, proof == FromGiven && hasAddresses:
			return Hold{Err: protocol.OutcomeUnknown.With("another device may have paid this order on the other layer: %v. "+
				"It takes a base node (--base) to rule that out, and before a transfer or deposit a follower and a gateway too", why)}
		}
		return Hold{}
	}

	var unposted unposted
	if !other.onBase { // first, so that no payment passes from there into a block unseen
		unposted = w.askUnposted(ctx, other, orders)
	}
	asker := w.asker()
	asker.Audits = true
	holds := make([]Hold, len(orders))
	for i, answer := range asker.Orders(ctx, orders...) {
		order := orders[i].Order
		unlessUnposted := func(doubt error) Hold {
			switch id, isQueued := unposted.queued[order]; {
			case !order.IsPlain() && order.Height() < unposted.voidBelow:
				return Hold{}
			case isQueued:
				return Hold{Err: WrongLayer.With("a forced request for this order waits in the queue; see `kestrel status %v`", id)}
			case unposted.closed[order]:
				return cannotTell(fate.ErrClosed)
			case doubt != nil, unposted.err != nil:
				return cannotTell(cmp.Or(doubt, unposted.err))
			}
			return Hold{}
		}
		holds[i] = fate.Match(answer,
			func(paid fate.Paid) Hold {
				if proof == Insisted && paid.To != orders[i].Payee {
					return Hold{}
				}
				return Hold{Payment: &paid.Payment, Err: WrongLayer.With("this order has been paid on the other layer; see `kestrel status %v`", paid.ID)}
			},
			func(unpaid fate.Unpaid) Hold {
				if unpaid.Through == protocol.Never {
					return Hold{}
				}
				return unlessUnposted(nil)
			},
			func(why error) Hold { return Hold{Err: unlessUnposted(why).Err, Unshown: true} },
		)
	}
	box, _ := w.Store.readOutbox() // whoever adds to it reads it again, and reports a failure
	own := map[protocol.Order]outbox{}
	for _, item := range box.where(func(item *outgoing) bool { return item.account == other }) {
		order := item.request.Nonce.Order()
		own[order] = append(own[order], item)
	}
	for i, order := range orders {
		if !errors.Is(holds[i].Err, WrongLayer) {
			holds[i].Err = cmp.Or(w.checkOwn(ctx, own[order.Order]), holds[i].Err)
		}
	}
	return holds
}

// checkOwn fails if one of the wallet's requests on the other layer can be charged. No node need know of it.
func (w *Wallet) checkOwn(ctx context.Context, tries outbox) error {
	for _, item := range tries {
		switch {
		case item.Unseen:
		case item.Told != choose.Taken && w.terms.isDead(&item.request):
		case (item.Told == choose.Unpaid || item.InBlock && !item.account.onBase) && slices.ContainsFunc(w.statuses(ctx, outbox{item}), (*Status).endsTry):
		default:
			return WrongLayer.With("this order was signed as %s, and the rollup and the base chain could each charge it. "+
				"Repeat that command, or use --new for another purchase", describe(item.id, &item.request).summary(w.Names()))
		}
	}
	return nil
}

// heldError is the failure of a request that the wallet did not let go.
type heldError struct {
	error
	isPaid bool // its payee has been paid there
}

func (e heldError) Unwrap() error { return e.error }

// IsHeld reports whether a failure is the wallet's own, on account of the other layer.
func IsHeld(err error) bool {
	_, is := errors.AsType[heldError](err)
	return is
}

// release fails unless a request may leave. Its signature need not have been made yet.
func (w *Wallet) release(ctx context.Context, payer account, signed *Signed) error {
	order := signed.Nonce.Order()
	box, _ := w.Store.readOutbox() // whoever adds to it reads it again, and reports a failure
	tries := box.tries(payer, order)
	isBill := signed.bill
	if len(tries) > 0 {
		isBill = tries[0].Bill
	}
	isCount := !isBill && order.IsPlain() && order.Height() == 0 // older wallets count both layers from 0
	if signed.byHand || signed.drawn || isCount {
		return nil
	}
	proof := FromAll
	switch {
	case signed.Insist:
		proof = Insisted
	case !isBill && signed.wasMined: // so anybody can put it back
		proof = FromNobody
	case signed.unasked:
	case !isBill, signed.asGiven:
		proof = FromGiven
	}
	asking, cancel := halfOfTime(ctx)
	defer cancel()
	other := account{chain: payer.chain, key: payer.key, onBase: !payer.onBase}
	hold := Hold{Err: w.checkOwn(asking, box.tries(other, order))} // which spares her the wait for a silent node
	if hold.Err == nil {
		hold = w.checkOne(asking, proof, fate.Order{Payer: other.key, Order: order, OnBase: other.onBase, Payee: signed.To, Renewals: true})
	}
	if hold.Err == nil && isBill && !signed.Insist && w.CheckRows != nil {
		hold.Err = w.CheckRows(w.Store.Dir, payer.chain, &signed.Request)
	}
	isPaid := hold.Payment != nil && hold.Payment.To == signed.To ||
		slices.ContainsFunc(box.tries(other, order), func(item *outgoing) bool { return item.Told == choose.Taken && item.request.To == signed.To })
	err := hold.Err
	if err == nil || slices.ContainsFunc(w.statuses(ctx, tries), (*Status).isTaken) { // and so a repeat charges nothing
		return nil
	}
	if err == ErrClosedElsewhere || !errors.Is(err, WrongLayer) {
		err = fmt.Errorf("%w. If you know that its payee has not been paid for %v, name that order or its bytes, and add --insist", err, order)
	}
	return &OrderError{Order: order, Err: heldError{error: fmt.Errorf("nothing was sent: %w", err), isPaid: isPaid}}
}

// checkOne waits only briefly for answers that it can do without. An audit, which alone can free the order, gets all the time.
func (w *Wallet) checkOne(ctx context.Context, proof Proof, order fate.Order) Hold {
	if proof >= FromNobody {
		briefly, cancel := context.WithTimeout(ctx, shareOfTime(ctx, 2))
		defer cancel()
		if hold := w.CheckLayer(briefly, proof, order)[0]; hold.Err != ErrClosedElsewhere {
			return hold
		}
		proof = FromAll
	}
	return w.CheckLayer(ctx, proof, order)[0]
}

// noteHeld takes back the record that a request is leaving. Only an order that the other layer has paid is over: any other may yet be charged here.
// It returns the error to show.
func (w *Wallet) noteHeld(signed *Signed, held error) error {
	err := w.Store.updateOutbox(func(file *outboxFile) {
		if item := file.Requests.find(signed.ID); item != nil && signed.was != "" && w.isSending(item) {
			item.tell(signed.was)
			if signed.fresh && signed.was == choose.Untaken {
				file.Requests.remove(func(other *outgoing) bool { return other == item })
			}
		}
		tries := file.Requests.tries(signed.account(), signed.Nonce.Order())
		if why, _ := errors.AsType[heldError](held); why.isPaid && len(tries) > 0 {
			tries[len(tries)-1].tell(choose.Closed)
		}
	})
	wasLeaving := signed.was != ""
	signed.was = ""
	if wasLeaving && err != nil {
		return errUnrecorded(signed.ID, err)
	}
	return held
}
