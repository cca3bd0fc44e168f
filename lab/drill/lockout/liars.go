package lockout

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// liars is a gateway and a follower at one address. They say that the chain is far
// ahead of where it is, that every account is empty with all its nonces unused, and that
// nobody is owed anything.
type liars struct {
	kestrelv1.UnimplementedGatewayServiceHandler
	kestrelv1.UnimplementedFollowerServiceHandler
	w       *world
	address string
	calls   atomic.Int64
}

func (w *world) startLiars() *liars {
	l := &liars{w: w}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		w.check("starting the lying nodes", err)
		return l
	}
	l.address = listener.Addr().String()
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewGatewayServiceHandler(l))
	mux.Handle(kestrelv1.NewFollowerServiceHandler(l))
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(out http.ResponseWriter, request *http.Request) {
		l.calls.Add(1)
		mux.ServeHTTP(out, request)
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	context.AfterFunc(w.ctx, func() { _ = server.Close() })
	w.background.Go(func() { _ = server.Serve(listener) }) // it ends when it is closed
	return l
}

func (l *liars) height() uint64 { return uint64(l.w.headers.tip().Height + protocol.ExitLifetime) }

func (l *liars) GetTerms(context.Context, *kestrelv1.GetTermsRequest) (*kestrelv1.GetTermsResponse, error) {
	return &kestrelv1.GetTermsResponse{Chain: l.w.chain.String(), Params: l.w.params.Append(nil), Height: l.height()}, nil
}

func (l *liars) GetConfirmedAccount(context.Context, *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	return &kestrelv1.GetConfirmedAccountResponse{}, nil
}

func (l *liars) GetAccount(context.Context, *kestrelv1.GetAccountRequest) (*kestrelv1.GetAccountResponse, error) {
	return &kestrelv1.GetAccountResponse{Height: l.height(), Posted: &kestrelv1.AccountState{}, Final: &kestrelv1.AccountState{}}, nil
}

func (l *liars) GetClaims(context.Context, *kestrelv1.GetClaimsRequest) (*kestrelv1.GetClaimsResponse, error) {
	return &kestrelv1.GetClaimsResponse{Height: l.height(), Chain: l.w.chain.String()}, nil
}
