package api

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"
)

// Dial opens a connection to host:port.
type Dial func(ctx context.Context, address string) (net.Conn, error)

const (
	dialTimeout = time.Second
	// A peer that is paused or cut off sends no reset, so silence has to be noticed.
	pingAfter   = 5 * time.Second
	pingTimeout = 10 * time.Second
)

// DialTCP is the ordinary Dial.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
}

// NewTransport returns an HTTP/2 transport with connections of its own, which
// streams in both directions need. A nil dial means DialTCP.
func NewTransport(dial Dial) *http.Transport {
	if dial == nil {
		dial = DialTCP
	}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols:          &protocols,
		DialContext:        func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}
}

// NewLineTransport returns the HTTP/1.1 transport that DialLine needs.
func NewLineTransport(dial Dial) *http.Transport {
	transport := NewTransport(dial)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	return transport
}

// URL turns host:port into a URL, and leaves a URL as it is.
func URL(address string) string {
	if strings.Contains(address, "://") {
		return address
	}
	return "http://" + address
}

// WithToken returns a transport that presents a bearer token on every call.
func WithToken(next http.RoundTripper, token string) http.RoundTripper { return bearer{next, token} }

type bearer struct {
	next  http.RoundTripper
	token string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}
