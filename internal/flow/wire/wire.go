// Package wire translates between a [flow.Machine] and the messages on a gate's line.
package wire

import (
	"context"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These bound what a gateway's message can make a gate hold or do.
const (
	maxAnswerSize = 64 << 10
	maxClockMs    = 1 << 42
	longestPause  = 5 * time.Second
)

// Dial opens a line, and calls reached once TCP has connected. It returns the round trip as the kernel has measured
// it, which no busy process can lengthen. Where the kernel does not say, it is a guess from how long the dial took.
func Dial(ctx context.Context, transport http.RoundTripper, to flow.Gateway, reached func()) (*rpc.FramedConn, time.Duration, error) {
	began := time.Now()
	var socket net.Conn
	watched := httptrace.WithClientTrace(rpc.OnConnect(ctx, reached), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { socket = info.Conn },
	})
	conn, err := rpc.DialFramed(watched, transport, to.URL+rpc.FramedTapPath, maxAnswerSize)
	if err != nil {
		return nil, 0, err // as it is: it names the gateway
	}
	if distance, known := rpc.RoundTrip(socket); known {
		return conn, distance, nil
	}
	trips := time.Duration(2) // TCP, and the upgrade
	if to.Secure() {
		trips++
	}
	return conn, time.Since(began) / trips, nil
}

// Request returns what is written to the line for a tap or a ping.
func Request(message flow.Message, now flow.Time) *kestrelv1.TapRequest {
	request := &kestrelv1.TapRequest{Tag: message.Tag, ListGateways: message.List, WantsTiming: message.AnswerBy == 0, Spare: message.Spare}
	if t := message.Tap; t != nil {
		request.Request = t.Request
		request.Attempt = t.Attempt
		request.TimeLeftMs = uint32(min(max((t.Deadline-now).Milliseconds(), 1), math.MaxUint32))
		request.AnswerByMs = uint64(message.AnswerBy.Milliseconds())
		if t.Admit {
			request.Purpose = kestrelv1.Purpose_PURPOSE_ADMIT
			request.WantsInterim = true
			request.CanWait = t.CanWait()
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
		Clock:      time.Duration(min(response.GetClockMs(), maxClockMs)) * time.Millisecond,
		Lag:        time.Duration(response.GetLagMs()) * time.Millisecond,
		Pause:      min(time.Duration(response.GetPauseMs())*time.Millisecond, longestPause),
		RidersToo:  response.GetRidersToo(),
	}
}

// Echoed gives a machine the answer to its own ping, with the gateways that it lists.
func Echoed(m *flow.Machine, line *flow.Line, response *kestrelv1.TapResponse, now flow.Time) {
	m.Echoed(line, Answer(response), now)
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
