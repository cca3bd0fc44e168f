package wallet

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var testParams = protocol.Params{Development: true, Sequencer: devkeys.Numbered(2).Key(), BlockTime: time.Second, Deadline: protocol.MinDeadline, Depths: protocol.StandardDepths, Space: protocol.DefaultSpace}

// promptOperator answers the questions that come before a tap.
type promptOperator struct {
	kestrelv1.UnimplementedGatewayServiceHandler
	params protocol.Params
}

func (o promptOperator) GetTerms(context.Context, *kestrelv1.GetTermsRequest) (*kestrelv1.GetTermsResponse, error) {
	return &kestrelv1.GetTermsResponse{Params: o.params.Append(nil)}, nil
}

func (promptOperator) GetConfirmedAccount(context.Context, *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	return &kestrelv1.GetConfirmedAccountResponse{Version5From: new(uint64(0))}, nil
}

// pipes is a listener with no network, so that a simulated clock can run.
type pipes struct {
	accepted chan net.Conn
	closed   chan struct{}
}

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) Close() error {
	close(p.closed)
	return nil
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// serveInMemory returns the option with which a client reaches a handler, whatever its address.
func serveInMemory(t *testing.T, handler http.Handler) client.Option {
	listener := pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }() // it ends when it is closed
	t.Cleanup(func() { _ = server.Close() })
	return client.WithDial(listener.dial)
}

func TestASilentBaseNodeLeavesAPaymentTimeForTheOperator(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, optionalTimeout} {
		bubble.Test(t, func(t *testing.T) {
			silent := serveInMemory(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
			_, operator := kestrelv1.NewGatewayServiceHandler(promptOperator{params: testParams})
			store := Store{Dir: t.TempDir()}
			var repeated *protocol.OrderName
			for _, order := range []string{"a first payment", "its repeat", "a payment that counts on"} {
				w := &Wallet{
					Store:    store,
					Base:     client.NewBase([]string{"127.0.0.1:1"}, silent),
					Follower: client.NewFollower([]string{"127.0.0.1:2"}, silent),
					Gate:     client.NewGate([]string{"127.0.0.1:3"}, serveInMemory(t, operator)),
				}
				t.Cleanup(w.Close)
				began := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				signed, err := w.SignOnly(ctx, devkeys.Numbered(0), Purchase{Order: repeated, Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1})
				cancel()
				if left := timeout - time.Since(began); err != nil || left < timeout/5 {
					t.Fatalf("of %v, signing %s left %v for the tap (%v)", timeout, order, left, err)
				}
				if repeated == nil {
					repeated = new(signed.OrderName())
				} else {
					repeated = nil
				}
			}
		})
	}
}
