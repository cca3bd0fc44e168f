package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One stream, with no account, holds all that an overloaded gateway admits, in copies of one posted
// payment. It is that stream which should hear busy, and not a gate that has nothing waiting.
func TestAFloodOfCopiesDoesNotTurnAnotherGateAway(t *testing.T) {
	bubble.Test(t, aFloodOfCopiesDoesNotTurnAnotherGateAway) // no verifier runs, so on a real clock the queue would stand, and the door shut
}

func aFloodOfCopiesDoesNotTurnAnotherGateAway(t *testing.T) {
	g := &gateway{uplink: new(uplink)}
	g.registerMetrics(prometheus.NewRegistry())
	g.uplink.heard(new(link), &kestrelv1.OrderResponse{Term: 1, Accepting: true})
	g.uplink.held = leastHeld // so that it has no room
	ticket := func(from uint64) []byte {
		request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(0).Key(), Amount: 275}
		request.Sign(g.chain, devkeys.Numbered(from))
		ticket := protocol.NewTicket(g.chain, devkeys.Numbered(from), &request)
		return ticket.Encode(g.chain)
	}

	var flooder stream
	flooder = g.newStream(t.Context(), stranger(1), nil, func(answer) { <-flooder.open })
	posted := protocol.WithoutPayerProof(ticket(1))
	for tag := uint64(1); tag <= maxQueued; tag++ {
		flooder.take(&kestrelv1.TapRequest{Tag: tag, Request: posted, Protocol: protocol.Version})
	}

	var told error
	gate := g.newStream(t.Context(), stranger(2), nil, func(a answer) { told = a.err })
	gate.take(&kestrelv1.TapRequest{Tag: 1, Request: ticket(2), Attempt: 7, Purpose: kestrelv1.Purpose_PURPOSE_ADMIT})
	if told != nil {
		t.Fatalf("one stream holds %d copies of one payment, and a gate's only tap is told %v", g.unchecked.len(), told)
	}
}
