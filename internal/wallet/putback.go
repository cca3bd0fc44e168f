package wallet

import (
	"context"
	"errors"
	"time"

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

// putBack returns the status to go on with, or why the wait is over.
func (r *resender) putBack(ctx context.Context, reverted *Status) (*Status, error) {
	sending, cancel := context.WithTimeout(ctx, putBackTime+revertedTimeoutBlocks*r.BlockTime())
	defer cancel()
	r.signed.wasMined = true
	status, answer := r.Send(sending, r.signed)
	code := protocol.CodeOf(answer)
	switch {
	case answer == nil:
		r.refusal = ""
		return status, nil
	case errors.Is(answer, protocol.Expired), errors.Is(answer, ErrNonceUsed): // Send has made sure of these
		return reverted, answer
	case code.Class() != protocol.Refused && !IsHeld(answer):
		return reverted, nil
	}
	_, tip, err := r.Base.Chain(sending)
	if err != nil { // silence costs only time
		return reverted, nil
	}
	if code != r.refusal {
		r.refusal = code
		r.since = tip.Height
	}
	switch judgePutBack(code, r.since, tip.Height) {
	case putBackAgain:
	case putBackRefused:
		return reverted, answer
	default:
		return reverted, protocol.OutcomeUnknown.With("a reorg took %v back, and it could not be put back (%v). Whoever has its bytes can have it charged up to block %d, so pay again only with --order %v",
			reverted.ID, answer, r.signed.Expiry, r.signed.Nonce.Order())
	}
	return reverted, nil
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
