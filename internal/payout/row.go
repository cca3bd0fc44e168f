package payout

import (
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/internal/wallet/track"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Row is one payment or deposit. Its exported fields are stored with the payout, and all that becomes of it in the wallet's outbox.
type Row struct {
	To     protocol.Key
	Amount protocol.Amount
	Kind   protocol.Kind
	Order  protocol.Order

	// A row that was stored in version 1 has these too: each request that was made for it, and what was known of the last.
	Signed           []signedTerms
	Final, Confirmed bool
	PaidWith         *protocol.Hash

	line  int
	isNew bool // this run drew its order, and has not sent it yet
	job   *send.Job
}

type signedTerms struct {
	Nonce  protocol.Nonce
	Expiry protocol.Height
}

var (
	errUnsent = protocol.OutcomeUnknown.With("it was not sent this time")
	errClosed = protocol.OutcomeUnknown.With("its order is closed, and the base chain does not show whether by its payment; ask its payee before you put it in another list")
)

func (r *Row) terms() purchase.Terms { return purchase.Terms{Kind: r.Kind, To: r.To, Amount: r.Amount} }

// expiry returns that of a try which is signed at a tip. Nobody finds a deposit by its order, so while it can, a
// deposit takes the one expiry that its order gives. Any copy of the payout then knows its ID.
func (r *Row) expiry(tip protocol.Height) protocol.Height {
	if r.Kind.OnRollup() {
		return tip + protocol.DefaultLifetime
	}
	return max(r.Order.Height()+track.RowLifetime, tip+1)
}

func (r *Row) id() protocol.Hash {
	switch {
	case r.job.Payment != nil:
		return r.job.Payment.ID
	case len(r.job.Tries) > 0:
		return r.job.ID(len(r.job.Tries) - 1)
	}
	return protocol.Hash{}
}

// outlivesReceipts reports whether it was accepted, and its order was closed so long ago that no node shows by what.
func (r *Row) outlivesReceipts() bool {
	return r.job.State.IsAccepted() && r.job.HasSeen(track.SeenPruned)
}

func (r *Row) isFinal() bool {
	return !r.isUnpaid() && (r.job.State.IsSettled() || r.outlivesReceipts())
}

func (r *Row) isUnpaid() bool { return r.failure() != nil }

// isDue reports whether sending it could pay it, or show it paid.
func (r *Row) isDue() bool {
	return (r.job.Payment == nil || !r.Kind.OnRollup()) && !r.job.State.IsSettled() && !r.outlivesReceipts() && !r.hasMoved()
}

// holder returns what its order has gone to, which may have been a payment by hand.
func (r *Row) holder() purchase.Terms {
	if r.job.Payment != nil {
		return r.job.Payment.Terms
	}
	return r.job.Terms
}

// needsRenewal reports whether its order is closed for good, and has paid its payee nothing.
func (r *Row) needsRenewal() bool {
	return r.job.State == purchase.Forgotten || r.job.State.IsSettled() && r.holder().To != r.To
}

// isUndecided reports whether some blocks may yet show it paid, or free to be sent again.
func (r *Row) isUndecided() bool {
	code := protocol.CodeOf(r.job.Answer)
	return r.job.State == purchase.Closed || r.needsRenewal() || r.holder().To != r.To ||
		!r.Kind.OnRollup() && (code == protocol.NonceUsed || code == protocol.Expired)
}

// failure says why it is not known to be paid.
func (r *Row) failure() error {
	job := r.job
	isHeld := job.Payment != nil || job.State.IsAccepted()
	switch {
	case isHeld && r.holder().To != r.To:
		return protocol.NonceUsed.With("its order has gone to another purchase; see `kestrel status %v`", r.id())
	case isHeld && !r.isPaidBy(r.holder()):
		return wallet.AlreadyPaid.With("its order has paid a %v of %v; see `kestrel status %v`", r.holder().Kind, r.holder().Amount, r.id())
	case job.Payment != nil && (job.Answer == nil || r.Kind.OnRollup() || job.State.IsSettled()), r.outlivesReceipts():
		return nil
	case job.State == purchase.Closed, job.State == purchase.Forgotten, protocol.CodeOf(job.Answer) == protocol.NonceUsed:
		return errClosed
	case r.hasMoved() && !job.State.IsAccepted():
		return r.errMoved()
	case job.Answer != nil:
		return job.Answer
	case !job.State.IsAccepted():
		return errUnsent
	}
	return nil
}
