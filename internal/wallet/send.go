package wallet

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Signed is a request and the way that it is to go. Sending it any number of
// times moves its money once.
type Signed struct {
	protocol.Request
	ID      protocol.Hash
	Encoded []byte
	ToBase  bool
	Fee     protocol.Amount // what it will cost on top of its amount, unless its payee's account is opened meanwhile
	Insist  bool            // send it though nobody shows its order unpaid on the other layer

	unsent  bool // it has just been signed, so the answer to it is of its only run
	first   bool // that was so when it was last sent
	fresh   bool // this command signed it
	bill    bool // the wallet did not choose its order
	drawn   bool // its order has just been chosen, so nobody else knows it
	asGiven bool // she gave its bytes or its nonce
	byHand  bool // she has just chosen its nonce, which no check binds
	unseen  bool // nobody has had its bytes from this wallet, but for a base node that refused them

	unasked       bool // it is an earlier purchase's, and she has not asked to send it again
	mayBeReplaced bool // it is unasked, and she may have paid for it with another order
	wasMined      bool // a reorg has taken it out of a block
	// was is what stands if nobody takes it this time. It is set while the outbox has it as being sent.
	was choose.Told
}

// SentOnce reports whether it had just been signed when it was sent, so that nobody else had its bytes.
func (s *Signed) SentOnce() bool { return s.first }

func (s *Signed) account() account { return accountOf(protocol.Hash(s.Encoded), s.From, s.Kind) }

func newSigned(chain protocol.Hash, request protocol.Request, force bool, fee protocol.Amount) *Signed {
	return &Signed{Request: request, ID: request.ID(chain), Encoded: request.Encode(chain), ToBase: force || !request.Kind.OnRollup(), Fee: fee}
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
	signed := newSigned(chain, request, force, fee)
	signed.bill = request.Nonce.IsTry()
	box, _ := w.Store.readOutbox() // Send reads it again, and reports a failure
	item := box.find(signed.ID)
	signed.asGiven = item == nil || item.AsGiven
	return signed, nil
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
	if err := w.release(ctx, signed.account(), signed); err != nil {
		return nil, w.noteHeld(signed, err)
	}
	if signed.was == "" {
		if box, _ := w.Store.readOutbox(); box.find(signed.ID) == nil { // noteAnswer reports a failure
			if err := w.makeRoom(ctx, terms, signed.account()); err != nil {
				return nil, err
			}
		}
		// A failing disk must not shut the way for bytes that she holds.
		_ = w.Store.updateOutbox(func(file *outboxFile) { w.noteSending(file, signed) })
	}
	status := describe(signed.ID, &signed.Request)
	if signed.ToBase {
		result := w.Base.Submit(ctx, signed.Encoded)[0]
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
	err = w.noteAnswer(signed, status, explain(err, signed))
	signed.first = signed.unsent
	signed.unsent = false
	signed.drawn = false
	signed.was = ""
	return status.advise(), err
}

// noteSending records a request that is about to leave.
func (w *Wallet) noteSending(file *outboxFile, signed *Signed) {
	item := file.Requests.add(signed)
	signed.unseen = signed.fresh && item.Told == "" || item.Unseen
	signed.unsent = signed.unsent && item.Told == ""
	switch {
	case signed.fresh && item.Told == "":
		signed.was = choose.Untaken
		item.Fee = signed.Fee
	case item.Told == "", item.Told == choose.Sending:
		signed.was = choose.Unanswered
	default:
		signed.was = item.Told
	}
	w.markSending(item)
}

// noteAnswer puts the answer to a request in the outbox, and returns the error to show for it.
func (w *Wallet) noteAnswer(signed *Signed, status *Status, answer error) error {
	refused := isRefusal(status, answer)
	err := w.Store.updateOutbox(func(file *outboxFile) {
		item := file.Requests.find(signed.ID)
		if item == nil {
			item = file.Requests.add(signed)
		}
		switch {
		case refused:
			item.tell(choose.Unpaid)
			item.Unseen = signed.ToBase && signed.unseen
			if isClosed(answer) && !item.Bill {
				file.runOf(item.account).Ended = true
			}
		case answer == nil:
			if cmp.Or(status.QueueHeight, status.BatchHeight) > w.terms.Height { // or else it was charged before this command worked a fee out
				item.Fee = signed.Fee
			}
			signed.Fee = item.Fee
			file.noteTaken(item, status)
		case item.Told == choose.Taken: // that nobody took a copy takes nothing back
		case protocol.CodeOf(answer).Class() == protocol.TryAgain:
			item.tell(cmp.Or(signed.was, choose.Unanswered))
		default:
			item.tell(choose.Unanswered)
		}
	})
	isUntaken := answer != nil && protocol.CodeOf(answer).Class() == protocol.TryAgain
	if (refused || isUntaken) && err != nil { // the next purchase would send it again
		return errUnrecorded(signed.ID, err)
	}
	return answer // whatever the disk did: the outbox has it as unanswered
}

func (f *outboxFile) noteTaken(item *outgoing, status *Status) {
	item.tell(choose.Taken)
	item.Position = cmp.Or(status.Position, item.Position)
	item.InBlock = item.InBlock || status.QueueHeight != 0 || item.account.onBase
	switch request := &item.request; {
	case status.State == StateConfirmed && request.Nonce.IsTry() && !item.Bill:
		run := f.runOf(item.account)
		run.Opening = cmp.Or(run.Opening, new(request.Nonce.Order().Height()))
	case request.Kind == protocol.KindDeposit:
		run := f.runOf(account{chain: item.account.chain, key: request.To})
		run.Floor = cmp.Or(run.Floor, status.QueueHeight+protocol.FinalityDepth)
	}
}

// isRefusal reports whether what Send returns tells the rider that the request had no effect, or may have had none for good.
func isRefusal(status *Status, answer error) bool {
	if answer == nil {
		return status.isSetback()
	}
	return protocol.CodeOf(answer).Class() == protocol.Refused || isClosed(answer) || protocol.IsWithheld(answer)
}

// isClosed reports whether an answer says that the order can no longer be paid. It does not say that it has been.
func isClosed(answer error) bool {
	return errors.Is(answer, protocol.NonceUsed) || errors.Is(answer, ErrNonceUsed)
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
		return code.With("the order %v is closed", r.Nonce.Order())
	case protocol.Declined:
		return code.With("this try has been declined before; sign the next with --order %v", r.Nonce.Order())
	case protocol.Overflow:
		return code.With("the amount is beyond any that can exist, or the chain has not reached the order %v; --new takes another", r.Nonce.Order())
	case protocol.Expired:
		return code.With("it was valid up to block %d", r.Expiry)
	case protocol.TooOld:
		return code.With("the operator has forgotten whether it declined this tap before, and so takes only a request that is signed anew")
	case protocol.TooEarly:
		return code.With("it is valid up to block %d, and the operator takes it only in the last %d blocks of that, and once its clock is near the order's height. If a gateway gave a false height, --new takes another order", r.Expiry, protocol.MaxTapLifetime)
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
