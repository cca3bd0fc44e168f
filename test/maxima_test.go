package test

import (
	"bytes"
	"math"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// S10. The counts are those of the .proto files and docs/protocol.md.
func TestEveryDocumentedMaximumFitsInEachEncoding(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	paid := w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, 1))
	key := w.alice.Key()
	keys := func(count int) []string { return slices.Repeat([]string{key.Hex()}, count) }
	ids := slices.Repeat([]string{paid.id.String()}, 4096)
	numbers := func(count int) []uint64 { return slices.Repeat([]uint64{math.MaxUint64}, count) }
	unfunded := w.sign(protocol.KindTransfer, unlisted(1), w.bob, 1)
	caller := &http.Client{Transport: rpc.NewTransport(nil)}
	defer caller.CloseIdleConnections()
	file := w.net.File()
	for encoding, options := range map[string][]connect.ClientOption{
		"binary":           nil,
		"JSON":             {connect.WithProtoJSON()},
		"gRPC":             {connect.WithGRPC()},
		"gRPC-Web in JSON": {connect.WithGRPCWeb(), connect.WithProtoJSON()},
	} {
		fits := func(answer any, err error) {
			if err != nil && protocol.CodeOf(rpc.FromWire(err)).Class() == protocol.Refused { // a size is judged before anything that can pass
				t.Errorf("the largest call for a %T fails in %s: %v", answer, encoding, err)
			}
		}
		gateway := kestrelv1.NewGatewayServiceClient(caller, rpc.URL(file.Gateways[0]), options...)
		fits(gateway.GetConfirmedBalances(w.ctx, &kestrelv1.GetConfirmedBalancesRequest{Keys: bytes.Repeat(key[:], 30)}))
		fits(gateway.Pay(w.ctx, &kestrelv1.PayRequest{Request: paid.ticket(), Attempt: math.MaxUint64, Height: math.MaxUint32, TimeLeftMs: math.MaxUint32}))

		base := kestrelv1.NewBaseServiceClient(caller, rpc.URL(file.BaseAPIs()[0]), options...)
		fits(base.GetBaseAccounts(w.ctx, &kestrelv1.GetBaseAccountsRequest{Keys: keys(16_384)}))
		fits(base.GetPayouts(w.ctx, &kestrelv1.GetPayoutsRequest{BurnIndexes: numbers(16_384)}))
		fits(base.GetReceipts(w.ctx, &kestrelv1.GetReceiptsRequest{Positions: numbers(128), QueueIndexes: numbers(128)}))
		fits(base.Submit(w.ctx, &kestrelv1.SubmitRequest{Transactions: slices.Repeat([][]byte{unfunded.bytes}, 32_768), NoWait: true}))

		follower := kestrelv1.NewFollowerServiceClient(caller, rpc.URL(file.Followers[0]), options...)
		fits(follower.GetStatus(w.ctx, &kestrelv1.GetStatusRequest{Ids: ids}))
		fits(follower.GetClaims(w.ctx, &kestrelv1.GetClaimsRequest{Ids: ids}))
		fits(follower.GetHistory(w.ctx, &kestrelv1.GetHistoryRequest{Key: key.Hex(), Limit: 1000}))
		events, err := follower.Watch(w.ctx, &kestrelv1.WatchRequest{Keys: keys(4096)})
		w.must(err)
		events.Receive()
		fits(events, events.Err())
		w.must(events.Close())
	}
}
