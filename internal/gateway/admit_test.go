package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The sequencer hangs up on a gateway that passes on a bad admit, and so on all its gates.
func TestOnlyAWellFormedAdmitIsPassedOn(t *testing.T) {
	const admit = kestrelv1.Purpose_PURPOSE_ADMIT
	for name, c := range map[string]struct {
		kind    protocol.Kind
		message *kestrelv1.TapRequest
		want    protocol.Code
	}{
		"good":            {kind: protocol.KindPay, message: &kestrelv1.TapRequest{Tag: 1, Attempt: 7, Purpose: admit}},
		"a ping's tag":    {kind: protocol.KindPay, message: &kestrelv1.TapRequest{Attempt: 7, Purpose: admit}, want: protocol.Malformed},
		"no attempt":      {kind: protocol.KindPay, message: &kestrelv1.TapRequest{Tag: 1, Purpose: admit}, want: protocol.Malformed},
		"unknown purpose": {kind: protocol.KindPay, message: &kestrelv1.TapRequest{Tag: 1, Attempt: 7, Purpose: 256}, want: protocol.Malformed},
		"a burn":          {kind: protocol.KindBurn, message: &kestrelv1.TapRequest{Tag: 1, Attempt: 7, Purpose: admit}, want: protocol.WrongKind},
	} {
		t.Run(name, func(t *testing.T) {
			g := &gateway{uplink: new(uplink)}
			g.registerMetrics(prometheus.NewRegistry())
			request := protocol.Request{Kind: c.kind, To: devkeys.Numbered(1).Key(), Amount: 1}
			request.Sign(g.chain, devkeys.Numbered(0))
			ticket := protocol.NewTicket(g.chain, devkeys.Numbered(0), &request)
			c.message.Request = ticket.Encode(g.chain)

			var refusal error
			s := g.newStream(t.Context(), stranger(1), nil, func(a answer) { refusal = a.err })
			s.take(c.message)
			passed := g.unchecked.len() > 0
			if protocol.CodeOf(refusal) != c.want || passed != (c.want == "") {
				t.Fatalf("the answer is %v, and not %q; passed on: %v", refusal, c.want, passed)
			}
			if !passed {
				return
			}
			got := g.unchecked.take(nil, 1)[0].Tap
			if got.Purpose != tapwire.Admit || got.Attempt != c.message.Attempt {
				t.Errorf("it was passed on with purpose %d and attempt %d", got.Purpose, got.Attempt)
			}
		})
	}
}
