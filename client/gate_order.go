package client

import (
	"context"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// OrderClosed reports whether, by what the operator has confirmed, a key has paid an order on the rollup or has forgotten it.
func (g *Gate) OrderClosed(ctx context.Context, key protocol.Key, order protocol.Order) (bool, error) {
	account, err := call(ctx, g.gateways, gatewayTimeout, kestrelv1.GatewayServiceClient.GetConfirmedAccount,
		&kestrelv1.GetConfirmedAccountRequest{Key: key.Hex(), Order: order.String()})
	switch {
	case protocol.CodeOf(err) == protocol.UnknownAccount:
		return false, nil
	case err == nil && account.OrderClosed == nil:
		return false, protocol.Unavailable.With("the operator does not say whether order %v is closed", order)
	}
	return account.GetOrderClosed(), err
}

// Version5From returns the chain's first height of protocol 5, or [protocol.Never], by the operator's word. It takes the key of an open account.
func (g *Gate) Version5From(ctx context.Context, key protocol.Key) (protocol.Height, error) {
	account, err := call(ctx, g.gateways, gatewayTimeout, kestrelv1.GatewayServiceClient.GetConfirmedAccount, &kestrelv1.GetConfirmedAccountRequest{Key: key.Hex()})
	if err != nil || account.Version5From == nil {
		return protocol.Never, err
	}
	return protocol.Height(account.GetVersion5From()), nil
}
