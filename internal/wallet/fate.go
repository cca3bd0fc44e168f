package wallet

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A receipt tells of one run of a request, and a payment or burn can run many times: at gates,
// through the queue, and by anyone who has copied it. One success is its fate. A failure is its
// fate if it uses up the try. Any other is only if no other run has succeeded, which takes proof
// (journal/bugs/B1-command-line-*.md).

// ErrNonceUsed is the answer to bytes that were sent before, and whose nonce is used now.
var ErrNonceUsed = protocol.OutcomeUnknown.With("its nonce is used, perhaps by these very bytes, and nobody who answered shows by which request")

// fate is inquire, but leaves a request unjudged if all that is known is that one run of it failed.
func (w *Wallet) fate(ctx context.Context, id protocol.Hash, known *Signed, viaBase bool) (*Status, error) {
	status, err := w.inquire(ctx, id, known, viaBase)
	if err == nil && status.State == StateClaimed {
		return status, w.askWhomItPaid(ctx, status)
	}
	if err != nil || status.Failure == "" || !status.hasNonce() || status.endsTry() {
		return status, err
	}
	if status.Source != SourceBase {
		status.Provisional = status.Provisional || status.Source == SourceFollower // it knows only of the runs that are posted
		return status, nil
	}

	// The operator forgets a confirmation once it is final, and by then a base node has executed
	// it. So the base node is asked last, and no success falls between the two answers.
	briefly, cancel := optional(ctx, true)
	defer cancel()
	_, tip, err := w.Base.Chain(briefly)
	var nonces protocol.Nonces
	if err == nil { // after the tip, so that they are no older than what that has settled
		nonces, err = w.Base.Nonces(briefly, status.From)
	}
	switch {
	case err != nil:
		status.doubt(doubtBase)
	case !nonces.Unused(status.nonce):
		if !w.rivalTookEffect(ctx, id) {
			status.doubt(doubtNonce)
		}
	case status.expiry < tip.Settled.Clock:
		// It has expired unused, so no run can ever succeed.
	case w.Gate == nil:
		status.doubt(doubtUnasked)
	case status.operatorError != nil && !isDenial(status.operatorError):
		status.doubt(doubtOperator)
	default:
		status.Provisional = true
	}
	return status.advise(), nil
}

// askWhomItPaid marks a claimed burn that went back to its sender.
func (w *Wallet) askWhomItPaid(ctx context.Context, status *Status) (err error) {
	if status.State == StateClaimed && status.From != status.To {
		status.Returned, err = w.hasGoneBack(ctx, status.ID, status.To)
		status.advise()
	}
	return err
}

// doubtDenial fails if those who were asked about one of this wallet's requests would know nothing of it
// though it had been made. Only the operator knows of a payment or burn until it is posted, and it forgets what is final. A base node
// finds it 40 blocks after its batch, and only if it is still where it was confirmed.
func (w *Wallet) doubtDenial(ctx context.Context, id protocol.Hash) error {
	box, _ := w.Store.readOutbox() // without it, the request is like another wallet's
	item := box.find(id)
	if item == nil && w.Follower == nil && mayExist(w.Store.forgottenPath()) {
		return protocol.OutcomeUnknown.With("%v was not found, but it may be an old payment that this wallet no longer remembers. Before you pay again, ask with --follower", id)
	}
	forgetful := mayExist(w.Store.forgottenPath()) || mayExist(w.Store.forgottenBasePath())
	if w.Base == nil && (item != nil && item.account.onBase || item == nil && forgetful) {
		return protocol.OutcomeUnknown.With("%v was not found, but only a base node can deny a transfer or a deposit. Before you pay again, ask with --base", id)
	}
	if item == nil || item.account.onBase || w.Gate != nil && w.Follower != nil {
		return nil
	}
	if w.Base != nil {
		briefly, cancel := optional(ctx, true)
		defer cancel()
		_, tip, err := w.Base.Chain(briefly)
		var nonces protocol.Nonces
		if err == nil {
			nonces, err = w.Base.Nonces(briefly, item.account.key)
		}
		reorged := item.Position == nil && item.InBlock // out of the queue
		switch {
		case err != nil:
		case !nonces.Unused(item.request.Nonce):
			if nonces.Unused(lastTry(item.request.Nonce.Order())) { // the try has failed, and the order is unpaid
				return nil
			}
			if w.rivalTookEffect(ctx, id) {
				return nil
			}
		case w.Gate != nil || reorged || item.request.Expiry < tip.Settled.Clock:
			return nil
		}
	}
	const remedy = "Before you pay again, ask with both --gateway and --follower"
	if item.Position != nil {
		return protocol.OutcomeUnknown.With("the operator confirmed %v, and those who were asked may not know of it yet, or no longer. %s", id, remedy)
	}
	// She has had no good news of it, so she may well repeat it.
	err := w.Store.updateOutbox(func(file *outboxFile) {
		if item := file.Requests.find(id); item != nil && item.Position == nil {
			item.retract()
		}
	})
	if err != nil {
		return errUnrecorded(id, err)
	}
	return protocol.OutcomeUnknown.With("those who were asked know nothing of %v, but a gate may have taken it all the same. %s, or send the same bytes", id, remedy)
}

// rivalTookEffect reports whether a base node shows that another of this wallet's requests paid a request's order.
func (w *Wallet) rivalTookEffect(ctx context.Context, id protocol.Hash) bool {
	box, _ := w.Store.readOutbox() // without it, nothing is shown
	item := box.find(id)
	if item == nil {
		return false
	}
	rivals := box.tries(item.account, item.request.Nonce.Order()).where(func(other *outgoing) bool { return other != item })
	return slices.ContainsFunc(w.statuses(ctx, rivals), func(status *Status) bool { return status.rank() == rankSuccess })
}

// reconsider looks for an earlier run of a request that is being sent again, where the answer to
// this one says nothing of its fate. It returns the answer to go by.
func (w *Wallet) reconsider(ctx context.Context, signed *Signed, status *Status, answer error) (*Status, error) {
	if answer == nil {
		// The queue takes a request once, and answers a copy with the entry that it made then.
		processable := !w.terms.fromBase || status.Depth >= protocol.FinalityDepth
		if !signed.ToBase || !signed.Kind.Queued() || !processable {
			return status, nil
		}
		earlier, err := w.fate(ctx, signed.ID, signed, true)
		if err != nil {
			return status, protocol.OutcomeUnknown.With("it entered the queue in block %d, and what became of it is not known: %v", status.QueueHeight, Cause(err))
		}
		return earlier, nil
	}

	if !signed.Kind.OnRollup() && errors.Is(answer, protocol.Expired) {
		return w.outwaitReorgs(ctx, signed, status, answer)
	}
	// These are what a request gets some time after it has taken effect.
	if !signed.Kind.OnRollup() || !errors.Is(answer, protocol.NonceUsed) && !errors.Is(answer, protocol.Expired) {
		return status, answer
	}
	earlier, err := w.inquire(ctx, signed.ID, signed, false)
	switch {
	case err == nil && earlier.rank() == rankSuccess:
		if err := w.askWhomItPaid(ctx, earlier); err != nil {
			return status, protocol.OutcomeUnknown.With("it has been taken before: %v", Cause(err))
		}
		return earlier, nil
	case err == nil && earlier.Failure == "" && earlier.State != StateReverted:
		return status, protocol.OutcomeUnknown.With("it was refused this time with %s, but is said to be %s already", protocol.CodeOf(answer), earlier.State)
	case signed.ToBase && errors.Is(answer, protocol.NonceUsed) && !w.rivalTookEffect(ctx, signed.ID):
		return status, ErrNonceUsed // unlike a gateway, a base node does not ask which request used it
	case signed.ToBase && errors.Is(answer, protocol.Expired) && !w.canNeverBePaid(ctx, signed):
		return status, protocol.OutcomeUnknown.With("it expired after block %d, and no base node can tell yet whether a gate or another fork took it before that", signed.Expiry)
	}
	return status, answer
}

// outwaitReorgs takes a base node's word that a transfer or deposit has expired. A reorg can still mine it in a block up to its expiry, until that is fixed.
func (w *Wallet) outwaitReorgs(ctx context.Context, signed *Signed, status *Status, expired error) (*Status, error) {
	for {
		params, tip, err := w.Base.Chain(ctx)
		if err == nil { // after the tip, so that it has every block that is fixed by then
			_, err = w.Base.FindRequest(ctx, signed.ID)
		}
		switch {
		case err == nil:
			return w.fate(ctx, signed.ID, signed, true)
		case errors.Is(err, protocol.NotFound) && signed.Expiry <= tip.Height.Minus(protocol.MaxReorgDepth):
			return status, expired
		case !errors.Is(err, protocol.NotFound) || !await.Sleep(ctx, params.BlockTime):
			return status, protocol.OutcomeUnknown.With("it expired after block %d, but a reorg can still mine it until block %d", signed.Expiry, signed.Expiry+protocol.MaxReorgDepth)
		}
	}
}

// canNeverBePaid reports whether base nodes show that no block has paid a request, and that none will.
func (w *Wallet) canNeverBePaid(ctx context.Context, signed *Signed) bool {
	answers := fate.Asker{Base: w.Base}.Requests(ctx, fate.Request{ID: signed.ID, Signed: &signed.Request})
	return fate.Match(answers[0],
		func(fate.Paid) bool { return false },
		func(unpaid fate.Unpaid) bool { return unpaid.Through == protocol.Never },
		func(error) bool { return false },
	)
}
