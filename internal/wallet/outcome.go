package wallet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/protocol"
)

// postingBlocks is how long another device's payment gets to be posted, if it has only just been confirmed.
const postingBlocks = 4

// ErrNonceUsed is the answer to bytes that were sent before, and whose nonce is used now.
var ErrNonceUsed = protocol.OutcomeUnknown.With("its nonce is used, perhaps by these very bytes, and nobody who answered shows by which request")

// OrderError is a failure that concerns one order, which a program can name when it tries again.
type OrderError struct {
	Order protocol.OrderName
	Err   error
}

func (e *OrderError) Error() string { return e.Err.Error() }
func (e *OrderError) Unwrap() error { return e.Err }

// Fields returns what a command prints beside the error, as JSON.
func (e *OrderError) Fields() map[string]any { return map[string]any{"order": e.Order} }

func asOrderError(err error) (*OrderError, bool) { return errors.AsType[*OrderError](err) }

// outcome puts where a purchase stands, once it has been sent, into a status or an error.
func (w *Wallet) outcome(ctx context.Context, signed *Signed) (*Status, error) {
	job := signed.job
	if !signed.isGiven() {
		w.awaitPosting(ctx, signed)
	}
	signed.update()
	isOwn := job.Payment != nil && job.Payment.ID == signed.ID
	switch {
	case signed.isGiven() && !isOwn && job.State == purchase.Closed && job.Payment == nil && job.IsResent && job.Newest().Forced:
		return nil, ErrNonceUsed // unlike a gateway, a base node does not ask which request used it
	case signed.isGiven() && !isOwn && job.Answer != nil && !errors.Is(job.Answer, protocol.Expired):
		return nil, explain(job.Answer, signed)
	case !signed.isGiven() && w.whyNot(job) != nil:
		return nil, w.whyNot(job)
	case isOwn:
		return w.statusOfPayment(ctx, signed)
	case job.Answer != nil:
		return nil, w.whyUnaccepted(ctx, signed)
	}
	status := describe(signed.ID, &signed.Request)
	if signed.ToBase {
		status.Source = SourceBase
		status.Height = job.Inclusion.Height
		if w.terms.fromBase() { // the operator could name a height that made it look final
			status.Height = max(w.terms.Height, status.Height)
		}
		status.includedAt(job.Inclusion, &w.terms.Params)
	} else {
		status.Source = SourceOperator
		status.State = StateConfirmed
		status.Position = job.Position
		status.Guaranteed = &job.Guaranteed
	}
	// The queue takes a request once, and answers a copy with the entry that it made then.
	if status.State == StateObserved && job.IsResent && (!w.terms.fromBase() || status.Depth >= protocol.FinalityDepth) {
		earlier, err := w.fate(ctx, signed.ID, signed, true)
		if err != nil {
			return nil, protocol.OutcomeUnknown.With("it entered the queue in block %d, and what became of it is not known: %v", status.QueueHeight, Cause(err))
		}
		return earlier, nil
	}
	return status.advise(), nil
}

// awaitPosting gives whatever has closed an order a moment to reach a follower.
func (w *Wallet) awaitPosting(ctx context.Context, signed *Signed) {
	ctx, cancel := halfOfTime(ctx)
	defer cancel()
	job := signed.job
	until := time.Now().Add(postingBlocks * w.BlockTime())
	for job.State == purchase.Closed && job.Payment == nil && job.Kind.OnRollup() && w.Follower != nil && (job.HasSeen(purchase.SeenOpen) || w.Base == nil) &&
		time.Now().Before(until) && light.Pause(ctx, w.BlockTime()) == nil {
		signed.sender.Refresh(ctx, job)
	}
}

// whyNot fails if a purchase's order is not its own to pay, or has been paid by a request that this wallet did not sign.
func (w *Wallet) whyNot(job *send.Job) error {
	holder := job.Payment
	if holder == nil && job.IsTurnedDown() {
		holder = &purchase.Payment{Terms: job.Terms, ID: job.ID(len(job.Tries) - 1)}
	}
	var err error
	switch wanted := job.Press.Terms; {
	case job.Action == purchase.WrongLayer:
		err = WrongLayer.With("this wallet has signed the order %v for a %v, and an order keeps to its layer. If that can never be charged, or this is another purchase, take a new order", job.Name(), job.Kind)
	case job.State == purchase.Forgotten:
		err = protocol.NonceUsed.With("the order %v is closed, and was never paid: it is too old, or older than the account. This purchase needs another", job.Name())
	case holder == nil && job.State == purchase.Closed:
		err = errClosedUnexplained(job.Name())
	case holder == nil, holder.Terms == wanted && job.Index(holder.ID) >= 0 && !job.IsTurnedDown():
		return nil
	case holder.Kind != wanted.Kind || holder.To != wanted.To:
		err = protocol.NonceUsed.With("the order %v has gone to another purchase, %s, so this one needs another", job.Name(), w.summary(holder.Terms, holder.ID))
	case holder.Returned:
		err = protocol.NonceUsed.With("the order %v has gone to %s, but %s. Its payee was not paid, so this needs another order", job.Name(), w.summary(holder.Terms, holder.ID), wentBack)
	case holder.Kind == protocol.KindBurn && holder.To != job.Payer && w.Base == nil:
		err = protocol.OutcomeUnknown.With("the order %v has gone to %s, and only a base node (--base) can show whom its claim paid", job.Name(), w.summary(holder.Terms, holder.ID))
	case holder.Covered:
		err = AlreadyPaid.With("the order %v is closed: the operator's float covered %s, and you were not charged", job.Name(), w.summary(holder.Terms, holder.ID))
	default:
		err = AlreadyPaid.With("the order %v has been taken by %s; see `kestrel status %v`", job.Name(), w.summary(holder.Terms, holder.ID), holder.ID)
	}
	return &OrderError{Order: job.Name(), Err: err}
}

func (w *Wallet) summary(terms purchase.Terms, id protocol.Hash) string {
	return fmt.Sprintf("%v %v to %s (%v)", terms.Kind, terms.Amount, w.Names()(terms.To), id)
}

func errClosedUnexplained(order protocol.OrderName) error {
	return protocol.OutcomeUnknown.With("the order %v is closed, and nobody who answered shows whether it was paid. "+
		"Run this again with a follower and --order %[1]v, or ask its payee, before you pay with another", order)
}

// whyUnaccepted passes on the answer to the last sending, unless that is a refusal which leaves an earlier one able to be charged.
func (w *Wallet) whyUnaccepted(ctx context.Context, signed *Signed) error {
	job := signed.job
	answer := explain(job.Answer, signed)
	if protocol.CodeOf(answer).Class() != protocol.Refused || job.State == purchase.Refused {
		return answer
	}
	signed.sender.Refresh(ctx, job)
	if !job.State.IsInDoubt() && !job.State.IsAccepted() {
		return answer
	}
	return protocol.OutcomeUnknown.With("it was refused this time (%v), but an earlier sending may have been charged, or may yet be", answer)
}

// statusOfPayment describes the request that has paid a purchase. What the wallet has seen final outlives the nodes' receipts.
func (w *Wallet) statusOfPayment(ctx context.Context, signed *Signed) (*Status, error) {
	job := signed.job
	status, err := w.fate(ctx, signed.ID, signed, false)
	switch {
	case err == nil && status.isTaken() && (status.Tier == TierFinal || !job.State.IsSettled() || !job.Kind.OnRollup()):
		return status, nil
	case err == nil && !job.State.IsSettled() && status.State == StateObserved:
		return status, nil
	case !job.State.IsSettled():
		return nil, protocol.OutcomeUnknown.With("it was in block %d, and nobody who answered shows whether it still is", job.Payment.Height)
	}
	status = describe(signed.ID, &signed.Request)
	status.Source = SourceBase
	status.State = StateFinal
	status.BatchHeight = job.Payment.Height
	status.Covered = job.Payment.Covered
	status.Returned = job.Payment.Returned
	return status.advise(), nil
}

func (w *Wallet) errCheckEarlier(earlier []*send.Job, terms purchase.Terms) error {
	var text strings.Builder
	for _, job := range earlier {
		fate := "has no verdict"
		if hasGoneThrough(job, terms) {
			fate = "had no verdict, and has gone through"
		}
		sent := job.NewestTo(terms.Kind, terms.To)
		terms.Amount = job.Request(sent).Amount
		fmt.Fprintf(&text, "%s %s. If this is the same purchase, add --order %v. ", w.summary(terms, job.ID(sent)), fate, job.Name())
	}
	return &OrderError{Order: earlier[len(earlier)-1].Name(), Err: CheckUnanswered.With("nothing was sent. %sIf it is another, add --new", &text)}
}

// explain adds a remedy to a refusal that came as a bare code.
func explain(err error, r *Signed) error {
	code, bare := err.(protocol.Code)
	if !bare {
		return err
	}
	layer := "the base chain"
	if r.Kind.OnRollup() {
		layer = "the rollup"
	}
	switch code {
	case protocol.BelowFee:
		return code.With("a burn to another key must be at least the fee for opening an account")
	case protocol.AccountLimit:
		return code.With("the chain has no room for another account")
	case protocol.InsufficientFunds:
		if r.Fee > 0 {
			return code.With("with its fee of %v this takes %v, and the account has less on %s; see `kestrel balance`", r.Fee, r.Amount+r.Fee, layer)
		}
		return code.With("the account has too little on %s; see `kestrel balance`", layer)
	case protocol.NonceUsed:
		return code.With("the order %v is closed", r.OrderName())
	case protocol.Declined:
		return code.With("this try has been declined before; sign the next with --order %v", r.OrderName())
	case protocol.Overflow:
		return code.With("the amount is beyond any that can exist, or the chain has not reached the order %v; --new takes another", r.OrderName())
	case protocol.Expired:
		return code.With("it was valid up to block %d", r.Expiry)
	case protocol.WrongKind:
		return code.With("the operator takes no plain nonce, which an earlier release or --nonce has signed; `kestrel force` with --order %v pays it once", r.OrderName())
	case protocol.TooEarly:
		return code.With("the operator is behind the height of the order %v, and takes it once it has caught up", r.OrderName())
	case protocol.QuotaExceeded:
		return code.With("the account has made too many of this kind lately; try again in a minute")
	case protocol.UnknownAccount:
		return code.With("the sender has no rollup account; a deposit opens one, after %d blocks", protocol.FinalityDepth)
	case protocol.UnknownPayee:
		return code.With("the payee has no rollup account; a deposit opens one, after %d blocks", protocol.FinalityDepth)
	case protocol.ZeroAmount:
		return code.With("the amount must be at least 0.01")
	case protocol.BadKey:
		return code.With("money sent to %v could be lost or taken by anyone", r.To)
	}
	return err
}
