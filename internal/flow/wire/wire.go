// Package wire translates between a [flow.Machine] and the messages on a gate's line.
package wire

import (
	"math"
	"net/url"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// MaxAnswerSize bounds a gateway's message.
const MaxAnswerSize = 64 << 10

// RoundTrip guesses a line's round trip from how long it took to dial.
func RoundTrip(line *flow.Line, dial time.Duration) time.Duration {
	trips := time.Duration(2) // TCP, and the upgrade
	if line.Secure() {
		trips++
	}
	return dial / trips
}

// Request returns what is written to the line for a tap or a ping.
func Request(message flow.Message, now flow.Time) *kestrelv1.TapRequest {
	request := &kestrelv1.TapRequest{Tag: message.Tag, ListGateways: message.List}
	if t := message.Tap; t != nil {
		request.Request = t.Request
		request.Attempt = t.Attempt
		request.TimeLeftMs = uint32(min(max((t.Deadline-now).Milliseconds(), 1), math.MaxUint32))
		if t.Admit {
			request.Purpose = kestrelv1.Purpose_PURPOSE_ADMIT
			request.WantsInterim = true
		} else {
			request.Protocol = protocol.Version
		}
	}
	return request
}

// Answer reads a gateway's message. Its tag is 0 if it answers a ping.
func Answer(response *kestrelv1.TapResponse) flow.Answer {
	return flow.Answer{
		Tag:        response.GetTag(),
		Position:   protocol.Position(response.GetPosition()),
		Err:        rpc.Err(response.GetFailure()),
		Guaranteed: response.GetGuaranteed(),
		LookedUp:   response.GetLookedUp(),
		Interim:    response.GetInterim(),
	}
}

// Echoed gives a machine the answer to its own ping, with the gateways that it lists.
func Echoed(m *flow.Machine, line *flow.Line, response *kestrelv1.TapResponse, now flow.Time) {
	m.Echoed(line, rpc.Err(response.GetFailure()), now)
	if listed := response.GetGateways(); len(listed) > 0 && line.Secure() {
		m.Listed(Gateways(listed))
	}
}

// Gateways takes only hosts and ports, and always over TLS, so that each must show a gateway's certificate in its turn.
func Gateways(listed []*kestrelv1.GatewayAddress) (gateways []flow.Gateway) {
	for _, gateway := range listed {
		parsed, err := url.Parse("https://" + gateway.GetAddress())
		if err == nil && parsed.Host == gateway.GetAddress() && parsed.Hostname() != "" && parsed.Port() != "" {
			gateways = append(gateways, flow.Gateway{URL: parsed.String(), Site: gateway.GetSite()})
		}
	}
	return gateways
}
