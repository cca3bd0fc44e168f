package gateway

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Pay implements kestrelv1.GatewayServiceHandler.
func (g *gateway) Pay(ctx context.Context, r *kestrelv1.PayRequest) (*kestrelv1.PayResponse, error) {
	answered := make(chan answer, 1)
	g.accept(caller{ctx: ctx, from: *node.Caller(ctx), tokens: new(tokenBucket)}, r, func(a answer) { answered <- a })
	g.poller.Wake()
	select {
	case a := <-answered:
		if a.err != nil {
			return nil, a.err
		}
		request, err := protocol.DecodeRequest(g.chain, protocol.WithoutPayerProof(r.GetRequest()))
		return &kestrelv1.PayResponse{Id: request.ID(g.chain).String(), Position: uint64(a.position), Tier: kestrelv1.Tier_TIER_CONFIRMED, Guaranteed: a.guaranteed}, err
	case <-ctx.Done():
		return nil, protocol.OutcomeUnknown.With("%v", ctx.Err())
	}
}

// GetTerms implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetTerms(context.Context, *kestrelv1.GetTermsRequest) (*kestrelv1.GetTermsResponse, error) {
	leader, height := g.uplink.current()
	if leader == nil {
		return nil, errNoSequencer
	}
	return &kestrelv1.GetTermsResponse{
		Chain:  g.chain.String(),
		Params: g.params.Append(nil),
		Height: uint64(height),
		Orders: g.uplink.orders.Load(),
	}, nil
}

// GetConfirmedAccount implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetConfirmedAccount(ctx context.Context, r *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Account{Account: r}})
	return answer.GetAccount(), err
}

// GetConfirmedBalances implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetConfirmedBalances(ctx context.Context, r *kestrelv1.GetConfirmedBalancesRequest) (*kestrelv1.GetConfirmedBalancesResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Balances{Balances: r}})
	return answer.GetBalances(), err
}

// WatchBill implements kestrelv1.GatewayServiceHandler.
func (g *gateway) WatchBill(ctx context.Context, r *kestrelv1.WatchBillRequest) (*kestrelv1.WatchBillResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Bill{Bill: r}})
	return answer.GetBill(), err
}

// GetConfirmation implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetConfirmation(ctx context.Context, r *kestrelv1.GetConfirmationRequest) (*kestrelv1.GetConfirmationResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Confirmation{Confirmation: r}})
	return answer.GetConfirmation(), err
}

func (g *gateway) query(ctx context.Context, query *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	leader, _ := g.uplink.current()
	if leader == nil {
		return nil, errNoSequencer
	}
	return leader.query(ctx, node.Caller(ctx).Source(), query)
}
