package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Order is a request that has yet to be signed.
type Order struct {
	Kind   protocol.Kind
	To     protocol.Key
	Amount protocol.Amount
	Force  bool // a payment or burn goes to the base chain's queue, not to the operator

	Nonce  *protocol.Nonce  // nil: the next one
	Expiry *protocol.Height // nil: about a day of 2 s blocks ahead
	// NewNonce is for an order that may be charged beside any earlier one, and so must not wait for their nonces.
	NewNonce bool
	// SignOnly says that the wallet will not send it, and so will hear of no refusal.
	SignOnly bool
}

// Signed is a request and the way that it is to go. Sending it any number of
// times moves its money once.
type Signed struct {
	protocol.Request
	ID      protocol.Hash
	Encoded []byte
	ToBase  bool
	Fee     protocol.Amount // what it will cost on top of its amount, unless its payee's account is opened meanwhile

	unsent bool // it has just been signed, so the answer to it is of its only run
}

// Unsent reports whether the request has just been signed, and nobody else can have its bytes.
func (s *Signed) Unsent() bool { return s.unsent }

// Sign completes and signs an order.
func (w *Wallet) Sign(ctx context.Context, signer protocol.Signer, order Order) (*Signed, error) {
	request := protocol.Request{Kind: order.Kind, To: order.To, Amount: order.Amount}
	if order.Nonce != nil {
		request.Nonce = *order.Nonce
	}
	if fault := request.Check(); fault != "" {
		return nil, explain(fault, &Signed{Request: request})
	}
	toBase := order.Force || !order.Kind.OnRollup()
	if err := w.needRoute(toBase); err != nil {
		return nil, err
	}
	terms, err := w.Terms(ctx)
	if err != nil {
		return nil, err
	}
	if err := w.allow(ctx, order.To); err != nil {
		return nil, err
	}
	opening := terms.Params.Fees.Opening
	toAnother := order.Kind == protocol.KindBurn && order.To != signer.Key()
	if toAnother && order.Amount != protocol.Everything && order.Amount < opening {
		return nil, protocol.BelowFee.With("a burn to another key must be at least %v, which is the fee for opening an account", opening)
	}
	fee, err := w.fee(ctx, &terms.Params.Fees, &request)
	if err != nil {
		return nil, err
	}
	chain := terms.Params.Chain()
	request.Expiry = terms.Height + protocol.DefaultLifetime
	if !order.Kind.OnRollup() {
		request.Expiry -= w.Store.expiryOffset()
	}
	if order.Expiry != nil {
		request.Expiry = *order.Expiry
	}
	var known bool
	if order.Nonce != nil {
		request.Sign(chain, signer)
		known = w.noteReplacement(terms, &order, request.Encode(chain), toBase)
	} else if known, err = w.signWithNextNonce(ctx, terms, signer, &order, &request); err != nil {
		return nil, err
	}
	unsent := !known && order.Expiry == nil // with --expiry, the very same bytes may have been signed long ago
	return &Signed{Request: request, ID: request.ID(chain), Encoded: request.Encode(chain), ToBase: toBase, Fee: fee, unsent: unsent}, nil
}

// AllBaseMoney returns the most that a key can transfer or deposit to another, given the fee.
func (w *Wallet) AllBaseMoney(ctx context.Context, from protocol.Key, order Order) (protocol.Amount, error) {
	if err := w.NeedBase(); err != nil {
		return 0, err
	}
	terms, err := w.Terms(ctx)
	if err != nil {
		return 0, err
	}
	fee, err := w.fee(ctx, &terms.Params.Fees, &protocol.Request{Kind: order.Kind, To: order.To})
	if err != nil {
		return 0, err
	}
	accounts, err := w.Base.Accounts(ctx, from)
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	if accounts[0].Balance <= fee {
		return 0, protocol.InsufficientFunds.With("the base account holds %v, and the fee is %v", accounts[0].Balance, fee)
	}
	return min(accounts[0].Balance-fee, protocol.MaxAmount), nil
}

// fee works out what the base chain will charge for a request, as its payee's accounts stand now.
func (w *Wallet) fee(ctx context.Context, fees *protocol.Fees, request *protocol.Request) (protocol.Amount, error) {
	if request.Kind != protocol.KindTransfer && request.Kind != protocol.KindDeposit {
		return 0, nil
	}
	if fees.Opening == 0 {
		return fees.Flat, nil
	}
	accounts, err := w.Base.Accounts(ctx, request.To)
	if err != nil {
		return 0, Unanswered("the base chain", err)
	}
	payee := accounts[0]
	open := payee.Opened
	if request.Kind == protocol.KindTransfer {
		// A base account that has never held money is taken for a new one, so this can only overstate.
		open = open || payee.Balance > 0 || payee.NextNonce > 0
	}
	return fees.Of(!open), nil
}

// Decode reads a request that was signed earlier, perhaps elsewhere.
func (w *Wallet) Decode(ctx context.Context, encoded []byte, force bool) (*Signed, error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return nil, err
	}
	chain := terms.Params.Chain()
	request, err := protocol.DecodeRequest(chain, encoded)
	if err != nil {
		return nil, err
	}
	toBase := force || !request.Kind.OnRollup()
	if err := w.needRoute(toBase); err != nil {
		return nil, err
	}
	fee, err := w.fee(ctx, &terms.Params.Fees, &request)
	if err != nil {
		return nil, err
	}
	return &Signed{Request: request, ID: request.ID(chain), Encoded: encoded, ToBase: toBase, Fee: fee}, nil
}

func (w *Wallet) needRoute(toBase bool) error {
	if toBase {
		return w.NeedBase()
	}
	return need(w.Gate != nil, "a gateway (--gateway); without the operator, use `kestrel force`")
}

// Send returns once the operator has confirmed the request, or a block has taken it. For one that
// has been sent before, the status may be of that earlier run, and so may have a Failure.
func (w *Wallet) Send(ctx context.Context, signed *Signed) (*Status, error) {
	terms, err := w.Terms(ctx)
	if err != nil {
		return nil, err
	}
	if box, _ := w.Store.readOutbox(); box.find(signed.ID) == nil { // noteAnswer reports a failure
		if err := w.makeRoom(ctx, terms, accountOf(terms.Params.Chain(), signed.From, signed.Kind)); err != nil {
			return nil, err
		}
	}
	status := describe(signed.ID, &signed.Request)
	var usedBy *blockRef
	if signed.ToBase {
		var result client.Result
		result, usedBy = w.submit(ctx, terms, signed)
		err = result.Err
		status.Source = SourceBase
		status.Height = result.Height
		if terms.fromBase { // the operator could name a height that made it look final
			status.Height = max(terms.Height, result.Height)
		}
		status.includedAt(result.Inclusion, &terms.Params)
	} else {
		status.Source = SourceOperator
		status.State = StateConfirmed
		status.Position = new(protocol.Position)
		*status.Position, err = w.Gate.Tap(ctx, signed.Encoded)
	}
	if !signed.unsent {
		status, err = w.reconsider(ctx, signed, status, err)
	}
	err = w.noteAnswer(signed, status, explain(err, signed), usedBy)
	signed.unsent = false
	return status.advise(), err
}

// noteAnswer puts the answer to a request in the outbox, and returns the error to show for it.
func (w *Wallet) noteAnswer(signed *Signed, status *Status, answer error, usedBy *blockRef) error {
	code := protocol.CodeOf(answer)
	if errors.Is(answer, ErrNonceUsed) {
		return cmp.Or(w.Store.noteDeclined(signed.ID), answer) // so that the next payment stops to look
	}
	if answer != nil && code.Class() == protocol.Unknown {
		return answer
	}
	failedBefore := answer == nil && (status.Failure != "" || status.RunFailure != "")
	item := &outgoing{Encoded: signed.Encoded, Declined: answer != nil || failedBefore, Unfixed: answer == nil && signed.ToBase}
	if !item.Declined {
		item.Position = status.Position
	}
	var repeatsTaken bool
	err := w.Store.updateOutbox(func(box *outbox) error {
		if earlier := box.find(signed.ID); earlier != nil {
			if answer != nil && code.Class() == protocol.TryAgain && (earlier.Position != nil || earlier.Unfixed) {
				return nil // that nobody took a copy takes nothing back
			}
			item.Position = cmp.Or(item.Position, earlier.Position)
		}
		if err := box.put(item); err != nil {
			return err
		}
		repeatsTaken = box.awaitsRepeat(item) && !box.isOpen(item.slot)
		if !item.slot.onBase || code != protocol.NonceUsed {
			return nil
		}
		if signed.unsent { // no block has shown it to anybody, so two machines that collide need not wait
			box.remove(func(other *outgoing) bool { return other == item })
		}
		repeatsTaken = slices.ContainsFunc(box.inSlot(item.slot), func(other *outgoing) bool { return other != item && box.awaitsRepeat(other) })
		for _, other := range box.inSlot(item.slot) {
			other.UsedBy = cmp.Or(other.UsedBy, usedBy)
		}
		return nil
	})
	switch {
	case !item.Declined:
		return nil // it has been taken, whatever the disk did; the position would only have saved asking a follower
	case err != nil:
		return errUnrecorded(signed.ID, err)
	case code == protocol.NonceUsed && repeatsTaken:
		return errRepeatMustWait(signed.Nonce)
	case code == protocol.NonceUsed && !signed.ToBase:
		return code.With("the operator says that another request has used nonce %d. That could be a payment which it declined, "+
			"so the wallet keeps this nonce until a base node shows that it is used, in some %d blocks. "+
			"Then try again, or use `kestrel force`", signed.Nonce, protocol.MaxReorgDepth)
	case code.Class() == protocol.Refused && !signed.ToBase:
		return fmt.Errorf("%w. That is the operator's word, and it has the signed bytes: repeat this only from the same wallet", answer)
	}
	return answer
}

func errRepeatMustWait(nonce protocol.Nonce) error {
	return protocol.NonceUsed.With("this repeats a declined or reverted payment to the same payee, whose nonce %d then went to a different one. So that you cannot be charged twice, "+
		"it must wait until a base node (--base) shows which of them used the nonce, in some %d blocks. "+
		"Try again then; payments to others need not wait", nonce, protocol.MaxReorgDepth)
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
		return code.With("another request has used nonce %d", r.Nonce)
	case protocol.Expired:
		return code.With("it was valid up to block %d", r.Expiry)
	case protocol.TooOld:
		return code.With("the operator has forgotten whether it declined this tap before, and so takes only a request that is signed anew")
	case protocol.TooEarly:
		return code.With("it is valid up to block %d, and the operator takes it only in the last %d blocks of that; the base chain's queue takes it now", r.Expiry, protocol.MaxTapLifetime)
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
