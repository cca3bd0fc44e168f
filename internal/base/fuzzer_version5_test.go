package base

import (
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This is the fuzzer's part about version 5.

// vary may make a request that is not yet signed a refund, or one for the float. It mostly gives it the kind of its door.
func (g *traffic) vary(r *protocol.Request, forQueue bool) {
	if g.IntN(12) == 0 || r.Kind == protocol.KindDeposit && g.IntN(3) == 0 {
		r.To = protocol.FloatKey
	}
	if r.Kind == protocol.KindPay && !forQueue && g.IntN(3) == 0 {
		r.Amount = g.model.tip().Rollup.Balance(r.From) + 1
	}
	if !r.Kind.OnRollup() {
		return
	}
	isRightDoor := g.IntN(10) > 0
	r.Forced = isRightDoor == (forQueue && g.model.tip().Mandate().TakesForcedKinds())
	if r.Kind == protocol.KindPay && g.IntN(6) == 0 && (r.Forced || g.hasReachedVersion5(0)) {
		r.Refund = true
		r.Sale = protocol.Order(g.Uint64())
		r.Amount = min(r.Amount, math.MaxUint32)
		r.Expiry = min(r.Expiry, math.MaxUint32)
	}
}

func (g *traffic) hasReachedVersion5(clock protocol.Height) bool {
	s := g.model.tip()
	return max(clock, s.block.Inbox.BatchClock) >= s.Mandate().Version5From
}

// giveMode seldom gives an operation a mode before the clock allows one.
func (g *traffic) giveMode(op *protocol.Op, to protocol.Key, clock protocol.Height) {
	if !g.hasReachedVersion5(clock) && g.IntN(40) > 0 {
		return
	}
	switch mode := oneOf(g.Rand, protocol.Plain, protocol.Covered, protocol.Covered, protocol.Void, protocol.Void, protocol.Draw); {
	case mode == protocol.Void:
		op.Void(oneOf(g.Rand, protocol.InsufficientFunds, protocol.UnknownPayee, protocol.BelowFee), to)
	case op.Kind != protocol.KindPay || op.Refund:
	case mode == protocol.Draw:
		op.Mode = mode
		op.From = oneOf(g.Rand, op.From, g.model.tip().indexOf(protocol.FloatKey))
		op.Signature = protocol.Signature{}
	default:
		op.Mode = mode
	}
}

// lacksVersion5 reports whether a history that is about that version must go on, since it has proved little about it yet.
func (f *fuzzer) lacksVersion5() bool {
	if !f.version5 {
		return false
	}
	outcomes := f.model.tip().Rollup.Outcomes
	isLate := func(s *modelState) bool {
		hasBatch := slices.ContainsFunc(s.block.Txs, func(tx *protocol.Tx) bool { return tx.Batch != nil })
		return hasBatch && s.block.Inbox.BatchClock < f.model.genesis.Params.Overdue(s.block.Height)
	}
	covered := slices.ContainsFunc(outcomes, func(o oracle.Outcome) bool { return o.Covered })
	voided := slices.ContainsFunc(outcomes, func(o oracle.Outcome) bool { return o.Voided })
	late := slices.ContainsFunc(f.model.fork, isLate)
	lacks := !covered || !voided || !late
	if lacks && f.model.tip().block.Height > 4*fuzzedBlocks {
		f.fail("a payment was covered: %t; one was voided: %t; a batch was late: %t", covered, voided, late)
	}
	return lacks
}

func (s *modelState) wasCovered(id protocol.Hash) bool {
	return s.hasRun(id, func(o oracle.Outcome) bool { return o.Covered })
}
