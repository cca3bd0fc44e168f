package office

import (
	"cmp"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file says what becomes of a fare. It has no clock and no I/O.

const (
	// untilFinal is about how long a payment takes from its confirmation.
	untilFinal = protocol.FinalityDepth + 6
	// seldom is how often a fare is looked up while no news of it is expected.
	seldom protocol.Height = 1_800
	// The office collects a fare so long before it expires, if its gate has not, and forces it if that fails too.
	collectBefore protocol.Height = 1_500
	forceBefore   protocol.Height = 900
	// silenceBlocks is how long after a ticket's expiry a refund waits for a gate that is silent.
	silenceBlocks protocol.Height = 43_200
)

// tapRef is where a record is in the log.
type tapRef struct {
	arrival arrival
	record  uint32
}

func (r tapRef) isAfter(other tapRef) bool {
	return cmp.Or(cmp.Compare(r.arrival, other.arrival), cmp.Compare(r.record, other.record)) > 0
}

// fareKey names a fare in the books. Fares that expire at about the same time are side by side, so that
// entering a tap costs the same however many the books hold (journal/decisions/171).
type fareKey struct {
	period uint64
	id     protocol.Hash
}

// periodBlocks is how many expiries share a period.
const periodBlocks = 8

func keyOf(id protocol.Hash, expiry protocol.Height) fareKey {
	return fareKey{uint64(expiry / periodBlocks), id}
}

// firstTap is a height before which no fare of its period can have been tapped.
func (k fareKey) firstTap() protocol.Height {
	return (&protocol.Request{Expiry: protocol.Height(k.period * periodBlocks)}).FirstTap()
}

// fare is all that the office knows of one payment. It is written again at each turn of its life,
// so it leaves the payment itself in the log, where the few fares that need an errand find it.
type fare struct {
	shown   tapRef // the first record of the payment; zero if there is none
	amount  protocol.Amount
	expiry  protocol.Height
	account account // its payer's, if it has opened a gate at risk
	// unplaced is set while the office does not know that it ever named this payee and amount.
	unplaced bool

	openings uint32
	atRisk   uint32 // of those
	unpassed uint32 // of those too: their gates have noted no passage
	first    tapRef // opening with a passage, or else the first of all. It is the ride that it pays for
	shut     tapRef // the first tap that ended with no opening, after it was sent
	doubts   uint32 // admits that were sent, and not declined
	passed   bool   // a barrier has been told to open. Until then, a gate may only have decided to, and lost its power
	inferred bool   // its first opening is known only by the passage, since a disk has damaged the record
	noRide   bool   // it has failed with no passage, so nobody owes it. It is stored, since the totals and the list of debts go by it

	confirmed bool          // the operator has said that it is paid
	refusal   protocol.Code // why it seems that it never will be
	judged    bool          // since that refusal, a follower has shown no payment
	paid      bool          // a final receipt says so, and nothing else counts
	dead      bool          // the final clock has passed its expiry, so paid is as it will stay
	repays    bool          // it has been taken as the repayment of another fare, and pays for no ride

	// block is that of its batch, which names the payee's order for its refund. It is kept only if no passage was known by then.
	block protocol.Height

	billed protocol.Height // when her wallet last asked about the debt
	// repayFrom is a height below which the orders that would repay it are closed for good, and have not.
	repayFrom protocol.Height
	// searched is a final block up to which there are no amends. It outlives the followers' history.
	searched protocol.Height
	// untraced is set while her order for the repayment is closed, and no follower keeps the blocks that would say why.
	untraced bool
	// untold is set while it has expired with its order closed, and no follower keeps the blocks that would say whether it paid.
	untold bool
	sought bool // the base chain's blocks have all been read for it, in vain
	// outlived is set if a refund was due, and a gate may have deleted a passage that only lost books had.
	outlived bool
	// amends is how far her repayment, or else the agency's refund, has come.
	amends kestrelv1.Stage
	refund protocol.Request // the last that was signed; its Kind is 0 if none was
	// refunded is set once a refund is final. It stays, even if a late journal shows that she got through.
	refunded bool

	due protocol.Height // when to look it up; 0 for never
}

func (f *fare) isKnown() bool { return f.shown != tapRef{} }

func (f *fare) firstTap() protocol.Height { return (&protocol.Request{Expiry: f.expiry}).FirstTap() }

func (f *fare) paysForRide() bool { return f.paid && !f.repays }

func (f *fare) hasFailed() bool { return f.repays || !f.paid && f.judged }

func (f *fare) isUnsettled() bool { return f.openings > 0 && !f.paid && f.refusal == "" }

func (f *fare) isUnpaid() bool { return f.openings > 0 && f.hasFailed() && !f.noRide }

func (f *fare) isDebt() bool { return f.isUnpaid() && !f.isRepaid() && !f.untraced }

// isInDoubt reports whether a ride's fare has been refused, and will be a debt unless a follower shows it paid after all.
// One that no follower can show is never billed, so it must not bar her for ever.
func (f *fare) isInDoubt() bool {
	return f.openings > 0 && f.passed && f.refusal != "" && !f.judged && !f.paid && !f.untold
}

func (f *fare) isRepaid() bool { return f.amends == kestrelv1.Stage_STAGE_FINAL }

func (f *fare) isKeptOut() bool {
	if f.openings == 0 {
		return f.paysForRide() && f.doubts > 0
	}
	return f.paysForRide() && f.dead && !f.passed
}

// repayOrder is the only order that she is asked to repay a debt with. Any that she was given before, even by books
// that have since been lost, is either this one or can never be charged (journal/decisions/217).
func (f *fare) repayOrder(id protocol.Hash, nonce protocol.Nonce) protocol.Order {
	from := max(f.repayFrom, f.firstTap())
	if nonce.IsTry() {
		from = max(from, nonce.Order().Height())
	}
	return protocol.NewOrder(from, amends.Number(id))
}

// furtherRides is how many passages it has given beyond the one that it pays for.
func (f *fare) furtherRides() uint32 { return max(1, f.openings-f.unpassed) - 1 }

// exposure is how many rides count against her limit. Those of a ticket that was shown twice do until it expires.
func (f *fare) exposure() int32 {
	switch {
	case f.due == 0 || f.dead || f.untold || f.atRisk == 0:
		return 0
	case f.paid || f.hasFailed():
		return int32(min(f.atRisk, f.furtherRides()))
	}
	return int32(f.atRisk)
}

func (f *fare) isDue(height protocol.Height) bool { return f.due != 0 && f.due <= height }

func (f *fare) lookBy(height protocol.Height) {
	if !f.unplaced && (f.due == 0 || height < f.due) {
		f.due = max(1, height)
	}
}

// countPassages comes before enter. For a passage it is given the opening, if that has had none.
func (f *fare) countPassages(event gate.Event, opening tapRef) {
	if isOpening(event) {
		f.unpassed++
	} else if opening != (tapRef{}) {
		f.unpassed--
		if !f.passed {
			f.first = opening
		}
	}
}

// enter takes in a gate's record.
func (f *fare) enter(r *gate.Record, at tapRef, payer account, height protocol.Height) {
	switch r.Event {
	case gate.Sent:
		f.meet(r, at)
		f.doubts++
		f.lookBy(height + untilFinal)
	case gate.Opened:
		f.open(r, at)
		f.hear("", height)
	case gate.OpenedAtRisk:
		f.open(r, at)
		f.atRisk++
		f.account = payer
		f.lookBy(min(height+seldom, f.expiry.Minus(collectBefore)))
	case gate.Passed:
		f.passed = true
		if f.noRide {
			f.noRide = false
			f.lookBy(height)
		}
	case gate.Settled:
		if f.openings > 0 {
			f.hear(r.Code, height)
		}
	case gate.Held:
		if f.openings > 0 {
			f.lookBy(height + untilFinal)
		}
	case gate.Shut:
		f.noteShut(at)
	case gate.Declined:
		f.noteShut(at)
		f.doubts -= min(1, f.doubts)
		if f.doubts == 0 && f.openings == 0 && !f.paid {
			*f = fare{passed: f.passed}
		}
	}
	if f.passed && f.openings == 0 && f.isKnown() {
		f.openings = 1
		f.first = f.shown
		f.inferred = true
	}
}

func (f *fare) notePaid(block protocol.Height) {
	f.paid = true
	if !f.passed {
		f.block = block
	}
}

func (f *fare) noteShut(at tapRef) {
	if f.isCutOff() && at.isAfter(f.shown) {
		f.shut = at
	}
}

// isCutOff reports whether it was sent, and no gate has said how that tap ended.
func (f *fare) isCutOff() bool { return f.isKnown() && f.openings == 0 && f.shut == tapRef{} }

// listedAt returns the record that has its outcome, in the list of taps.
func (f *fare) listedAt() tapRef { return cmp.Or(f.first, f.shut, f.shown) }

func (f *fare) meet(r *gate.Record, at tapRef) {
	if !f.isKnown() {
		f.shown = at
		f.amount = r.Payment.Amount
		f.expiry = r.Payment.Expiry
	}
}

func (f *fare) open(r *gate.Record, at tapRef) {
	f.meet(r, at)
	if f.openings == 0 {
		f.first = at
	}
	f.openings++
}

// hear takes in the operator's verdict on an admit or a collect.
func (f *fare) hear(verdict protocol.Code, height protocol.Height) {
	if verdict == "" || verdict == protocol.AlreadyUsed {
		f.confirmed = true
	} else {
		f.noteRefusal(verdict)
	}
	f.lookBy(height + untilFinal)
}

// noteRefusal passes over the refusals after which the queue may still pay it. Only the final clock says that it has expired.
func (f *fare) noteRefusal(code protocol.Code) {
	if code != protocol.TooOld && code != protocol.UnknownPayee && code != protocol.Expired {
		f.refusal = code
	}
}

// errand is what the office should do about a fare.
type errand int

const (
	nothing errand = iota
	collect
	collectOrForce
	findRepayment
	giveRefund
	askBase
)

// moment is the chain, and the gates, as of some receipts.
type moment struct {
	height  protocol.Height
	clock   protocol.Height // the rollup's, in the final block
	sealed  protocol.Height // the expiry up to which the books have every passage of every enrolled gate
	started protocol.Height // when the office did
	watched protocol.Height // since when these books have followed the chain with no long break

	hasHeardGates bool // since it started, but for those that are silent
}

// hasWaitedOut reports whether a gate that has been silent since a height is given up.
// Only time that these books have seen counts, since it may have called others that are lost.
func (now moment) hasWaitedOut(since protocol.Height) bool {
	return now.height.Minus(max(since, now.watched)) > silenceBlocks
}

// review takes in the fare's receipt, and sets when it is next due, which is after now or never.
func (f *fare) review(receipt *kestrelv1.Receipt, now moment) errand {
	f.untold = false
	switch stage := receipt.GetStage(); {
	case f.paid:
	case stage == kestrelv1.Stage_STAGE_OBSERVED, stage == kestrelv1.Stage_STAGE_POSTED:
		f.due = now.height + max(8, protocol.FinalityDepth.Minus(protocol.Height(receipt.GetDepth())))
		return nothing
	case stage == kestrelv1.Stage_STAGE_FINAL && receipt.GetFailure() == "":
		f.notePaid(protocol.Height(receipt.GetBatchHeight()))
	case stage == kestrelv1.Stage_STAGE_FINAL:
		f.noteRefusal(protocol.Code(receipt.GetFailure()))
	}
	f.dead = f.dead || now.clock > f.expiry
	if f.dead && !f.paid && f.refusal == "" {
		f.refusal = protocol.Expired
	}
	f.judged = f.refusal != ""
	f.noRide = f.openings > 0 && f.hasFailed() && !f.passed && f.amends == kestrelv1.Stage_STAGE_UNSPECIFIED

	f.due = 0
	if !f.dead && (!f.paid || f.openings > 1 || f.openings == 1 && !f.passed) {
		f.due = now.height + seldom
	}
	switch {
	case f.isUnpaid() && !f.isRepaid():
		if age := now.height.Minus(f.billed); f.billed != 0 && age < 2*protocol.ExitLifetime {
			f.lookBy(now.height + max(8, age/4))
		}
		f.lookBy(now.height + protocol.DefaultLifetime/2) // well before followers may prune what it has not searched
		return findRepayment
	case !f.refunded && (f.isKeptOut() || f.refund.Kind != 0):
		return f.reviewRefund(now)
	case f.isUnsettled():
		return f.reviewUnsettled(now)
	case !f.paid && !f.dead && f.openings == 0 && f.expiry <= now.height+protocol.ExitLifetime: // she may yet be charged, most likely soon
		f.lookBy(now.height + max(untilFinal, now.height.Minus(f.expiry.Minus(protocol.ExitLifetime))))
	}
	return nothing
}

// reviewUntold is review for a fare of which no follower keeps all the blocks.
func (f *fare) reviewUntold(now moment) errand {
	if f.paid || f.dead || f.judged {
		return f.review(nil, now)
	}
	f.due = now.height + seldom // another follower may answer then
	switch {
	case now.clock > f.expiry:
		return askBase
	case f.isUnsettled():
		return f.reviewUnsettled(now)
	}
	return nothing
}

func (f *fare) reviewUnsettled(now moment) errand {
	if now.height > f.expiry { // a batch or the queue may have it, until the final clock has passed that too
		f.lookBy(now.height + max(8, f.expiry.Minus(now.clock)+1))
		return nothing
	}
	left := f.expiry - now.height
	if left > collectBefore && !f.confirmed { // its gate will settle it
		f.lookBy(f.expiry - collectBefore)
		return nothing
	}
	f.lookBy(now.height + untilFinal)
	if left <= forceBefore {
		return collectOrForce
	}
	return collect
}

// reviewRefund waits until the ticket can open no gate, and until every gate has said whether it did. Once the
// fare is dead, any refund that its payee has signed is final too, or else never runs (see [amends.Sale]).
func (f *fare) reviewRefund(now moment) errand {
	f.due = 0
	f.lookBy(max(now.height, min(f.expiry, now.height+protocol.ExitLifetime)) + untilFinal)
	waitedOut := now.hasWaitedOut(f.expiry) && now.height > now.started+seldom
	if f.dead && now.hasHeardGates && (now.sealed >= f.expiry || waitedOut) || f.refund.Kind != 0 {
		return giveRefund
	}
	return nothing
}

// mayHaveLostARefund reports whether an earlier run of the office may have signed a refund that can still run.
// Books cannot tell that they are from a backup, so every start counts.
func (f *fare) mayHaveLostARefund(now moment) bool {
	return now.started > f.expiry && now.clock <= now.started+refundLife
}
