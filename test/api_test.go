package test

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// curl makes a call as curl would, over HTTP/1.1: a GET, or a POST of JSON.
func (w *world) curl(address, path, body string, wantStatus int, wantText string) {
	w.Helper()
	if status, text := w.tryCurl(address, path, body); status != wantStatus || !strings.Contains(text, wantText) {
		w.Errorf("%s%s: want %d with %q, got %d: %.300s", address, path, wantStatus, wantText, status, text)
	}
}

func (w *world) tryCurl(address, path, body string) (int, string) {
	w.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(w.ctx, method, rpc.URL(address)+path, strings.NewReader(body))
	w.must(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	w.must(err)
	return response.StatusCode, string(text)
}

func TestEveryNodeSpeaksEveryProtocol(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	http2 := &http.Client{Transport: rpc.NewTransport(nil)}
	defer http2.CloseIdleConnections()
	services := map[string]protoreflect.FullName{
		deploy.Base: kestrelv1.BaseServiceName, deploy.Sequencer: kestrelv1.SequencerServiceName,
		deploy.Gateway: kestrelv1.GatewayServiceName, deploy.Follower: kestrelv1.FollowerServiceName,
	}
	for _, node := range w.net.Nodes() {
		described, err := kestrelv1.NewNodeServiceClient(http2, rpc.URL(node.API), connect.WithGRPC()).GetNode(w.ctx, &kestrelv1.GetNodeRequest{})
		if err != nil || described.Role != node.Role || described.Chain != w.chain.String() {
			t.Errorf("%s answered gRPC with %v, %v", node.Name, described, err)
		}
		w.curl(node.API, kestrelv1.NodeServiceGetNodeProcedure, "{}", http.StatusOK, w.chain.String())
		w.curl(node.API, "/healthz", "", http.StatusOK, "ok")
		w.curl(node.API, "/grpc.health.v1.Health/Check", "{}", http.StatusOK, `_SERVING"`)
		w.curl(node.API, "/metrics", "", http.StatusOK, "\nkestrel_")
		w.curl(node.API, "/debug/pprof/", "", http.StatusForbidden, string(protocol.Forbidden))

		reflection := grpcreflect.NewClient(http2, rpc.URL(node.API), connect.WithGRPC()).NewStream(w.ctx)
		if names, err := reflection.ListServices(); !slices.Contains(names, services[node.Role]) {
			t.Errorf("%s reflects %v, %v", node.Name, names, err)
		}
		if files, err := reflection.FileContainingSymbol(services[node.Role]); len(files) == 0 {
			t.Errorf("%s does not describe its service: %v", node.Name, err)
		}
		_, err = reflection.Close()
		w.must(err)
	}
}

func TestPayingWithCurl(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	asJSON := func(field string, value any) string {
		encoded, err := json.Marshal(map[string]any{field: value})
		w.must(err)
		return string(encoded)
	}
	collect := func(request signed) string {
		encoded, err := json.Marshal(map[string]any{"request": request.bytes, "protocol": protocol.Version})
		w.must(err)
		return string(encoded)
	}
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	w.curl(file.Gateways[0], kestrelv1.GatewayServicePayProcedure, collect(payment), http.StatusOK, "TIER_CONFIRMED")
	w.curl(file.Gateways[1], kestrelv1.GatewayServiceGetConfirmedAccountProcedure, asJSON("key", w.metro.Key()), http.StatusOK, `"1000275"`)
	w.curl(file.Base[0].API, kestrelv1.BaseServiceGetBaseAccountsProcedure, asJSON("keys", []protocol.Key{w.alice.Key()}), http.StatusOK, `"500000"`)
	w.final(payment)
	w.curl(file.Followers[0], kestrelv1.FollowerServiceGetStatusProcedure, asJSON("ids", []protocol.Hash{payment.id}), http.StatusOK, `"275"`)

	overdraft := w.sign(protocol.KindPay, w.alice, w.metro, startRollup)
	w.curl(file.Gateways[0], kestrelv1.GatewayServicePayProcedure, collect(overdraft), http.StatusBadRequest, string(protocol.InsufficientFunds))
	w.curl(file.Followers[0], kestrelv1.FollowerServiceGetAccountProcedure, asJSON("key", "alice"), http.StatusBadRequest, string(protocol.BadAddress))
	w.curl(file.Base[0].API, kestrelv1.BaseServiceSubmitProcedure, "{not json", http.StatusBadRequest, "invalid_argument")
	w.curl(file.Sequencers[0].API, kestrelv1.SequencerServiceQueryProcedure, "{}", http.StatusForbidden, string(protocol.Forbidden))
	w.curl(file.Base[0].API, kestrelv1.MembershipServiceRemoveMemberProcedure, asJSON("id", 1), http.StatusForbidden, string(protocol.Forbidden))
}
