package portal

import (
	"cmp"
	"context"
	"net/http"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

const (
	// maxBaseRequest is room for a hundred claims. Batches go to a base node itself.
	maxBaseRequest    = 256 << 10
	maxGatewayRequest = 1 << 10
	maxQueueEntries   = 1024

	// readPatience and writePatience are how long one node may take to answer.
	readPatience  = 3 * time.Second
	writePatience = 5 * time.Second
)

type (
	baseStub    = kestrelv1.BaseServiceClient
	gatewayStub = kestrelv1.GatewayServiceClient
)

var question = manner{patience: readPatience, repeatable: true}

// relayBase lists what a page may ask of the base chain. There are no streams
// among them: a browser has six connections to a host, for all its tabs together.
func relayBase(mux *http.ServeMux, nodes Nodes, blockTime time.Duration) {
	base := newParty("base node", nodes, maxBaseRequest, kestrelv1.NewBaseServiceClient)
	relay(mux, base, kestrelv1.BaseServiceGetChainProcedure, baseStub.GetChain, question)
	relay(mux, base, kestrelv1.BaseServiceGetBlockProcedure, getHeader, question)
	relay(mux, base, kestrelv1.BaseServiceGetQueueProcedure, getSomeQueue, question)
	relay(mux, base, kestrelv1.BaseServiceGetBaseAccountsProcedure, baseStub.GetBaseAccounts, question)
	relay(mux, base, kestrelv1.BaseServiceFindRequestProcedure, baseStub.FindRequest, question)
	relay(mux, base, kestrelv1.BaseServiceGetPayoutsProcedure, baseStub.GetPayouts, question)
	relay(mux, base, kestrelv1.BaseServiceSubmitProcedure, baseStub.Submit, manner{patience: writePatience + blockTime})
}

// relayGateways lists what a page may ask of the operator.
func relayGateways(mux *http.ServeMux, nodes Nodes) {
	gateways := newParty("gateway", nodes, maxGatewayRequest, kestrelv1.NewGatewayServiceClient)
	relay(mux, gateways, kestrelv1.GatewayServiceGetTermsProcedure, gatewayStub.GetTerms, question)
	relay(mux, gateways, kestrelv1.GatewayServiceGetConfirmedAccountProcedure, gatewayStub.GetConfirmedAccount, question)
	relay(mux, gateways, kestrelv1.GatewayServiceGetConfirmationProcedure, gatewayStub.GetConfirmation, question)
	relay(mux, gateways, kestrelv1.GatewayServicePayProcedure, gatewayStub.Pay, manner{patience: writePatience})
}

// getHeader leaves out the block's body, which at peak is 5 MB.
func getHeader(base baseStub, ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	request.HeaderOnly = true
	return base.GetBlock(ctx, request)
}

func getSomeQueue(base baseStub, ctx context.Context, request *kestrelv1.GetQueueRequest) (*kestrelv1.GetQueueResponse, error) {
	request.Limit = min(cmp.Or(request.Limit, maxQueueEntries), maxQueueEntries)
	return base.GetQueue(ctx, request)
}
