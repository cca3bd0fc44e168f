package audit

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Circumstances is what the load generator knows that the chain does not show.
type Circumstances struct {
	// Dropped holds the rows that the sequencer owned up to having dropped.
	Dropped map[int]bool
	// DisksLostUs is the last time when most sequencer disks were lost, if they ever were.
	DisksLostUs int64
	// DisksFirstLostUs is the first such time.
	DisksFirstLostUs int64
	// HeldBackUntilUs is when a gateway that was paused or cut off at that time had
	// delivered the answers that it was holding.
	HeldBackUntilUs int64
	// OperatorGone says that faults left no sequencer to post batches or to ask.
	OperatorGone bool
	// Clock gives the time on the clock for a Unix time, if the base nodes read the same wall clock.
	Clock func(unixUs int64) time.Duration
	// HeightProbes show when blocks did not yet exist, with no clock but the one that timed the answers.
	HeightProbes []HeightProbe
}

// HeightProbe is a question to the base chain, and the height that it answered. A base node's
// answer covers every block made before it was asked, and the height never falls. So
// the chain was no higher at any time up to AskedUs. Each is asked after the last was answered.
type HeightProbe struct {
	AskedUs int64
	Height  protocol.Height
}

// Unkept counts the confirmed requests that did not become final, by cause.
type Unkept struct {
	Dropped      int `json:"dropped"`       // a fallback went ahead of it, and it failed
	DisksLost    int `json:"disks_lost"`    // most sequencer disks went before its batch was safe
	OperatorGone int `json:"operator_gone"` // it is on the disks of an operator that never came back
	Vanished     int `json:"vanished"`      // P7 has no exception for it
}

// CheckAnswers holds what clients were told against what happened. Call it once
// every answer is in and the chain is at rest.
func (a *Auditor) CheckAnswers(c Circumstances) Unkept {
	a.mu.Lock()
	defer a.mu.Unlock()
	h := a.history
	check := answerCheck{Auditor: a, Circumstances: c, solvent: map[solvency]bool{}, exiting: map[uint32]bool{}}
	for _, r := range h.Rows {
		if r.Kind == workload.Exit {
			check.exiting[r.From] = true
		}
	}
	check.summarizeRepeats()
	for row, r := range h.Rows {
		switch reply := h.Answers[row].Reply; {
		case reply == Unsent:
		case r.Kind == workload.Claim:
			check.claim(row)
		case !r.Kind.AtGate():
			check.queued(row)
		case reply == Confirmed:
			check.confirmed(row)
			check.admitted(row)
		case reply == Refused:
			check.refused(row)
		}
		if r.Kind.AtGate() && h.Answers[row].Reply != Unsent {
			check.verdict(row)
		}
	}
	return check.unkept()
}

type answerCheck struct {
	*Auditor
	Circumstances
	repeated map[int]repeatSummary // for each row that has resends or readmits
	exiting  map[uint32]bool       // accounts with an exit row
	solvent  map[solvency]bool     // remembers what alwaysSolvent found
}

// repeatSummary is what the rows that repeat one row were told.
type repeatSummary struct {
	confirmed     bool
	confirmedAtUs int64 // the first time
	executors     int   // how many of them may have executed the request
}

func (c *answerCheck) summarizeRepeats() {
	h := c.history
	c.repeated = make(map[int]repeatSummary, len(h.repeats))
	for original, repeats := range h.repeats {
		var summary repeatSummary
		for _, row := range repeats {
			answer := &h.Answers[row]
			if answer.Reply == Confirmed && (!summary.confirmed || answer.AtUs < summary.confirmedAtUs) {
				summary.confirmed = true
				summary.confirmedAtUs = answer.AtUs
			}
			if c.mayHaveExecuted(row) {
				summary.executors++
			}
		}
		c.repeated[original] = summary
	}
}

// solvency is a question about one account, on one layer.
type solvency struct {
	slot uint32
	base bool
}

// reordered reports whether the sequencer may have changed the order that it confirmed.
func (c *answerCheck) reordered() bool { return c.overtaken || c.DisksLostUs > 0 }

func (c *answerCheck) confirmed(row int) {
	h := c.history
	answer := &h.Answers[row]
	outcome := &h.Outcomes[h.Original(row)]
	if outcome.Effect != Applied {
		return
	}
	if answer.Position != outcome.Position {
		if !c.reordered() {
			c.violations.add(Confirmations, "row %d was confirmed at position %d, and is final at %d", row, answer.Position, outcome.Position)
		}
		return
	}
	// A confirmation also vouches for every deposit before it (P2).
	before := sort.Search(len(c.credits), func(i int) bool { return c.credits[i].position > answer.Position })
	if before == 0 || c.reordered() {
		return
	}
	deposited := c.credits[before-1].height
	if deep := deposited + protocol.FinalityDepth; c.minedAfter(deep, answer.AtUs) || c.missingAfter(deep, answer.AtUs) {
		c.violations.add(Deposits, "row %d was confirmed on top of a deposit in block %d, before that was %d deep", row, deposited, protocol.FinalityDepth)
	}
}

// minedAfter reports whether the chain first reached a height after some time, by its
// producer's clock. The blocks that a reorg makes, all at one instant, do not tell.
func (c *answerCheck) minedAfter(height protocol.Height, atUs int64) bool {
	if c.Clock == nil || int(height) >= len(c.fork) {
		return false
	}
	block := &c.seen[c.fork[height].seen]
	parent := &c.seen[c.fork[height-1].seen]
	return block.Fork == parent.Fork && block.TimeMs > parent.TimeMs && atUs < c.Clock(int64(block.TimeMs)*1000).Microseconds()
}

// missingAfter reports whether a height probe found the chain below a height after some time.
func (c *answerCheck) missingAfter(height protocol.Height, atUs int64) bool {
	next := sort.Search(len(c.HeightProbes), func(i int) bool { return c.HeightProbes[i].AskedUs > atUs })
	return next < len(c.HeightProbes) && c.HeightProbes[next].Height < height
}

// refused checks that a tap which was turned away had no effect, and that the reason can be true.
func (c *answerCheck) refused(row int) {
	h := c.history
	original := h.Original(row)
	code := h.Code(h.Answers[row].Reason)
	applied := h.Outcomes[original].Effect == Applied
	if c.refusedAsUsed(row) {
		c.used(row, code)
		return
	}
	if row == original && applied && c.repeated[row].executors == 0 {
		c.violations.add(Faults, "row %d was refused with %s, and took effect", row, code)
	}
	if code.Class() != protocol.Refused {
		return
	}
	if at, confirmed := c.firstConfirmed(original); confirmed && applied && at < h.Rows[row].AtUs && !c.reordered() {
		c.violations.add(Confirmations, "row %d resends the confirmed row %d, and was refused with %s", row, original, code)
	} else if !c.couldBe(original, code) {
		c.violations.add(Faults, "row %d was refused with %s, which cannot be true of it", row, code)
	}
}

// firstConfirmed returns when a row, or any that repeats it, was first confirmed.
func (c *answerCheck) firstConfirmed(original int) (atUs int64, confirmed bool) {
	answer := &c.history.Answers[original]
	repeats := c.repeated[original]
	if answer.Reply == Confirmed && (!repeats.confirmed || answer.AtUs < repeats.confirmedAtUs) {
		return answer.AtUs, true
	}
	return repeats.confirmedAtUs, repeats.confirmed
}

// lostWithDisks reports whether a row's confirmation at some time may have come from disks that were then lost.
func (c *answerCheck) lostWithDisks(row int, atUs int64) bool {
	return atUs < c.DisksLostUs || c.history.Rows[row].AtUs < c.DisksLostUs && atUs < c.HeldBackUntilUs
}

// couldBe reports whether any order of the rows makes code the truth about a request.
func (c *answerCheck) couldBe(row int, code protocol.Code) bool {
	h := c.history
	r := &h.Rows[row]
	if r.Kind == workload.Exit { // after any other refusal it is sent again
		return code == protocol.UnknownAccount && uint64(r.From) >= h.Accounts
	}
	deposit := r.Kind == workload.Deposit
	switch code {
	case protocol.BadSignature:
		return r.Kind == workload.Forge
	case protocol.ZeroAmount:
		return r.Amount == 0 && !r.Kind.Burns()
	case protocol.UnknownAccount:
		return uint64(r.From) >= h.Accounts
	case protocol.UnknownPayee:
		return uint64(r.To) >= h.Accounts
	case protocol.InsufficientFunds:
		return !c.alwaysSolvent(solvency{slot: r.From, base: deposit})
	case protocol.Declined:
		return c.couldBe(row, protocol.UnknownPayee) || c.couldBe(row, protocol.InsufficientFunds)
	case protocol.NonceUsed: // the window can slide past a nonce only if many come after it
		mayBeClosed := len(h.sentBy(r.From, deposit))-int(h.counts[row]) > protocol.MaxGaps || h.DrawsLate(row) // or its account opened after it was drawn
		return mayBeClosed && h.Outcomes[row].Effect != Applied
	case protocol.Overflow: // the total of all deposits ever made
		return deposit
	case protocol.Expired:
		return c.tip().Height > h.Request(row).Expiry
	}
	return false
}

// alwaysSolvent reports whether an account's genesis balance covers all that it ever sends.
func (c *answerCheck) alwaysSolvent(of solvency) bool {
	solvent, known := c.solvent[of]
	if known {
		return solvent
	}
	if of.base {
		solvent = c.coversDeposits(of.slot)
	} else {
		solvent = c.coversRequests(of.slot)
	}
	c.solvent[of] = solvent
	return solvent
}

func (c *answerCheck) coversRequests(slot uint32) bool {
	h := c.history
	if uint64(slot) >= h.Accounts || c.exiting[slot] {
		return false
	}
	left := h.Balance
	return !slices.ContainsFunc(h.sentBy(slot, false), func(row uint32) bool {
		amount := h.Rows[row].Amount
		short := amount > left || amount == protocol.Everything && h.Rows[row].Kind.Burns()
		left -= amount
		return short
	})
}

// coversDeposits takes each deposit to an account beyond the genesis for the one that opens it.
func (c *answerCheck) coversDeposits(slot uint32) bool {
	h := c.history
	left := h.BaseBalance
	for _, row := range h.sentBy(slot, true) {
		costs := []protocol.Amount{h.Rows[row].Amount, h.Fee}
		if uint64(h.Rows[row].To) >= h.Accounts {
			costs = append(costs, h.OpeningFee)
		}
		for _, cost := range costs {
			if cost > left {
				return false
			}
			left -= cost
		}
	}
	return true
}

// queued checks a deposit, a forced request or an exit.
func (c *answerCheck) queued(row int) {
	h := c.history
	answer := &h.Answers[row]
	included := h.Outcomes[row].Effect != Absent
	promise := Forced
	switch h.Rows[row].Kind {
	case workload.Deposit:
		promise = Deposits
	case workload.Exit:
		promise = WayOut
	}
	switch code := h.Code(answer.Reason); {
	case answer.Reply == Refused && included:
		c.violations.add(Faults, "row %d was refused with %s, and is on the chain", row, code)
	case answer.Reply == Refused && !c.couldBe(row, code):
		c.violations.add(promise, "row %d was refused with %s, which cannot be true of it", row, code)
	case answer.Reply != Refused && !included && (promise != Deposits || !c.reorgs):
		c.violations.add(promise, "row %d, a %v, was not refused and was never processed", row, h.Rows[row].Kind)
	}
}

func (c *answerCheck) claim(row int) {
	h := c.history
	answer := &h.Answers[row]
	burn := &h.Outcomes[h.Original(row)]
	paid := c.chain.Paid(protocol.BurnIndex(burn.Burn))
	switch applied, code := h.Outcomes[row].Effect == Applied, h.Code(answer.Reason); {
	case burn.Effect == Applied && !paid:
		c.violations.add(Exits, "row %d claims a final burn, which was never paid", row)
	case answer.Reply == Accepted && !applied, answer.Reply == Refused && applied:
		c.violations.add(Exits, "the answer to the claim in row %d is not what the chain did with it", row)
	case answer.Reply == Refused && burn.Effect == Applied && code != protocol.AlreadyClaimed:
		c.violations.add(Exits, "row %d claims a final burn, and was refused with %s", row, code)
	}
}

// unkept finds the exception, if P7 has one, for each confirmation that was not kept.
func (c *answerCheck) unkept() (counts Unkept) {
	h := c.history
	executed := c.commitments[len(c.commitments)-1].Position
	for _, row := range h.Unkept() {
		at, _ := c.firstConfirmed(row)
		// Unless a fallback goes ahead, positions never change, so one that was handed out twice is a loss.
		overwritten := !c.reordered() && h.Answers[row].Reply == Confirmed && h.Answers[row].Position < executed
		switch {
		case h.Rows[row].Kind == workload.Forge:
			counts.Vanished++
			c.violations.add(Confirmations, "row %d is forged, and was confirmed", row)
		case c.Dropped[row] && c.overtaken:
			counts.Dropped++
		case c.lostWithDisks(row, at):
			counts.DisksLost++
		case c.OperatorGone && !overwritten:
			counts.OperatorGone++
		case c.Dropped[row]:
			counts.Vanished++
			c.violations.add(Confirmations, "row %d was confirmed and then dropped, though no batch was overtaken", row)
		default:
			counts.Vanished++
			c.violations.add(Confirmations, "row %d was confirmed, did not take effect, and is not reported as dropped", row)
		}
	}
	return counts
}

// CheckBalances compares the balances that nodes gave, by slot and for the fee account,
// with the model's. Call it once the chain is at rest. Either list may be nil.
func (a *Auditor) CheckBalances(rollup, base []protocol.Amount, fees protocol.Amount) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for slot, balance := range rollup {
		if want := a.model.wallets[slot].rollup; balance != want {
			a.violations.add(Replay, "a follower gives account %d a balance of %d, and the model %d", a.history.Account(uint32(slot)), balance, want)
		}
	}
	for slot, balance := range base {
		if want := a.model.wallets[slot].base; balance != want {
			a.violations.add(Solvency, "account %d has %d on the base chain, and %d in the model", a.history.Account(uint32(slot)), balance, want)
		}
	}
	if base == nil {
		return
	}
	if want := a.model.wallets[a.model.collector].base; fees != want {
		a.violations.add(Solvency, "the fee account has %d on the base chain, and %d in the model", fees, want)
	}
	a.checkBaseMoney(base, fees)
}

// checkBaseMoney adds up what the nodes gave, and so holds even if the model has the fees
// wrong in the same way as they do. Only outsiders' balances come from the model.
func (a *Auditor) checkBaseMoney(base []protocol.Amount, fees protocol.Amount) {
	genesis := a.history.Genesis
	began := genesis.Locked()
	for _, balance := range genesis.BaseBalances {
		began += balance
	}
	tip := a.tip()
	held := tip.Locked - tip.Claimed + fees
	for slot := range a.model.wallets {
		switch {
		case slot == int(a.model.collector):
		case slot < len(base):
			held += base[slot]
		default:
			held += a.model.wallets[slot].base
		}
	}
	if held != began {
		a.violations.add(Solvency, "base accounts and the bridge hold %d cents in all, and began with %d", held, began)
	}
}
