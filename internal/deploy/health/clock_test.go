package health

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// slowClock is a base node whose chain keeps its pace, and whose wall clock is a minute behind.
type slowClock struct {
	kestrelv1.UnimplementedBaseServiceHandler
	params protocol.Params
	began  time.Time
}

func (b *slowClock) tip() *protocol.Header {
	height := 1 + protocol.Height(time.Since(b.began)/b.params.BlockTime)
	return &protocol.Header{Height: height, TimeMs: uint64(time.Now().Add(-time.Minute).UnixMilli())}
}

func (b *slowClock) GetChain(context.Context, *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	return &kestrelv1.GetChainResponse{Chain: b.params.Chain().String(), Params: b.params.Append(nil), Tip: rpc.Header(b.tip())}, nil
}

func (b *slowClock) GetNode(context.Context, *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	return &kestrelv1.GetNodeResponse{Role: deploy.Base, Height: uint64(b.tip().Height)}, nil
}

func TestALeadersSlowClockIsNoOutage(t *testing.T) {
	knownbug.Open(t, "B17")
	node := &slowClock{params: scenario.Genesis().Params, began: time.Now()}
	node.params.BlockTime = 100 * time.Millisecond
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewBaseServiceHandler(node))
	mux.Handle(kestrelv1.NewNodeServiceHandler(node))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	report := Check(ctx, Cluster{
		Layout: &deploy.Layout{Base: []deploy.Replica{{API: server.URL}}},
		Trust:  func(string) client.Option { return client.WithRoots(nil) },
	})
	if report.Chain == nil {
		t.Fatalf("the node was not understood: %+v", report)
	}
	if report.Health == Failing {
		t.Errorf("a chain that makes a block every 100 ms is %s: %q", report.Health, report.Problems)
	}
}
