package gateway

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// G3.
func TestAGateIsToldWhenOnlyItsTicketLacksAVerdict(t *testing.T) {
	const height = 1000
	alone := func(code protocol.Code) *kestrelv1.Verdicts {
		return verdictOf(kestrelv1.Verdict_VERDICT_RETRY, code)
	}
	all := func(code protocol.Code) *kestrelv1.Verdicts { return &kestrelv1.Verdicts{Failure: string(code)} }
	for name, c := range map[string]struct {
		said                    *kestrelv1.Verdicts
		orders, putOff, interim bool
	}{
		"a busy sender":                   {said: alone(protocol.Busy), putOff: true},
		"a tap that waited too long":      {said: verdictOf(kestrelv1.Verdict_VERDICT_SHED, protocol.Busy)},
		"an overload":                     {said: all(protocol.Busy)},
		"no room for a decline":           {said: alone(protocol.BacklogFull), putOff: true},
		"a full backlog":                  {said: all(protocol.BacklogFull)},
		"a sequencer that is out of date": {said: alone(protocol.Unavailable)},
		"a lost commit":                   {said: all(protocol.OutcomeUnknown)},
		"a ticket behind a fence":         {said: alone(protocol.OutcomeUnknown), putOff: true},
		"a try before orders are on":      {said: alone(protocol.TooEarly), putOff: true},
		"a sequencer that may be behind":  {said: alone(protocol.TooEarly), orders: true},
		"a closed order, and no follower": {said: verdictOf(kestrelv1.Verdict_VERDICT_LOOK_UP, protocol.Spent), putOff: true, interim: true},
	} {
		u := &uplink{height: height}
		u.orders.Store(c.orders)
		u.lookup = new(lookup)
		var told error
		interim := false
		sent := &tap{deadline: time.Now().Add(time.Hour), reply: onError(func(err error) { told = rpc.Err(rpc.Failure(err)) })}
		sent.sendInterim = func(a answer) { interim = a.interim && protocol.IsPutOff(a.err) && told == nil }
		sent.Purpose = tapwire.Admit
		sent.Request.Nonce = protocol.NewOrder(height, 1).Try(0)
		u.answer(sent, 0, c.said)
		for _, t := range u.lookup.suspects.take(nil, 1) {
			t.conclude(finding{})
		}
		if told == nil || protocol.IsPutOff(told) != c.putOff || interim != c.interim {
			t.Errorf("%s: the gate is told %v, with an interim answer %v", name, told, interim)
		}
	}
}
