package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stubBase is a base node. A stuck one takes calls, and like one whose disk hangs it
// never finishes them, though it answers what needs no disk.
type stubBase struct {
	kestrelv1.UnimplementedBaseServiceHandler
	stuck bool
}

func (s stubBase) serve(t *testing.T) string { return serveBase(t, s) }

func serveBase(t *testing.T, service kestrelv1.BaseServiceHandler) string {
	_, handler := kestrelv1.NewBaseServiceHandler(service)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func (s stubBase) commit(ctx context.Context) error {
	if s.stuck {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (s stubBase) GetBlock(context.Context, *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	return &kestrelv1.GetBlockResponse{}, nil
}

func (s stubBase) GetChain(context.Context, *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	if s.stuck {
		return nil, rpc.ToWire(protocol.Unavailable)
	}
	return &kestrelv1.GetChainResponse{}, nil
}

func (s stubBase) Submit(ctx context.Context, _ *kestrelv1.SubmitRequest) (*kestrelv1.SubmitResponse, error) {
	return &kestrelv1.SubmitResponse{Results: []*kestrelv1.SubmitResult{{Height: 7}}}, s.commit(ctx)
}

func TestSubmitLeavesANodeWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	base := NewBase([]string{stubBase{stuck: true}.serve(t), stubBase{}.serve(t)})
	defer base.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if result := base.Submit(ctx, []byte("a transaction"))[0]; result.Err != nil || result.Height != 7 {
		t.Fatalf("the answer was %+v", result)
	}
}
