package wallet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// liar is an operator that reports whatever nonce it likes.
type liar struct {
	kestrelv1.UnimplementedGatewayServiceHandler
	reports chan protocol.Nonce
}

func (l liar) GetConfirmedAccount(context.Context, *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	return &kestrelv1.GetConfirmedAccountResponse{NextNonce: uint64(<-l.reports)}, nil
}

// newChain is a base node that has executed nothing.
type newChain struct {
	kestrelv1.UnimplementedBaseServiceHandler
}

func (newChain) GetRollupAccount(context.Context, *kestrelv1.GetRollupAccountRequest) (*kestrelv1.GetRollupAccountResponse, error) {
	return &kestrelv1.GetRollupAccountResponse{StateRoot: protocol.Hash{}.String()}, nil
}

// An operator that could choose a rider's nonces would use up the last ones, and let
// the window slide past the rest. She could never force a payment after that.
func TestTheOperatorCannotSpendTheNoncesThatAForcedPaymentNeeds(t *testing.T) {
	operator := liar{reports: make(chan protocol.Nonce, 1)}
	handler := http.NewServeMux()
	handler.Handle(kestrelv1.NewGatewayServiceHandler(operator))
	handler.Handle(kestrelv1.NewBaseServiceHandler(newChain{}))
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	w := &Wallet{Store: Store{Dir: t.TempDir()}, Gate: client.NewGate([]string{server.URL}), Base: client.NewBase([]string{server.URL}), terms: new(Terms)}
	defer w.Close()

	var window protocol.Nonces
	for i, lie := range []protocol.Nonce{protocol.MaxNonce - 2, protocol.MaxNonce, protocol.MaxNonce + 1} {
		operator.reports <- lie
		signed, err := w.Sign(t.Context(), devkeys.Numbered(0), Order{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1, Force: i > 1})
		wantCode(t, err, "")
		var fresh bool
		if window, fresh = window.Spend(signed.Nonce); !fresh || window.Next > protocol.MaxNonce/4*3 {
			t.Fatalf("told %d, the wallet signed with nonce %d", lie, signed.Nonce)
		}
	}
}
