// Package client is the Go library for wallets, gates and fallback posters.
//
// There is a type for each party that one can talk to: [Base] for the base
// chain, [Gate] for the operator's gateways, and [Follower] for a node that
// replays posted data. Each takes several addresses and moves on from one that
// fails, sending the same bytes again until its context ends, which is always
// safe. Errors carry a [protocol.Code]: its Class says whether the input was
// refused, may be tried again, or has an outcome that is not known.
package client

import (
	"context"
	"net"
	"net/http"

	"github.com/kestrel-transit/kestrel/internal/api"
)

// Option configures a client.
type Option func(*options)

type options struct {
	dial  api.Dial
	token string
}

// WithDial replaces the way that connections are opened.
func WithDial(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithToken presents the administrator's token on every call.
func WithToken(token string) Option {
	return func(o *options) { o.token = token }
}

func gatherOptions(opts []Option) (o options) {
	for _, apply := range opts {
		apply(&o)
	}
	return o
}

// newHTTPClient returns a client with connections of its own, and a function that closes them.
func newHTTPClient(opts []Option) (*http.Client, func()) {
	o := gatherOptions(opts)
	transport := api.NewTransport(o.dial)
	if o.token == "" {
		return &http.Client{Transport: transport}, transport.CloseIdleConnections
	}
	return &http.Client{Transport: api.WithToken(transport, o.token)}, transport.CloseIdleConnections
}
