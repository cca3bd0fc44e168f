package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func verdictOf(verdict kestrelv1.Verdict, failure protocol.Code) *kestrelv1.Verdicts {
	return &kestrelv1.Verdicts{
		Each: []kestrelv1.Verdict{verdict}, Positions: []uint64{finalAt}, Failures: map[uint32]string{0: string(failure)}, ForgottenBelow: finalAt + 1,
	}
}

// confirming answers a group of so many taps.
func confirming(group uint64, taps int) *kestrelv1.Verdicts {
	return &kestrelv1.Verdicts{Group: group, Each: slices.Repeat([]kestrelv1.Verdict{kestrelv1.Verdict_VERDICT_CONFIRMED}, taps), Positions: make([]uint64, taps)}
}

func hear(u *uplink, sent *tap, said *kestrelv1.Verdicts) answer {
	told := make(chan answer, 1)
	sent.deadline = time.Now().Add(time.Hour)
	sent.reply = func(a answer) { told <- a }
	u.answer(sent, 0, said)
	return <-told
}

// The uplink has no lookup here, so a verdict that went to one would panic.
func TestAGatewayRevisesNoVerdict(t *testing.T) {
	const refused, retry = kestrelv1.Verdict_VERDICT_REFUSED, kestrelv1.Verdict_VERDICT_RETRY
	for _, c := range []struct {
		verdict            kestrelv1.Verdict
		failure            protocol.Code
		afterCopy          protocol.Code // what the gate hears if an earlier leader was sent the tap
		putOff, guaranteed bool
	}{
		{verdict: kestrelv1.Verdict_VERDICT_CONFIRMED},
		{verdict: kestrelv1.Verdict_VERDICT_GUARANTEED, guaranteed: true},
		{verdict: refused, failure: protocol.InsufficientFunds, afterCopy: protocol.InsufficientFunds},
		{verdict: refused, failure: protocol.Expired, afterCopy: protocol.Expired},
		{verdict: retry, failure: protocol.Unavailable, afterCopy: protocol.OutcomeUnknown},
		{verdict: retry, failure: protocol.Busy, afterCopy: protocol.OutcomeUnknown, putOff: true},
		{verdict: retry, failure: protocol.QuotaExceeded, afterCopy: protocol.OutcomeUnknown, putOff: true},
		{verdict: retry, failure: protocol.OutcomeUnknown, afterCopy: protocol.OutcomeUnknown, putOff: true},
	} {
		for uncertain, want := range map[bool]protocol.Code{false: c.failure, true: c.afterCopy} {
			a := hear(new(uplink), &tap{uncertain: uncertain}, verdictOf(c.verdict, c.failure))
			if protocol.CodeOf(a.err) != want || protocol.IsPutOff(a.err) != c.putOff || a.guaranteed != c.guaranteed {
				t.Errorf("%v with %q, after an unanswered copy: %v, is passed on as %+v", c.verdict, c.failure, uncertain, a)
			}
		}
	}
}

func TestAClosedOrderIsConfirmedOnlyIfTheseBytesPaidItsPayee(t *testing.T) {
	const own = 99
	ran := func(failure protocol.Code, covered bool, attempt uint64) kestrelv1.FollowerServiceHandler {
		return fixedFollower{receipt: &kestrelv1.Receipt{
			Stage: kestrelv1.Stage_STAGE_FINAL, Position: new(uint64(finalAt)), Failure: string(failure), Covered: covered, EncryptedAttempt: attempt,
		}}
	}
	for name, c := range map[string]struct {
		follower       kestrelv1.FollowerServiceHandler
		collect, admit protocol.Code
	}{
		"this admit paid":            {ran("", false, own), "", ""},
		"the float paid":             {ran(protocol.InsufficientFunds, true, own), "", ""},
		"another admit paid":         {ran("", false, own+1), "", protocol.Spent},
		"a collect paid":             {ran("", false, 0), "", protocol.Spent},
		"it was declined":            {ran(protocol.InsufficientFunds, false, own), protocol.NonceUsed, protocol.Spent},
		"it never ran":               {fixedFollower{receipt: &kestrelv1.Receipt{}}, protocol.NonceUsed, protocol.Spent},
		"the follower is behind":     {emptyFollower{}, protocol.OutcomeUnknown, protocol.OutcomeUnknown},
		"the follower is silent":     {stubFollower{before: silent}, protocol.OutcomeUnknown, protocol.OutcomeUnknown},
		"the follower has pruned it": {prunedFollower{}, protocol.OutcomeUnknown, protocol.OutcomeUnknown},
	} {
		u := &uplink{lookup: startLookup(t, []string{serveHandler(t, c.follower)}, nil)}
		if a := hear(u, new(tap), verdictOf(kestrelv1.Verdict_VERDICT_LOOK_UP, protocol.NonceUsed)); protocol.CodeOf(a.err) != c.collect || a.err == nil && a.position != finalAt {
			t.Errorf("%s, and a collect hears %+v", name, a)
		}
		admit := new(tap)
		admit.Purpose = tapwire.Admit
		said := verdictOf(kestrelv1.Verdict_VERDICT_LOOK_UP, protocol.Spent)
		said.ConfirmIfPostedWith = map[uint32]uint64{0: own}
		if a := hear(u, admit, said); protocol.CodeOf(a.err) != c.admit || protocol.IsPutOff(a.err) != (c.admit == protocol.OutcomeUnknown) {
			t.Errorf("%s, and an admit hears %+v", name, a)
		}
	}
}

func TestAGatewayTakesNoCollectFromAClientThatDoesNotNameProtocol5(t *testing.T) {
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(protocol.Hash{}, devkeys.Numbered(0))
	for _, c := range []struct {
		clients uint32
		isSent  bool
	}{{0, false}, {4, false}, {5, true}, {6, true}} {
		leader := new(link)
		g := &gateway{uplink: &uplink{links: []*link{leader}, sent: map[uint64][]*tap{}}}
		g.registerMetrics(prometheus.NewRegistry())
		var told error
		message := &kestrelv1.TapRequest{Request: request.Encode(g.chain), Protocol: c.clients}
		g.accept(caller{ctx: t.Context(), tokens: newTokenBucket()}, message, func(a answer) { told = a.err })
		g.uplink.send(g.unchecked.take(nil, 1))
		g.uplink.heard(leader, &kestrelv1.OrderResponse{Term: 1, Accepting: true})
		if isSent := g.uplink.nextGroup(leader, new(kestrelv1.OrderRequest)); isSent != c.isSent || errors.Is(told, protocol.Unavailable) == isSent {
			t.Errorf("%+v: it is sent: %v, and told %v", c, isSent, told)
		}
	}
}
