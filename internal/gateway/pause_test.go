package gateway

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P8. The gateway is paused for ten minutes with a stream's taps in its queue.
func TestAStreamIsServedAgainSoonAfterAPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newSharedGateway()
		s := g.newStream(t.Context(), stranger(1), nil, func(answer) {})
		message := &kestrelv1.TapRequest{Tag: 1, Request: g.honest.Request, Protocol: protocol.Version}
		for range 2 * protocol.VerifyGroupSize {
			s.take(message)
		}
		time.Sleep(10 * time.Minute)
		g.expire(time.Now())

		s.take(message)
		if passed := g.dropForgeries(new(protocol.Verifier), g.nextGroup(nil)); len(passed) != 1 {
			t.Fatalf("straight after the pause, %d taps are passed on, and not the one that is fresh", len(passed))
		}
	})
}

// B17. An outage fills the queue too. Some of these taps find it full, and the others wait in vain.
func TestATapThatIsShedIsNotToldBusyInAnOutage(t *testing.T) {
	for want, leader := range map[protocol.Code]*kestrelv1.OrderResponse{protocol.Busy: {Term: 1, Accepting: true}, protocol.Unavailable: {}} {
		bubble.Test(t, func(t *testing.T) {
			g := newSharedGateway()
			g.uplink.heard(g.uplink.links[0], leader)
			told := map[protocol.Code]int{}
			for range maxQueued {
				g.accept(caller{ctx: t.Context(), tokens: new(tokenBucket)}, g.honest, func(a answer) { told[protocol.CodeOf(a.err)]++ })
			}
			time.Sleep(patience + expiryInterval)
			g.uplink.heard(g.uplink.links[0], leader)
			g.expire(time.Now())
			if told[want] != maxQueued {
				t.Errorf("they are told %v, and not all %s", told, want)
			}
		})
	}
}
