package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAPingThatCarriesARequestChargesNobody(t *testing.T) {
	g := &gateway{uplink: new(uplink), unchecked: make(chan *tap, maxUnchecked), screening: make(chan struct{}, 1)}
	g.registerMetrics(prometheus.NewRegistry())
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(g.chain, devkeys.Numbered(0))
	var answered error
	s := g.newStream(t.Context(), nil, func(a answer) { answered = a.err })
	s.take(&kestrelv1.TapRequest{Tag: 0, Request: request.Encode(g.chain)})
	if protocol.CodeOf(answered) != protocol.Malformed || len(g.unchecked) != 0 {
		t.Errorf("it was answered with %v, and %d taps went on to be checked", answered, len(g.unchecked))
	}
}
