package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxSteps bounds the requests that one purchase sends: each try of an order, and as many earlier ones.
const maxSteps = 2 * protocol.Tries

// sharedLifetimes is how many lifetimes a copy of a wallet chooses among.
const sharedLifetimes protocol.Height = 4096

// Purchase is what the rider asks for. At most one of Order, New and Nonce is set.
type Purchase struct {
	Kind   protocol.Kind
	To     protocol.Key
	Amount protocol.Amount
	All    bool // a burn takes the whole balance, and has no Amount
	Force  bool // a payment or burn goes to the base chain's queue, not to the operator

	Order  *protocol.Order  // it is this order, which is charged at most once
	New    bool             // it repeats no earlier one
	Nonce  *protocol.Nonce  // sign just this, whatever the wallet remembers
	Expiry *protocol.Height // nil: about a day of 2 s blocks ahead

	Insist bool // pay the Order though nobody shows it unpaid on the other layer
}

// paysLike reports whether a request is of the same kind, and to the same payee.
func (p *Purchase) paysLike(r *protocol.Request) bool { return r.Kind == p.Kind && r.To == p.To }

// buyer makes one purchase. It gathers the facts, has package choose decide, and acts.
type buyer struct {
	*Wallet
	Purchase
	signer  protocol.Signer
	payer   account
	fee     protocol.Amount
	ticket  bool
	opening opening
	// overtaken is the order at which the wallet's run had stopped, if a node says that the next is closed.
	overtaken *protocol.Order
	// hopeless is sent again in the place of a new try, which the balance would not cover.
	hopeless *outgoing
}

func (w *Wallet) newBuyer(ctx context.Context, signer protocol.Signer, purchase Purchase, ticket bool) (*buyer, error) {
	request := protocol.Request{Kind: purchase.Kind, To: purchase.To, Amount: purchase.Amount}
	if purchase.Kind == protocol.KindBurn && purchase.All != (purchase.Amount == protocol.Everything) {
		return nil, explain(protocol.ZeroAmount, &Signed{Request: request})
	}
	if fault := request.Check(); fault != "" {
		return nil, explain(fault, &Signed{Request: request})
	}
	if err := w.needRoute(purchase.Force || !purchase.Kind.OnRollup()); err != nil {
		return nil, err
	}
	terms, err := w.Terms(ctx)
	if err != nil {
		return nil, err
	}
	w.keepTerms()
	if err := w.Allow(ctx, purchase.To); err != nil {
		return nil, err
	}
	least := terms.Params.Fees.Opening
	toAnother := purchase.Kind == protocol.KindBurn && purchase.To != signer.Key()
	if toAnother && !purchase.All && purchase.Amount < least {
		return nil, protocol.BelowFee.With("a burn to another key must be at least %v, which is the fee for opening an account", least)
	}
	b := &buyer{Wallet: w, Purchase: purchase, signer: signer, payer: accountOf(terms.Params.Chain(), signer.Key(), purchase.Kind), ticket: ticket}
	b.fee, err = w.fee(ctx, &terms.Params.Fees, &request)
	if err != nil {
		return nil, err
	}
	if purchase.Nonce != nil {
		return b, nil
	}
	if purchase.Order == nil && terms.HeardAt.IsZero() && (!b.hearsVerdict() || !terms.Orders) {
		file, _ := w.Store.readOutboxFile() // decide reads it again, and reports a failure
		run := file.runOf(b.payer)
		if terms.Orders && !run.isSeenOpen(terms) {
			b.opening = w.askOpening(ctx, terms, signer.Key())
		}
		if run.Last != nil && !run.Ended && b.isSaidClosed(ctx, run.Last.Next()) {
			b.overtaken = run.Last
		}
	}
	return b, w.makeRoom(ctx, terms, b.payer)
}

func (b *buyer) hearsVerdict() bool { return b.payer.onBase || !b.ticket && !b.Force }

// SignOnly signs a purchase for somebody else to send. It is a new order unless it names one.
func (w *Wallet) SignOnly(ctx context.Context, signer protocol.Signer, purchase Purchase) (*Signed, error) {
	b, err := w.newBuyer(ctx, signer, purchase, true)
	if err != nil {
		return nil, err
	}
	if b.Nonce != nil {
		signed := b.signByHand()
		_ = w.Store.updateOutbox(func(file *outboxFile) { b.record(file, signed) }) // she keeps her own count
		return signed, nil
	}
	if b.Order != nil {
		unsigned := &Signed{Request: protocol.Request{Kind: b.Kind, From: b.payer.key, To: b.To, Nonce: b.Order.Try(0)}, Insist: b.Insist, bill: true}
		if err := w.release(ctx, b.payer, unsigned); err != nil {
			return nil, err
		}
	}
	_, signed, err := b.next(ctx, b.Order)
	return signed, err
}

// Pay makes a purchase, and returns as Send does. The request is the last that it sent for it, and is nil if there was none.
func (w *Wallet) Pay(ctx context.Context, signer protocol.Signer, purchase Purchase, announce func(fee protocol.Amount)) (*Signed, *Status, error) {
	b, err := w.newBuyer(ctx, signer, purchase, false)
	if err != nil {
		return nil, nil, err
	}
	announceOnce := sync.OnceFunc(func() { announce(b.fee) })
	if b.Nonce != nil {
		announceOnce()
		signed := b.signByHand()
		status, err := w.Send(ctx, signed)
		return signed, status, err
	}
	order := b.Order
	for range maxSteps {
		b.hopeless = b.findHopeless(ctx)
		action, signed, err := b.next(ctx, order)
		if err != nil {
			return nil, nil, err
		}
		if action == choose.Sign {
			announceOnce()
		}
		signed.unasked = action == choose.Settle
		if signed.mayBeReplaced {
			if err := b.askAfter(ctx, signed); err != nil {
				return nil, nil, err
			}
			continue
		}
		status, err := b.Send(ctx, signed)
		switch {
		case IsHeld(err) && action == choose.Settle:
			return nil, nil, b.errHeldEarlier(signed, err)
		case IsHeld(err) && b.Order == nil:
			return nil, nil, fmt.Errorf("an earlier order to this payee is unpaid here, and %w. If this is another purchase, add --new", err)
		case IsHeld(err):
			return nil, nil, err
		case b.hopeless != nil && isSpentTry(action, signed, status, err) && !protocol.IsWithheld(err):
			return signed, status, explain(protocol.InsufficientFunds, signed)
		case action == choose.Settle && !isRefusal(status, err):
			return nil, nil, b.errUnsettled(signed, err)
		case action == choose.Settle:
		case isClosed(err):
			signed, status, err = b.explainClosed(ctx, signed)
			if !errors.Is(err, errNeverPaid) {
				return signed, status, err
			}
			order = nil
		case isSpentTry(action, signed, status, err):
			order = new(signed.Nonce.Order())
		case errors.Is(err, protocol.UnknownAccount) && b.isVoid(ctx, signed):
			return signed, status, cmp.Or(b.noteClosed(signed), err)
		default:
			return signed, status, err
		}
	}
	return nil, nil, protocol.Busy.With("%d requests in a row were refused without a verdict on this purchase; run the command again", maxSteps)
}

// findHopeless returns the last try of a named order, if it is unpaid and the next would be declined for want of money.
// An order has few tries. Sending that one again uses none, and still tells whether another device has paid meanwhile.
func (b *buyer) findHopeless(ctx context.Context) *outgoing {
	if b.Order == nil || b.Order.IsPlain() || b.payer.onBase || b.Force {
		return nil
	}
	box, _ := b.Store.readOutbox() // decide reads it again, and reports a failure
	tries := box.tries(b.payer, *b.Order)
	if len(tries) == 0 {
		return nil
	}
	last := tries[len(tries)-1]
	if last.Told != choose.Unpaid || !b.paysLike(&last.request) || last.request.Amount != b.Amount {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shareOfTime(ctx, 4))
	defer cancel()
	if balance, _, err := b.Gate.Account(ctx, b.payer.key); err != nil || balance >= max(b.Amount, 1) {
		return nil
	}
	return last
}

// isSpentTry reports whether a refusal is only of these bytes, so that the next try may pass.
func isSpentTry(action choose.Action, signed *Signed, status *Status, answer error) bool {
	if errors.Is(answer, protocol.Declined) || protocol.IsWithheld(answer) {
		return signed.Nonce != lastTry(signed.Nonce.Order())
	}
	failedBefore := answer == nil && status.isSetback()
	return action == choose.Resend && (failedBefore || errors.Is(answer, protocol.Expired) || errors.Is(answer, protocol.TooOld))
}

// next is decide, but makes sure of a stop: the payment that she was told of may have been lost since.
func (b *buyer) next(ctx context.Context, order *protocol.Order) (choose.Action, *Signed, error) {
	action, signed, err := b.decide(order)
	if err != nil || action != choose.Stop {
		return action, signed, err
	}
	paid, err := b.Status(ctx, signed.ID)
	if err == nil && !paid.isSetback() && !paid.Unjudged {
		paid.restate(&signed.Request)
		return "", nil, b.errPaidBy(paid)
	}
	// At most one try is charged, so there is no harm in another.
	if err := b.Store.noteUnpaid(signed.ID); err != nil {
		return "", nil, err
	}
	return b.next(ctx, order)
}

// decide chooses and records a request while it holds the outbox, so that commands which run at once choose in turn.
func (b *buyer) decide(order *protocol.Order) (action choose.Action, signed *Signed, err error) {
	err = b.Store.updateOutbox(func(file *outboxFile) {
		run := file.runOf(b.payer)
		earlier, facts := b.gather(file.Requests, run, order)
		choice := choose.Next(&facts)
		action = choice.Do
		if action != choose.Sign {
			item := earlier[choice.Earlier]
			if action == choose.Settle && file.Requests.mayBeReplaced(item) {
				item = b.likeliest(file.Requests, item)
			}
			signed = b.wrap(item.request)
			signed.mayBeReplaced = action == choose.Settle && file.Requests.mayBeReplaced(item)
			if !signed.mayBeReplaced {
				b.record(file, signed)
			}
			return
		}
		if b.hopeless != nil {
			action = choose.Resend
			signed = b.wrap(b.hopeless.request)
			b.record(file, signed)
			return
		}
		tries := earlier.tries(b.payer, choice.Nonce.Order())
		signed = b.sign(choice.Nonce, b.lifetime(tries))
		switch {
		case len(tries) > 0:
			signed.bill = tries[0].Bill
		case order != nil:
			signed.bill = true
			run.Ended = true
		default:
			signed.drawn = true
			run.Last = new(choice.Nonce.Order())
			run.Ended = false
		}
		b.record(file, signed)
	})
	if err != nil {
		return "", nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return action, signed, nil
}

// gather returns the facts of a choice, and the records that its Earlier stands for.
func (b *buyer) gather(box outbox, run *orderRun, order *protocol.Order) (outbox, choose.Facts) {
	facts := choose.Facts{
		Purchase: choose.Purchase{Kind: b.Kind, To: b.To, Amount: b.Amount},
		Order:    order, New: b.New, Ticket: b.ticket,
		Last: run.Last, RunEnded: run.Ended || b.overtaken != nil && run.Last != nil && *b.overtaken == *run.Last,
		OrdersOn: b.terms.Orders, Height: b.terms.Height,
		Opening: run.learn(b.terms, b.opening, b.hearsVerdict()),
		Random:  rand.Uint32(),
	}
	// In an outbox of version 2, payments to several payees can share a nonce. Each is unpaid for its own payee.
	earlier := box.where(func(item *outgoing) bool {
		return item.account == b.payer && (order != nil || item.request.Nonce.IsTry() || b.paysLike(&item.request))
	})
	unsettled := earlier.unsettledBills()
	if order == nil {
		earlier = b.unhidden(earlier)
	}
	for _, item := range earlier {
		r := &item.request
		purchase := choose.Purchase{Kind: r.Kind, To: r.To, Amount: r.Amount}
		told := item.Told
		if told == choose.Untaken && (b.mayShare(item) || b.hasOtherExpiry(r)) { // so that it gets a try of its own, and not the same bytes
			told = choose.Unpaid
		}
		if order == nil && item.Bill && unsettled[r.Nonce.Order()] && !item.isOver() {
			told = choose.Unanswered
		}
		facts.Earlier = append(facts.Earlier, choose.Request{Purchase: purchase, Nonce: r.Nonce, Told: told, Bill: item.Bill})
	}
	return earlier, facts
}

// hasOtherExpiry reports whether a request's is not the one that she asks for, or one that the wallet would never choose.
func (b *buyer) hasOtherExpiry(r *protocol.Request) bool {
	if b.Expiry != nil {
		return r.Expiry != *b.Expiry
	}
	return r.Expiry > b.terms.Height+protocol.MaxTapLifetime
}

// mayShare reports whether another copy of the wallet could take an unpaid request's order for a purchase of its own.
func (b *buyer) mayShare(item *outgoing) bool { return item.Inherited && b.Order == nil }

// lifetime returns that of an order's next try. Two copies of a wallet must not sign the same bytes, or each is told that the payment is its own.
func (b *buyer) lifetime(tries outbox) protocol.Height {
	if slices.ContainsFunc(tries, b.mayShare) {
		return protocol.DefaultLifetime - 1 - rand.N(sharedLifetimes)
	}
	return protocol.DefaultLifetime
}

func (b *buyer) wrap(request protocol.Request) *Signed {
	signed := newSigned(b.payer.chain, request, b.Force, b.fee)
	signed.Insist = b.Insist
	signed.byHand = b.Nonce != nil
	return signed
}

func (b *buyer) sign(nonce protocol.Nonce, lifetime protocol.Height) *Signed {
	expiry := cmp.Or(b.Expiry, new(b.terms.Height+lifetime))
	request := protocol.Request{Kind: b.Kind, To: b.To, Amount: b.Amount, Nonce: nonce, Expiry: *expiry}
	request.Sign(b.payer.chain, b.signer)
	signed := b.wrap(request)
	signed.fresh = true
	signed.unsent = b.Expiry == nil && b.Order == nil // or else the very same bytes may have been signed elsewhere
	return signed
}

func (b *buyer) signByHand() *Signed {
	signed := b.sign(*b.Nonce, protocol.DefaultLifetime)
	signed.bill = b.Nonce.IsTry()
	signed.asGiven = true
	return signed
}

func (b *buyer) record(file *outboxFile, signed *Signed) {
	if !b.ticket {
		b.noteSending(file, signed)
	} else if item := file.Requests.add(signed); item.Told != choose.Taken {
		item.tell(choose.HandedOut)
	}
}

// errUnsettled stops a purchase that may repeat an earlier one, which has not been refused.
func (b *buyer) errUnsettled(earlier *Signed, answer error) error {
	if answer != nil {
		return b.errNoVerdict(earlier.ID, &earlier.Request, fmt.Sprintf("It was sent again, and still has none (%v)", Cause(answer)))
	}
	return b.errNoVerdict(earlier.ID, &earlier.Request, "It was sent again, and has now been taken")
}

// errHeldEarlier is errUnsettled for a request that is held on account of the other layer.
func (b *buyer) errHeldEarlier(earlier *Signed, held error) error {
	if errors.Is(held, WrongLayer) {
		return fmt.Errorf("%v had no verdict, and %w. If this is another purchase, add --new%s", earlier.ID, held, b.otherOrders(earlier.Nonce.Order()))
	}
	return b.errNoVerdict(earlier.ID, &earlier.Request, "It was not sent again, since no node shows it unpaid on the other layer")
}

func (b *buyer) errNoVerdict(id protocol.Hash, earlier *protocol.Request, fate string) error {
	order := earlier.Nonce.Order()
	return &OrderError{Order: order, Err: CheckUnanswered.With("%s had no verdict. %s. %s",
		describe(id, earlier).summary(b.Names()), fate, sameOrNew(order)+b.otherOrders(order))}
}

func sameOrNew(order protocol.Order) string {
	return fmt.Sprintf("If this is the same purchase, add --order %v; if it is another, add --new", order)
}

// OrderError is a failure that concerns one order, which a program can name when it tries again.
type OrderError struct {
	Order protocol.Order
	Err   error
}

func (e *OrderError) Error() string { return e.Err.Error() }
func (e *OrderError) Unwrap() error { return e.Err }

// Fields returns what a command prints beside the error, as JSON.
func (e *OrderError) Fields() map[string]any { return map[string]any{"order": e.Order} }
