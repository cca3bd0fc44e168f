package health

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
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

func (b *slowClock) chainAt(tip *protocol.Header) *kestrelv1.GetChainResponse {
	mandate := rpc.Mandate((&protocol.Genesis{Params: b.params}).Mandate())
	return &kestrelv1.GetChainResponse{Chain: b.params.Chain().String(), Params: b.params.Append(nil), Tip: rpc.Header(tip), Mandate: mandate, FinalMandate: mandate}
}

func (b *slowClock) GetChain(context.Context, *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	return b.chainAt(b.tip()), nil
}

func (b *slowClock) GetNode(context.Context, *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	return &kestrelv1.GetNodeResponse{Role: deploy.Base, Height: uint64(b.tip().Height)}, nil
}

func TestALeadersSlowClockIsNoOutage(t *testing.T) {
	node := &slowClock{params: scenario.Genesis().Params, began: time.Now()}
	node.params.BlockTime = 100 * time.Millisecond
	report := checkBaseNode(t, node)
	if report.Health == Failing {
		t.Errorf("a chain that makes a block every 100 ms is %s: %q", report.Health, report.Problems)
	}
}

// stalledAhead made its last block a minute ago, with a wall clock that is an hour ahead.
type stalledAhead struct{ slowClock }

func (b *stalledAhead) GetChain(context.Context, *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	tip := &protocol.Header{Height: 1, TimeMs: uint64(time.Now().Add(59 * time.Minute).UnixMilli())}
	return b.chainAt(tip), nil
}

func (b *stalledAhead) GetNode(context.Context, *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	return &kestrelv1.GetNodeResponse{Role: deploy.Base, Height: 1, TipAgeMs: 60_000}, nil
}

func TestALeadersFastClockHidesNoOutage(t *testing.T) {
	node := &stalledAhead{slowClock{params: scenario.Genesis().Params}}
	node.params.BlockTime = 100 * time.Millisecond
	if report := checkBaseNode(t, node); report.Health != Failing {
		t.Errorf("a chain that has made no block for a minute is %s", report.Health)
	}
}

type baseNode interface {
	kestrelv1.BaseServiceHandler
	kestrelv1.NodeServiceHandler
}

func checkBaseNode(t *testing.T, node baseNode) *Report {
	report := reportOn(t, node)
	if report.Chain == nil {
		t.Fatalf("the node was not understood: %+v", report)
	}
	return report
}

func reportOn(t *testing.T, node baseNode) *Report {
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
	return Check(ctx, Cluster{
		Layout: &deploy.Layout{Base: []deploy.Replica{{API: server.URL}}},
		Trust:  func(string) client.Option { return client.WithRoots(nil) },
	})
}

// fetching serves the chain while it lacks some old receipts.
type fetching struct {
	slowClock
	noExits bool
}

func (b *fetching) GetBurns(ctx context.Context, _ *kestrelv1.GetBurnsRequest) (*kestrelv1.GetBurnsResponse, error) {
	if b.noExits {
		return nil, protocol.Unavailable.With("it is indexing")
	}
	chain, err := b.GetChain(ctx, nil)
	return &kestrelv1.GetBurnsResponse{Tip: chain.GetTip()}, err
}

func (b *fetching) GetNode(context.Context, *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	replica := &kestrelv1.Replica{Id: 1, Leader: 1, Leading: true, Members: []*kestrelv1.Member{{Id: 1}}}
	return &kestrelv1.GetNodeResponse{Role: deploy.Base, Height: 1, NotReady: "fetching old receipts, 9 to go", Replica: replica}, nil
}

func TestABaseNodeThatLacksOldReceiptsStillCountsAsAWayOut(t *testing.T) {
	report := checkBaseNode(t, &fetching{slowClock: slowClock{params: scenario.Genesis().Params, began: time.Now()}})
	if report.Health != Degraded {
		t.Errorf("it is %s: %q", report.Health, report.Problems)
	}
}

// refilling is a base node that is ready, and lacks old blocks.
type refilling struct{ fetching }

func (b *refilling) GetNode(ctx context.Context, request *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	said, err := b.fetching.GetNode(ctx, request)
	said.NotReady, said.Refilling = said.Refilling, said.NotReady
	return said, err
}

func TestAClusterIsNotHealthyWhileAReadyBaseNodeRefills(t *testing.T) {
	report := checkBaseNode(t, &refilling{fetching{slowClock: slowClock{params: scenario.Genesis().Params, began: time.Now()}}})
	warns := func(f Finding) bool { return strings.Contains(f.Remedy, "empty no other disk") }
	if report.Health != Degraded || !slices.ContainsFunc(report.Findings, warns) {
		t.Errorf("it is %s: %+v", report.Health, report.Findings)
	}
}

func TestAWaitingBaseNodeThatServesNoExitIsNoWayOut(t *testing.T) {
	report := reportOn(t, &fetching{slowClock: slowClock{params: scenario.Genesis().Params, began: time.Now()}, noExits: true})
	if report.Health != Failing {
		t.Errorf("it is %s: %q", report.Health, report.Problems)
	}
}
