package audit

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// This file checks P11: an admit is confirmed only if it is the attempt that executed its
// payment. The chain does not say which attempt that was. But every row is an attempt of its
// own, so the check looks for a sign that some other row had executed the payment already.

// admitted checks a row that was confirmed, if that opened a gate.
func (c *answerCheck) admitted(row int) {
	h := c.history
	if !h.Rows[row].Kind.Admits() {
		return
	}
	original := h.Original(row)
	mayBeLost := c.DisksLostUs > 0 && !c.buriedBefore(original, uint32(protocol.MaxReorgDepth), c.DisksFirstLostUs)
	if c.postedBefore(original, h.Rows[row].AtUs) && !mayBeLost {
		c.violations.add(OnePassage, "row %d opened a gate with the payment of row %d, which was already in a block", row, original)
		return
	}
	if len(h.repeats[original]) == 0 {
		return
	}
	for _, other := range slices.Concat([]int{original}, h.repeats[original]) {
		if h.Answers[other].Reply != Confirmed || !c.answeredBefore(other, row) || mayBeLost && c.lostBetween(other, row) {
			continue
		}
		if h.Rows[other].Kind.Admits() {
			c.violations.add(OnePassage, "rows %d and %d both opened a gate with one payment", other, row)
			return
		}
		// A resend that overlaps the admit may only be repeating the admit's own confirmation.
		if h.Answers[other].AtUs < h.Rows[row].AtUs {
			c.violations.add(OnePassage, "row %d opened a gate with a payment that row %d had already collected", row, other)
			return
		}
	}
}

// answeredBefore orders rows by the time of their answers, and then by number.
func (c *answerCheck) answeredBefore(one, other int) bool {
	answers := c.history.Answers
	if answers[one].AtUs == answers[other].AtUs {
		return one < other
	}
	return answers[one].AtUs < answers[other].AtUs
}

// postedBefore reports whether the batch that executed a row had been seen before some time.
func (c *answerCheck) postedBefore(row int, atUs int64) bool { return c.buriedBefore(row, 0, atUs) }

// buriedBefore is postedBefore, for a batch with so many blocks on top.
func (c *answerCheck) buriedBefore(row int, depth uint32, atUs int64) bool {
	outcome := &c.history.Outcomes[row]
	if c.Clock == nil || outcome.Effect != Applied || int(outcome.BatchHeight+depth) >= len(c.fork) {
		return false
	}
	block := &c.seen[c.fork[outcome.BatchHeight+depth].seen]
	return c.Clock(block.SeenUs).Microseconds() < atUs
}

// lostBetween reports whether one row's confirmation may have gone with the disks before a later one was given.
func (c *answerCheck) lostBetween(first, second int) bool {
	h := c.history
	// A gateway that held an answer back may deliver the two in either order.
	lost := c.lostWithDisks(first, h.Answers[first].AtUs) || c.lostWithDisks(second, h.Answers[second].AtUs)
	return lost && h.Answers[second].AtUs > c.DisksFirstLostUs
}

// canFailAgain reports whether a payment that was executed could fail when it is run again in another order.
func (c *answerCheck) canFailAgain(row int) bool {
	return c.couldBe(row, protocol.InsufficientFunds) || c.couldBe(row, protocol.UnknownAccount) || c.couldBe(row, protocol.UnknownPayee)
}

// refusedAsUsed reports whether a row is an admit that was told already_used or spent.
func (c *answerCheck) refusedAsUsed(row int) bool {
	h := c.history
	if !h.Rows[row].Kind.Admits() || h.Answers[row].Reply != Refused {
		return false
	}
	code := h.Code(h.Answers[row].Reason)
	return code == protocol.AlreadyUsed || code == protocol.Spent
}

// allRefusedAsUsed reports whether that is so of a row and of all that repeat it.
func (c *answerCheck) allRefusedAsUsed(original int) bool {
	toldOtherwise := func(row int) bool { return !c.refusedAsUsed(row) }
	return !toldOtherwise(original) && !slices.ContainsFunc(c.history.repeats[original], toldOtherwise)
}

// used checks that already_used or spent can be true, for either leaves a rider at a shut gate.
func (c *answerCheck) used(row int, code protocol.Code) {
	h := c.history
	original := h.Original(row)
	applied := h.Outcomes[original].Effect == Applied
	switch {
	case code == protocol.Spent && c.couldBe(original, protocol.NonceUsed):
		// The window of nonces slid past it.
	case c.reordered() && !c.allRefusedAsUsed(original) && c.canFailAgain(original):
		// Another row may have executed it unheard, and been declined when it tried again.
	case !applied && !c.reordered() && !c.OperatorGone:
		c.violations.add(OnePassage, "row %d was refused with %s, and its payment never took effect", row, code)
	case c.repeated[original].executors == 0 && !c.mayHaveExecuted(original):
		c.violations.add(OnePassage, "row %d was refused with %s, and no row can have used its payment", row, code)
	}
}

// mayHaveExecuted reports whether a row's answer leaves room for it to have executed its request.
// A refusal does so only for an admit whose confirmation went astray, and whose attempt
// the sequencer no longer knew when the gate tried again.
func (c *answerCheck) mayHaveExecuted(row int) bool {
	h := c.history
	answer := &h.Answers[row]
	if !c.refusedAsUsed(row) {
		return answer.Reply == Confirmed || answer.Reply == Unknown
	}
	if c.DisksLostUs > 0 && answer.AtUs > c.DisksFirstLostUs {
		return true // it has read its batches back from the chain, where there are no attempts
	}
	original := h.Original(row)
	outcome := &h.Outcomes[original]
	if outcome.Effect != Applied || c.postedBefore(original, h.Rows[row].AtUs) {
		return false
	}
	if h.Code(answer.Reason) != protocol.Spent {
		return false
	}
	final := protocol.Height(outcome.BatchHeight) + protocol.FinalityDepth
	return !c.minedAfter(final, answer.AtUs) && !c.missingAfter(final, answer.AtUs)
}
