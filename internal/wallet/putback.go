package wallet

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// putBackTime, and some blocks, bound one sending, so that a silent party cannot stop the wait.
const putBackTime = 30 * time.Second

// resender sends again a request that a reorg has taken off the base chain. A block has held
// it, so anybody may have its bytes, and a refusal is its fate only if nothing can undo that.
type resender struct {
	*Wallet
	signed *Signed

	refusal protocol.Code   // how it was last refused, since a block last held it
	since   protocol.Height // the tip when it was first refused so
}

// mend takes a setback of one try, and returns the status to go on with, or why the wait is over. Another try may have paid the purchase.
func (r *resender) mend(ctx context.Context, setback *Status) (*Status, error) {
	sending, cancel := context.WithTimeout(ctx, putBackTime+revertedTimeoutBlocks*r.BlockTime())
	defer cancel()
	job := r.signed.job
	job.Answer = nil
	r.signed.sender.Follow(sending, job)
	isPutBack := setback.State == StateReverted && r.signed.ToBase
	if isPutBack && r.refusal != "" && job.Answer == nil && job.Payment == nil && job.State.IsInDoubt() { // she is still waiting for it
		r.signed.sender.Send(sending, job)
	}
	answer := explain(job.Answer, r.signed)
	code := protocol.CodeOf(answer)
	switch {
	case job.Payment != nil && job.Payment.ID != setback.ID && !r.signed.isGiven(), job.State == purchase.Forgotten && !r.signed.isGiven():
		status, err := r.outcome(sending, r.signed)
		return cmp.Or(status, setback), err
	case isPutBack && job.State == purchase.Lapsed:
		return setback, explain(protocol.Expired, r.signed)
	case answer == nil:
		r.refusal = ""
		return setback, nil
	case code.Class() != protocol.Refused:
		return setback, nil
	case code == protocol.NonceUsed && r.signed.Kind.OnRollup() && job.Payment == nil:
		return setback, ErrNonceUsed
	}
	_, tip, err := r.Base.Chain(sending)
	if err != nil { // silence costs only time
		return setback, nil
	}
	if code != r.refusal {
		r.refusal = code
		r.since = tip.Height
	}
	switch judgePutBack(code, r.since, tip.Height) {
	case putBackAgain:
	case putBackRefused:
		return setback, answer
	default:
		return setback, protocol.OutcomeUnknown.With("a reorg took %v back, and it could not be put back (%v). Whoever has its bytes can have it charged up to block %d, so pay again only with --order %v",
			setback.ID, answer, r.signed.Expiry, r.signed.OrderName())
	}
	return setback, nil
}

type putBackVerdict string

const (
	putBackAgain   putBackVerdict = "again"
	putBackRefused putBackVerdict = "refused"
	putBackUnknown putBackVerdict = "unknown" // it is sent no more, and can still be charged
)

// judgePutBack says what a refusal means that has been given since a block.
func judgePutBack(code protocol.Code, since, tip protocol.Height) putBackVerdict {
	switch {
	case tip <= since+protocol.MaxReorgDepth:
		return putBackAgain
	case code == protocol.NonceUsed:
		return putBackRefused
	}
	return putBackUnknown
}
