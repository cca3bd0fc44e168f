//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeWhateverTheOrder judges what does not depend on the order of execution, and so holds around a fallback too.
func (t *tapCourt) judgeWhateverTheOrder(signed *Signed, tap *Tap) {
	if !isVerdict(tap.Code) {
		return
	}
	story := t.tell(signed.ID)
	switch signed.Story {
	case "busy":
		t.check(busySenderIsServed, tap.Code == "", "it was told "+string(tap.Code), "%v", story)
	case "fare", "collect", "single call", "probe", "bill", "spender", "refund":
		t.check(declineIsTrue, tap.Code == "", "a good fare was told "+string(tap.Code), "%v", story)
	case "held", "hoarder":
		t.check(noLiveOrderIsForgotten, tap.Code == "", "it was told "+string(tap.Code), "%v", story)
	case "wrong door":
		t.check(oneDoor, tap.Code == protocol.WrongKind && len(t.final.byID[signed.ID]) == 0, "a gate took it", "%v", story)
	}
}

// judgeSecondGates counts again the admits that follow, across a loss of disks, a confirmed one that a fixed block held.
func (t *tapCourt) judgeSecondGates() {
	for id, taps := range t.tapsOf {
		first := slices.IndexFunc(taps, func(tap *Tap) bool { return tap.Admit && tap.Code == "" })
		if first < 0 || t.mayBeLost(taps[first]) {
			continue
		}
		for _, tap := range taps[first+1:] {
			if tap.Admit && tap.Attempt != taps[first].Attempt && t.disksLost(Span{Start: taps[first].Start, End: tap.End}) {
				t.check(knownLossOpensNothing, tap.Code != "", "a second gate opened", "%v", t.tell(id))
			}
		}
	}
}

func (t *tapCourt) judgeGatewayCalls() {
	t.judgeSecondGates()
	statusOf := map[protocol.Class]string{protocol.Refused: "400", protocol.Unknown: "500", protocol.TryAgain: "503"}
	for i := range t.Reads {
		switch read := &t.Reads[i]; read.Kind {
		case "bill":
			t.judgeBill(read)
		case "submit":
			if signed := t.signed[read.ID]; signed != nil && signed.Story == "wrong door" && isVerdict(read.refusal()) {
				t.check(oneDoor, read.refusal() == protocol.WrongKind, "the queue took a tap", "%v %s said %q of %v", read.Span, read.Node, read.Answer, read.ID)
			}
		case "malformed":
			code := protocol.Code(read.Answer)
			t.check(malformedIsRefused, t.final.effect(read.ID) == nil && (code == protocol.Malformed || !isVerdict(code)), "it was taken", "%v %s said %q of %v", read.Span, read.Node, read.Answer, read.ID)
		case "wire status":
			code, status, _ := strings.Cut(read.Answer, " ")
			t.check(codesHaveTheirStatus, status == statusOf[protocol.Code(code).Class()], read.Answer, "%v %s", read.Span, read.Node)
		}
	}
}

func (t *tapCourt) judgeBill(read *Read) {
	signed := t.signed[read.ID]
	story := lazy(func() string {
		return fmt.Sprintf("%v %s listed %s at %d: %v", read.Span, read.Node, read.Answer, read.Number, t.tell(read.ID))
	})
	ofBill := signed != nil && signed.Request.To == read.Key && uint64(signed.Request.Nonce&^lastTryMask) == read.Tag && signed.Request.Amount.String() == read.Answer
	if !t.check(watchedBillIsTrue, ofBill, "it lists another bill's payment", "%v", story) {
		return
	}
	asConfirmed := slices.ContainsFunc(t.tapsOf[read.ID], func(tap *Tap) bool { return tap.Code == "" && uint64(tap.Position) == read.Number })
	if !asConfirmed && t.steady(Span{Start: signed.Made, End: read.End}) {
		t.checkOnItsFork(watchedBillIsTrue, read.Span, isAtItsPosition(read), "it lists a payment that is not there", "%v", story)
	}
}
