package scenario

import (
	"math"
	"slices"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/protocol"
)

// mostly draws from usual, and about one time in eight from rare.
func mostly[T any](t *rapid.T, label string, usual *rapid.Generator[T], rare ...T) T {
	if rapid.IntRange(0, 7).Draw(t, label+" is rare") == 7 {
		return rapid.SampledFrom(rare).Draw(t, label)
	}
	return usual.Draw(t, label)
}

func between[T ~uint64](low, high T) *rapid.Generator[T] {
	return rapid.Map(rapid.Uint64Range(uint64(low), uint64(high)), func(n uint64) T { return T(n) })
}

// DrawRequest draws a validly signed request among the cast. Its numbers are
// small enough to collide with those of others, or else at the edge of a limit.
func DrawRequest(t *rapid.T, chain protocol.Hash, now protocol.Height, kinds ...protocol.Kind) *protocol.Tx {
	return Sign(chain, rapid.SampledFrom(Riders).Draw(t, "from"), drawTerms(t, now, kinds...))
}

func drawTerms(t *rapid.T, now protocol.Height, kinds ...protocol.Kind) protocol.Request {
	riders := rapid.SampledFrom(Riders)
	return protocol.Request{
		Kind:   rapid.SampledFrom(kinds).Draw(t, "kind"),
		To:     mostly(t, "to", rapid.Map(riders, protocol.Signer.Key), Weak, protocol.Key{2, 9}, protocol.FloatKey),
		Amount: mostly(t, "amount", between[protocol.Amount](1, 400), 0, 500, 1000, protocol.MaxAmount, protocol.MaxAmount+1),
		Nonce:  drawNonce(t, now),
		Expiry: mostly(t, "expiry", rapid.Just(Never), now.Minus(1), now, now+1),
	}
}

// drawSpend draws a payment, a burn or, if version5, a refund. It may be forced.
func (w *World) drawSpend(t *rapid.T, now protocol.Height, version5, forced bool) *protocol.Tx {
	r := drawTerms(t, now, protocol.KindPay, protocol.KindBurn)
	if version5 && r.Kind == protocol.KindPay && mostly(t, "refund", rapid.Just(false), true) {
		sale := drawNonce(t, now).Order()
		r = must(protocol.NewRefund(r.To, min(r.Amount, math.MaxUint32), sale, r.Nonce, min(r.Expiry, math.MaxUint32)))
	}
	r.Forced = forced
	return Sign(w.Genesis.Chain, rapid.SampledFrom(Riders).Draw(t, "from"), r)
}

func drawNonce(t *rapid.T, now protocol.Height) protocol.Nonce {
	if rapid.Bool().Draw(t, "plain") {
		return mostly(t, "nonce", between[protocol.Nonce](0, 30), protocol.MaxNonce, protocol.MaxNonce+1, math.MaxUint64)
	}
	height := mostly(t, "order's height", rapid.SampledFrom([]protocol.Height{0, 100}), now, now+protocol.OrderLead, now+protocol.OrderLead+1)
	return protocol.NewOrder(height, rapid.Uint32Range(0, 20).Draw(t, "number")).Try(mostly(t, "try", rapid.IntRange(0, 2), protocol.Tries-1))
}

// drawHolder draws one of those who may ever hold a mandate: mostly the one with that key.
func drawHolder(t *rapid.T, label string, key protocol.Key) protocol.Signer {
	holders := []protocol.Signer{Operator, Successor, Owner}
	right := slices.IndexFunc(holders, func(holder protocol.Signer) bool { return holder.Key() == key })
	return holders[mostly(t, label, rapid.Just(right), 0, 1, 2)]
}

func (w *World) drawAppointment(t *rapid.T) *protocol.Tx {
	last := w.Chain.Tip().Mandate()
	epoch := mostly(t, "epoch", rapid.Just(last.Epoch+1), last.Epoch, last.Epoch+2)
	sequencer := mostly(t, "sequencer", rapid.SampledFrom([]protocol.Key{Operator.Key(), Successor.Key()}), Weak, w.Genesis.Params.Fees.Account)
	owner := mostly(t, "owner", rapid.Just(Owner.Key()), Successor.Key(), Weak)
	sign := protocol.NewAppointment
	if rapid.Bool().Draw(t, "upgrade") {
		sign = protocol.NewUpgrade
	}
	return sign(w.Genesis.Chain, drawHolder(t, "appointer", last.Owner), epoch, sequencer, owner)
}

// DrawOp draws a payment or burn, which is now and then forged.
func (w *World) DrawOp(t *rapid.T, now protocol.Height) protocol.Op {
	op := w.Op(DrawRequest(t, w.Genesis.Chain, now, protocol.KindPay, protocol.KindBurn).Request)
	op.Amount ^= mostly(t, "forgery", rapid.Just[protocol.Amount](0), 1)
	return op
}

// drawOpOfAnyVersion mostly draws the operations of version 5 only once the batch clock has reached that.
func (w *World) drawOpOfAnyVersion(t *rapid.T, clock protocol.Height) protocol.Op {
	if clock < w.Chain.Tip().Mandate().Version5From && rapid.IntRange(0, 31).Draw(t, "is early") < 31 {
		return w.DrawOp(t, clock)
	}
	r := w.drawSpend(t, clock, true, false).Request
	op := w.Op(r)
	isOrdinaryPay := r.Kind == protocol.KindPay && !r.Refund
	switch mode := rapid.SampledFrom([]protocol.Mode{protocol.Plain, protocol.Covered, protocol.Void, protocol.Draw}).Draw(t, "mode"); {
	case mode == protocol.Void:
		op.Void(rapid.SampledFrom([]protocol.Code{protocol.InsufficientFunds, protocol.UnknownPayee, protocol.BelowFee}).Draw(t, "reason"), r.To)
	case mode == protocol.Draw && isOrdinaryPay:
		r.From = mostly(t, "drawn from", rapid.Just(protocol.FloatKey), r.From)
		r.Signature = protocol.Signature{}
		op = w.Op(r)
		op.Mode = mode
	case isOrdinaryPay:
		op.Mode = mode
	}
	op.Nonce ^= mostly(t, "forgery", rapid.Just[protocol.Nonce](0), 1)
	return op
}

// DrawTx draws a transaction of any kind, which the next block will often take.
func (w *World) DrawTx(t *rapid.T) *protocol.Tx {
	chain := w.Genesis.Chain
	next := w.Height() + 1
	burns := w.Tip().Commitment.Burns
	switch kind := rapid.SampledFrom([]string{"batch", "claim", "fallback", "forced", "exit", "base", "appointment"}).Draw(t, "kind"); {
	case kind == "batch":
		return w.drawBatch(t)
	case kind == "appointment":
		return w.drawAppointment(t)
	case kind == "claim" && burns > 0:
		size := mostly(t, "log", rapid.Just(max(1, w.final(next).Commitment.Burns)), 1, burns, max(1, w.final(next.Minus(3)).Commitment.Burns))
		return w.Claim(between(0, size-1).Draw(t, "burn"), size, rapid.Uint64Range(0, 2).Draw(t, "tag"))
	case kind == "fallback":
		overdue := w.Genesis.Params.Overdue(next)
		return protocol.NewFallback(chain, between(overdue.Minus(2), overdue+1).Draw(t, "clock"))
	case kind == "exit":
		return Exit(chain, rapid.SampledFrom(Riders).Draw(t, "from"), mostly(t, "signed at", between(next.Minus(3), next), 0, next+1))
	case kind == "forced":
		version5 := w.Chain.Tip().Mandate().TakesForcedKinds()
		return w.drawSpend(t, next, true, mostly(t, "forced kind", rapid.Just(version5), !version5))
	default:
		return DrawRequest(t, chain, next, protocol.KindDeposit, protocol.KindTransfer)
	}
}

func (w *World) drawBatch(t *rapid.T) *protocol.Tx {
	inbox := w.Tip().Block.Inbox
	next := w.Height() + 1
	eligible := w.Genesis.Params.Eligible(next)
	overdue := w.Genesis.Params.Overdue(next)
	clock := inbox.BatchClock
	var ops []protocol.Op
	for _, advances := range rapid.SliceOfN(rapid.Bool(), 0, 6).Draw(t, "advances") {
		if advances {
			ops = append(ops, protocol.Advance(mostly(t, "clock", between(min(overdue, clock), eligible), 0, overdue.Minus(1), eligible+1)))
			clock = max(clock, ops[len(ops)-1].Clock)
		} else {
			ops = append(ops, w.drawOpOfAnyVersion(t, clock))
		}
	}
	parent := mostly(t, "parent", rapid.Just(inbox.Batch), protocol.BatchRef{}, protocol.BatchRef{Number: inbox.Batch.Number + 1})
	signer := drawHolder(t, "poster", w.Chain.Tip().Mandate().Sequencer)
	return w.BatchBy(signer, parent, w.Mark(mostly(t, "queue", rapid.Just(clock), clock.Minus(1), clock+1)), ops...)
}
