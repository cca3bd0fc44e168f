package api

import (
	"context"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// followerPatience ends a call before its client takes the silence for this node's.
const followerPatience = 2 * time.Second

// Followers are those that the base chain's own party runs. A [client.Follower] implements it.
type Followers interface {
	Orders(context.Context, *kestrelv1.GetOrderRequest) (*kestrelv1.GetOrderResponse, error)
}

// GetOrder implements kestrelv1.BaseServiceHandler. A base node keeps no index of orders, so it vouches for a follower that does.
func (s *Service) GetOrder(ctx context.Context, request *kestrelv1.GetOrderRequest) (*kestrelv1.GetOrderResponse, error) {
	if s.followers == nil {
		return nil, protocol.NotFound.With("this base node has no follower of its own")
	}
	if _, err := s.current(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, followerPatience)
	defer cancel()
	response, err := s.followers.Orders(ctx, request)
	if err != nil && protocol.CodeOf(err).Class() != protocol.Refused {
		return nil, protocol.Unavailable.With("no follower of this base node's answers")
	}
	return response, err // as it is: its code and text reach the client
}
