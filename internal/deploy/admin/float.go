package admin

import (
	"context"
	"fmt"
	"time"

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
