package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// drawTimeout bounds the wait for one replica.
const drawTimeout = 5 * time.Second

// DrawFloat has the sequencer pay an account from the float. It goes from replica to replica until one
// gives a verdict or ctx ends. An order is drawn at most once, so to repeat the call with it is safe.
func DrawFloat(ctx context.Context, file *deploy.File, to protocol.Key, amount protocol.Amount, order protocol.Order) error {
	token, err := file.AdminToken(deploy.Sequencer)
	if err != nil {
		return fmt.Errorf("reading the administrator's token: %w", err)
	}
	addresses := file.ServingAPIs(deploy.Sequencer)
	if len(addresses) == 0 {
		return protocol.NotFound.With("the cluster file lists no sequencer")
	}
	httpClient := bearing(token, file, deploy.Sequencer)
	defer httpClient.CloseIdleConnections()
	request := &kestrelv1.DrawFloatRequest{To: to.String(), Amount: uint64(amount), Order: order.String()}
	var last error
	for attempt := 0; ; attempt++ {
		service := kestrelv1.NewFloatServiceClient(httpClient, rpc.URL(addresses[attempt%len(addresses)]))
		attemptCtx, cancel := context.WithTimeout(ctx, drawTimeout)
		_, err := service.DrawFloat(attemptCtx, request)
		cancel()
		err = rpc.FromWire(err)
		if err == nil || protocol.CodeOf(err).Class() == protocol.Refused {
			return err // as it is: it is the sequencer's verdict
		}
		last = protocol.LessCertain(last, err)
		if !await.Sleep(ctx, pollInterval) {
			return last // as it is: its class says whether the draw may have been made
		}
	}
}

// CheckDrawn takes an order that the sequencer has called closed, and fails unless it paid that very draw. It waits for a follower to show which did.
func CheckDrawn(ctx context.Context, file *deploy.File, to protocol.Key, amount protocol.Amount, order protocol.Order) error {
	followers := client.NewFollower(file.ServingAPIs(deploy.Follower), file.Trust(deploy.Follower))
	defer followers.Close()
	question := &kestrelv1.GetOrderRequest{Questions: []*kestrelv1.OrderQuestion{{Payer: protocol.FloatKey.String(), Order: order.String()}}}
	for asking := true; asking; asking = await.Sleep(ctx, pollInterval) {
		answer, _ := followers.Orders(ctx, question) // one that is silent shows nothing
		for _, status := range answer.GetOrders() {
			switch paid := status.GetPaid(); {
			case paid.GetTo() == to.String() && paid.GetAmount() == uint64(amount):
				return nil
			case paid != nil:
				return protocol.NonceUsed.With("order %v has paid %v to %s", order, protocol.Amount(paid.GetAmount()), rpc.Plain(paid.GetTo()))
			case status.GetState() == kestrelv1.OrderState_ORDER_STATE_FORGOTTEN:
				return protocol.NonceUsed.With("order %v is closed, and has paid nobody", order)
			}
		}
	}
	return protocol.OutcomeUnknown.With("order %v is closed, and no follower has shown whether by this draw", order)
}
