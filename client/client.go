// Package client is the Go library for wallets, gates and fallback posters.
//
// There is a type for each party that one can talk to: [Base] for the base
// chain, [Gate] for the operator's gateways, and [Follower] for a node that
// replays posted data. Each takes several addresses and moves on from one that
// fails, sending the same bytes again until its context ends, which is always
// safe. Errors carry a [protocol.Code]: its Class says whether the input was
// refused, may be tried again, or has an outcome that is not known.
//
// [Base] and [Gate] take and return plain Go types. A follower's accounts, receipts and
// events, and [Describe], are the API's own messages, from package kestrelv1.
//
// An address is a URL, or host:port. The latter means https, except on loopback.
// Connections go through the proxy that HTTPS_PROXY and NO_PROXY choose, unless [WithDial] is given.
package client

import (
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Option configures a client.
type Option func(*options)

type options struct {
	dial      rpc.Dial
	roots     *x509.CertPool
	clock     func() time.Time // a second one for certificates, if any
	token     string
	discover  func() []string
	standbys  int
	blockTime time.Duration
	revoked   []string
	sequencer func() *protocol.Signer
	role      string         // that a node's own certificate must name; any, if empty
	jitter    func() float64 // a gate's, which it draws under its lock
}

// WithDial replaces the way that connections are opened.
func WithDial(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithRoots names the authorities that a node's certificate may come from, in
// place of the system's. Never give [Base] the operator's: the base chain is
// what the operator is checked against.
func WithRoots(roots *x509.CertPool) Option {
	return func(o *options) { o.roots = roots }
}

// WithSecondClock is for a machine whose own clock may be wrong: a certificate is in date if it is by either.
func WithSecondClock(now func() time.Time) Option {
	return func(o *options) { o.clock = now }
}

// WithToken presents an administrator's token on every call, which must then be
// over https or loopback.
func WithToken(token string) Option {
	return func(o *options) { o.token = token }
}

// WithSequencerKey has a [Base] prove that it is the sequencer whenever it sends a batch.
// Base nodes give such calls room of their own, which no crowd can fill: without that, 800 addresses kept a
// batch out for 15 blocks (journal/bugs/C9). It is off by default because only the sequencer has the key.
func WithSequencerKey(signer protocol.Signer) Option {
	return WithChangingSequencerKey(func() *protocol.Signer { return &signer })
}

// WithChangingSequencerKey is [WithSequencerKey] for a client that outlives appointments. It asks for the key at each post, and nil means none.
func WithChangingSequencerKey(current func() *protocol.Signer) Option {
	return func(o *options) { o.sequencer = current }
}

// WithBlockTime has a [Base] leave a silent node after ten blocks, or one second, if that is sooner than its usual three seconds. This
// goes for posts, subscriptions and headers. Without it, one paused node kept batches off a chain of 100 ms for 29 blocks
// (journal/bugs/N170). It is off by default because only the sequencer's deadlines are so few blocks.
func WithBlockTime(blockTime time.Duration) Option {
	return func(o *options) { o.blockTime = blockTime }
}

// WithRevoked makes a client refuse the certificates of some nodes, such as base:1.
// Use it with [WithToken], or whoever stole such a node's key may be given the token. It is off by
// default because only the cluster file has the names. Nothing was measured (journal/bugs/C13).
func WithRevoked(names ...string) Option {
	return func(o *options) { o.revoked = names }
}

// WithDiscovery lets a client outlive the nodes that it was given. Whenever one fails
// a call, or a gate's stream to it ends, it asks discover for more addresses.
func WithDiscovery(discover func() []string) Option {
	return func(o *options) { o.discover = discover }
}

// WithStandby makes a [Gate] keep a second, idle stream to another gateway, so that
// a failover waits for no handshake, and prefer the nearest site. Every real gate should: when a gateway dies,
// all of its gates would otherwise dial the next at the same instant. It is off by default
// because a wallet has no use for a second stream. Its gain was not measured by itself (journal/incidents/036).
func WithStandby() Option {
	return func(o *options) { o.standbys = 1 }
}

func withRole(role string) Option {
	return func(o *options) { o.role = role }
}

// secure makes a transport check certificates as the options say, and returns it.
func (o *options) secure(transport *http.Transport) *http.Transport {
	transport.TLSClientConfig.VerifyConnection = pki.Require(o.role, o.revoked)
	rpc.WithRoots(o.roots, transport)
	if o.clock != nil {
		rpc.WithSecondClock(func(*x509.Certificate) time.Time { return o.clock() }, transport)
	}
	return transport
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
	transport := lanes{o.newLane()}
	for o.sequencer != nil && len(transport) < submitsAtOnce {
		transport = append(transport, o.newLane())
	}
	if o.token == "" {
		return rpc.Caller(transport), transport.CloseIdleConnections
	}
	return rpc.Caller(rpc.WithToken(transport, o.token)), transport.CloseIdleConnections
}
