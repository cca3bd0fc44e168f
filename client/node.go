package client

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// Describe asks one node, of any role, what it is and whether it is ready. It
// makes a single attempt, since no other node could answer in its place.
func Describe(ctx context.Context, address string, opts ...Option) (*kestrelv1.GetNodeResponse, error) {
	httpClient, closeIdle := newHTTPClient(opts)
	defer closeIdle()
	stub := untrusted(kestrelv1.NewNodeServiceClient, maxReplySize)(httpClient, rpc.URL(address))
	response, err := stub.GetNode(ctx, &kestrelv1.GetNodeRequest{})
	return response, rpc.FromWire(err)
}
