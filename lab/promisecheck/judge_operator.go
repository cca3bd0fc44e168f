//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeSilences checks the times in which the sequencer cannot know the state, and so must not speak of it.
// One that is only cut off may still refuse, since it posts a void, and confirm what it guarantees.
func (t *tapCourt) judgeSilences() {
	trusted := time.Duration(t.params.Deadline-2*protocol.FinalityDepth) * t.params.BlockTime
	for _, cut := range t.Cuts {
		// The time counts from when an entry is eligible, and on a new chain none is.
		untilEligible := time.Duration(protocol.FinalityDepth.Minus(t.tips.floor(cut.Start).Height)) * t.params.BlockTime
		t.judgeSilence(blindSaysSo, Span{Start: cut.Start + untilEligible + trusted, End: cut.End})
	}
	for _, span := range t.Unattended {
		fixed := t.tips.floor(span.Start).Height.Minus(protocol.MaxReorgDepth)
		if t.blocks[t.final.hashes[fixed]].Inbox.Batch.Number > 0 {
			t.judgeSilence(emptyReplicasWait, span)
		}
	}
}

func (t *tapCourt) judgeSilence(p promise, span Span) {
	ofState := []protocol.Code{"", protocol.InsufficientFunds, protocol.UnknownAccount, protocol.UnknownPayee}
	for i := range t.Taps {
		tap := &t.Taps[i]
		signed := &t.Requests[tap.Request]
		if signed.Made > span.Start && tap.End < span.End {
			needsNoChain := p == blindSaysSo && (tap.Code != "" || tap.Guaranteed)
			t.check(p, needsNoChain || !slices.Contains(ofState, tap.Code), "a new tap was judged", "within %v: %v", span, t.tell(signed.ID))
		}
	}
	for _, read := range t.Reads {
		if (read.Kind == "confirmed balance" || read.Kind == "balances") && read.Start > span.Start && read.End < span.End {
			t.check(p, false, "a balance was given", "within %v: %v %s said %q", span, read.Span, read.Node, read.Answer)
		}
	}
}

// judgeUpgrade counts again the confirmations that came while the cluster was upgraded.
func (t *tapCourt) judgeUpgrade() {
	for _, tap := range t.firsts {
		if tap.End < t.Upgraded {
			t.checkSurvives(upgradeLosesNothing, "a confirmation went with the upgrade", tap)
		}
	}
	if t.Upgraded > 0 {
		t.check(upgradeLosesNothing, t.final.mandate.Version5From != protocol.Never, "version 5 never came on", "the mandate is %+v", t.final.mandate)
		pause := longestGap(t.progress()["fares"], Span{Start: t.Recoveries[0].End, End: t.Recoveries[1].End}) // from health to health
		t.check(upgradeLosesNothing, pause <= upgradePause, "confirmations paused for too long", "%v", pause)
		t.remark(upgradeLosesNothing, "they paused for %.2f s", pause.Seconds())
	}
}

// upgradePause is the longest that an upgrade may leave every gate without a confirmation.
const upgradePause = 10 * time.Second

// checkSurvives checks a confirmation that came before some danger. A fallback may move a fare, but nothing makes one fail.
func (t *tapCourt) checkSurvives(p promise, way string, tap *Tap) {
	id := t.Requests[tap.Request].ID
	effect := t.final.payment(id)
	lost := effect == nil && t.Requests[tap.Request].Story == "fare" && !t.mayBeLost(tap)
	t.check(p, !lost && (t.kept(tap) || t.mayHaveMoved(tap, effect)), way, "%v", t.tell(id))
}

func (c *court) judgeThefts() {
	for _, theft := range c.Thefts {
		c.check(theft.Against, theft.Code != "", theft.What+" was taken", "%v %v", theft.Span, theft.ID)
	}
}

// judgeAppoint judges a run of kestrel appoint. No two overlap, so the newest appointment by its end is its own.
func (c *court) judgeAppoint(command *Command, text lazy) {
	at := func(height protocol.Height) protocol.Mandate {
		return c.final.mandates[min(height, c.final.header.Height)]
	}
	before := at(c.tips.floor(command.Start).Height.Minus(protocol.MaxReorgDepth))
	final := at(c.tips.ceiling(command.End).Height.Minus(protocol.FinalityDepth))
	if c.check(mandateIsTrue, command.Status == 0, "kestrel appoint failed", "%v", text) {
		c.check(mandateIsTrue, final.Epoch > before.Epoch, "kestrel appoint ended before it was final", "%v", text)
	}
}
