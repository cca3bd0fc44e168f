package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P8. The gateway is paused for ten minutes while one of a stream's taps is being verified alone.
func TestAStreamIsServedAgainSoonAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{uplink: new(uplink), verifyingAlone: fair.NewScheduler(1)}
		g.registerMetrics(prometheus.NewRegistry())
		request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 275}
		request.Sign(g.chain, devkeys.Numbered(0))
		message := &kestrelv1.TapRequest{Tag: 1, Request: request.Encode(g.chain)}
		var told error
		s := g.newStream(t.Context(), stranger(1), nil, func(a answer) { told = a.err })

		end := must(g.verifyingAlone.Begin(t.Context(), fair.Source{}))(t)
		time.AfterFunc(10*time.Minute, end)
		for range initialTokens/groupCost + 1 { // the last of a burst finds no tokens
			s.take(message)
		}
		g.dropForgeries(new(protocol.Verifier), g.unchecked.take(nil, maxUnchecked))

		time.Sleep(9 * time.Minute)
		s.take(message)
		if told != nil {
			t.Fatalf("nine minutes after the pause, an idle gateway tells this gate %v", told)
		}
	})
}

// B17. Forgeries have cost the stream its tokens, and in an outage no confirmation earns any back.
func TestAStreamThatIsBehindIsNotToldBusyInAnOutage(t *testing.T) {
	for want, touched := range map[protocol.Code]time.Time{protocol.Busy: time.Now().Add(time.Hour), protocol.Unavailable: {}} {
		g := &gateway{uplink: &uplink{touchedAny: touched, touchedLeader: touched}, verifyingAlone: fair.NewScheduler(1)}
		g.registerMetrics(prometheus.NewRegistry())
		request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 275}
		request.Sign(g.chain, devkeys.Numbered(0))
		var told error
		s := g.newStream(t.Context(), stranger(1), nil, func(a answer) { told = a.err })
		s.tokens.rested = time.Now().Add(time.Hour)
		s.take(&kestrelv1.TapRequest{Tag: 1, Request: request.Encode(g.chain)})
		if protocol.CodeOf(told) != want {
			t.Errorf("it is told %v, and not %s", told, want)
		}
	}
}
