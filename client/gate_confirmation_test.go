package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// falteringGateway fails the first question, with the code that a node would give the error, and confirms afterwards.
type falteringGateway struct {
	kestrelv1.UnimplementedGatewayServiceHandler
	first error
	asked atomic.Int32
}

func (g *falteringGateway) GetConfirmation(context.Context, *kestrelv1.GetConfirmationRequest) (*kestrelv1.GetConfirmationResponse, error) {
	if g.asked.Add(1) == 1 {
		return nil, rpc.ToWire(g.first)
	}
	return &kestrelv1.GetConfirmationResponse{Position: 7}, nil
}

func askFalteringGateway(t *testing.T, first error) (Confirmation, error) {
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewGatewayServiceHandler(&falteringGateway{first: first}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	gate := NewGate([]string{server.URL})
	defer gate.Close()
	return gate.Confirmation(t.Context(), protocol.Hash{1})
}

// B10. A node says outcome_unknown of any error that has no code.
func TestATimeoutIsNotTakenForLostRecords(t *testing.T) {
	if got, err := askFalteringGateway(t, context.DeadlineExceeded); err != nil || got.Position != 7 {
		t.Errorf("after a timeout it got %+v, %v", got, err)
	}
	if got, err := askFalteringGateway(t, protocol.RecordsLost); !errors.Is(err, ErrRecordsLost) {
		t.Errorf("after lost records it got %+v, %v", got, err)
	}
}
