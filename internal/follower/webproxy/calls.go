package webproxy

import (
	"cmp"
	"context"
	"net/http"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxBaseRequest is room for maxItems claims. Batches go to a base node itself.
	maxBaseRequest    = 128 << 10
	maxGatewayRequest = 1 << 10
	// maxItems is the most transactions, accounts or burns in one call.
	maxItems = 64
	// itemsPerCost is how many of them cost as much as a call does.
	itemsPerCost = 4
	// searchedPerItem is how many burns count as one item, if they are searched for a recipient and not all sent.
	searchedPerItem = 16

	// readTimeout and writeTimeout are how long one node may take to answer.
	readTimeout  = 3 * time.Second
	writeTimeout = 5 * time.Second
)

type (
	baseStub    = kestrelv1.BaseServiceClient
	gatewayStub = kestrelv1.GatewayServiceClient
)

var readPolicy = callPolicy{timeout: readTimeout, repeatable: true}

// relayBase lists what a page may ask of the base chain. There are no streams
// among them: a browser has six connections to a host, for all its tabs together.
func relayBase(mux *http.ServeMux, nodes Nodes, blockTime time.Duration) {
	base := newUpstream("base node", nodes, maxBaseRequest, kestrelv1.NewBaseServiceClient)
	relay(mux, base, kestrelv1.BaseServiceGetChainProcedure, baseStub.GetChain, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetBlockProcedure, getHeader, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetQueueProcedure, baseStub.GetQueue, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetBaseAccountsProcedure, baseStub.GetBaseAccounts, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceFindRequestProcedure, baseStub.FindRequest, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetPayoutsProcedure, baseStub.GetPayouts, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetExitProcedure, baseStub.GetExit, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetRollupAccountProcedure, baseStub.GetRollupAccount, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetReceiptsProcedure, baseStub.GetReceipts, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetBurnsProcedure, baseStub.GetBurns, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceGetBurnLogProcedure, baseStub.GetBurnLog, readPolicy)
	relay(mux, base, kestrelv1.BaseServiceSubmitProcedure, baseStub.Submit, callPolicy{timeout: writeTimeout + blockTime})
}

// relayGateways lists what a page may ask of the operator.
func relayGateways(mux *http.ServeMux, nodes Nodes) {
	gateways := newUpstream("gateway", nodes, maxGatewayRequest, kestrelv1.NewGatewayServiceClient)
	relay(mux, gateways, kestrelv1.GatewayServiceGetTermsProcedure, gatewayStub.GetTerms, readPolicy)
	relay(mux, gateways, kestrelv1.GatewayServiceGetConfirmedAccountProcedure, gatewayStub.GetConfirmedAccount, readPolicy)
	relay(mux, gateways, kestrelv1.GatewayServiceGetConfirmationProcedure, gatewayStub.GetConfirmation, readPolicy)
	relay(mux, gateways, kestrelv1.GatewayServiceWatchBillProcedure, gatewayStub.WatchBill, readPolicy)
	relay(mux, gateways, kestrelv1.GatewayServicePayProcedure, gatewayStub.Pay, callPolicy{timeout: writeTimeout})
}

// getHeader leaves out the block's body, which at peak is 5 MB.
func getHeader(base baseStub, ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	request.HeaderOnly = true
	return base.GetBlock(ctx, request)
}

// limitCall returns what a request costs. It refuses one that has too many items, and
// shortens a page that would, so that no call keeps the others waiting for long.
func limitCall(request any) (cost int, err error) {
	items := 0
	switch request := request.(type) {
	case *kestrelv1.SubmitRequest:
		items = len(request.Transactions)
	case *kestrelv1.GetBaseAccountsRequest:
		items = len(request.Keys)
	case *kestrelv1.GetPayoutsRequest:
		items = len(request.BurnIndexes)
	case *kestrelv1.GetReceiptsRequest:
		items = len(request.Positions) + len(request.QueueIndexes)
	case *kestrelv1.GetBurnsRequest:
		request.Limit = min(cmp.Or(request.Limit, maxItems), maxItems)
		items = int(request.Limit)
	case *kestrelv1.GetBurnLogRequest:
		perItem := uint32(1)
		if request.Recipient != "" {
			perItem = searchedPerItem
		}
		request.Limit = min(cmp.Or(request.Limit, maxItems*perItem), maxItems*perItem)
		items = int(request.Limit / perItem)
	case *kestrelv1.GetQueueRequest:
		if request.Key == "" {
			return 0, protocol.TooLarge.With("a follower relays only one key's entries of the queue: ask a base node itself")
		}
		items = int(min(request.ToHeight-min(request.FromHeight, request.ToHeight), maxItems))
	}
	if items > maxItems {
		return 0, protocol.TooLarge.With("a follower relays at most %d items in a call, not %d: ask a base node itself", maxItems, items)
	}
	return 1 + items/itemsPerCost, nil
}
