package webproxy

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxAnswer bounds what a node can make the relay hold for one call.
const maxAnswer = 1 << 20

// Nodes says how to reach the nodes of one role.
type Nodes struct {
	Addresses  []string
	AddedNodes func() []string // those that joined later; asked when all of Addresses fail; may be nil
	Serving    func() []string // those that have not been retired since; no other is called; may be nil
	Dial       rpc.Dial
	Roots      *x509.CertPool // nil for the system's
}

// upstream is the nodes of one role, as the relay uses them. Each upstream has an
// allowance of its own, so that callers who wait for a hung operator take no
// room from those who are leaving through the base chain.
type upstream[Stub any] struct {
	Nodes
	name       string
	maxRequest int
	stubFor    func(address string) Stub
	allowance  *allowance
	order      atomic.Pointer[[]string] // in which the nodes are tried
}

// callPolicy is how a call is passed on.
type callPolicy struct {
	timeout time.Duration
	// A call that is not repeatable goes to a second node only if the first surely
	// did nothing. A node that was merely paused may act on it later, and only the
	// caller can number its tries so that a late one has no effect.
	repeatable bool
}

func newUpstream[Stub any](name string, nodes Nodes, maxRequest int, newStub func(connect.HTTPClient, string, ...connect.ClientOption) Stub) *upstream[Stub] {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := nodes.Dial(ctx, address)
		if err != nil {
			return nil, protocol.Unavailable.With("no %s can be reached", name) // so nothing was sent
		}
		return conn, nil
	}
	client := rpc.Caller(rpc.WithRoots(nodes.Roots, rpc.NewTransport(dial)))
	u := &upstream[Stub]{Nodes: nodes, name: name, maxRequest: maxRequest, allowance: newAllowance(), stubFor: func(address string) Stub {
		return newStub(client, rpc.URL(address), connect.WithReadMaxBytes(maxAnswer))
	}}
	u.order.Store(&nodes.Addresses)
	return u
}

// relay serves one procedure by calling it on the upstream's nodes.
func relay[Stub, Request, Response any](mux *http.ServeMux, u *upstream[Stub], procedure string,
	method func(Stub, context.Context, *Request) (*Response, error), policy callPolicy,
) {
	serve := func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		cost, err := limitCall(request.Msg)
		if err != nil {
			return nil, err
		}
		var response *Response
		call := func(ctx context.Context, stub Stub) (err error) {
			response, err = method(stub, ctx, request.Msg)
			return err
		}
		err = u.allowance.do(ctx, request.Peer().Addr, cost, func(ctx context.Context) error { return u.each(ctx, policy, call) })
		return connect.NewResponse(response), err
	}
	mux.Handle("POST "+procedure, connect.NewUnaryHandler(procedure, serve, node.Options(u.maxRequest)))
}

// each makes a call on one node after another until one answers, and on none twice.
func (u *upstream[Stub]) each(ctx context.Context, policy callPolicy, call func(context.Context, Stub) error) error {
	err := protocol.Unavailable.With("this follower knows of no %s", u.name)
	for address := range u.inOrder {
		if u.Serving != nil && !slices.Contains(u.Serving(), address) {
			continue // it may be a thief's, who would never fail and so keep every call
		}
		attempt, cancel := context.WithTimeout(ctx, policy.timeout)
		err = u.explain(call(attempt, u.stubFor(address)), policy)
		cancel()
		class := protocol.CodeOf(err).Class()
		if class == protocol.Refused { // or answered
			return err
		}
		if errors.Is(context.Cause(ctx), errCrowdedOut) { // which is not the node's fault
			return err
		}
		u.sendToBack(address)
		if class == protocol.Unknown || ctx.Err() != nil {
			return err
		}
	}
	return err
}

// explain gives a failed call its stable code.
func (u *upstream[Stub]) explain(err error, policy callPolicy) error {
	err = rpc.FromWire(err)
	if err == nil {
		return nil
	}
	switch {
	case protocol.CodeOf(err) != protocol.OutcomeUnknown:
		return rpc.Err(rpc.Failure(err))
	case !policy.repeatable:
		return protocol.OutcomeUnknown.With("a %s did not answer: send the same bytes again", u.name)
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		return protocol.TooLarge.With("the answer is over %d bytes: ask a %s itself", maxAnswer, u.name)
	}
	return protocol.Unavailable.With("no %s answers", u.name)
}

// inOrder yields the nodes that have never failed, and then the others, with the
// latest to fail last. So a node that hangs costs one wait, and not one a call.
// Added nodes are looked for only once all of those have been of no use.
func (u *upstream[Stub]) inOrder(yield func(address string) bool) {
	known := *u.order.Load()
	for _, address := range known {
		if !yield(address) {
			return
		}
	}
	if u.AddedNodes == nil {
		return
	}
	for _, address := range u.AddedNodes() {
		if !slices.Contains(known, address) {
			u.sendToBack(address)
			if !yield(address) {
				return
			}
		}
	}
}

// sendToBack may lose a race with itself, which costs the next caller one attempt.
func (u *upstream[Stub]) sendToBack(address string) {
	others := slices.DeleteFunc(slices.Clone(*u.order.Load()), func(other string) bool { return other == address })
	u.order.Store(new(append(others, address)))
}
