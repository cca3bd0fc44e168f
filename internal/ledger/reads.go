package ledger

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/internal/bridge"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// newestEncoded is how many blocks at the tip, which every subscriber wants, are encoded once for all.
const newestEncoded = 2

// GetChain implements kestrelv1.BaseServiceHandler.
func (s *service) GetChain(ctx context.Context, _ *kestrelv1.GetChainRequest) (*kestrelv1.GetChainResponse, error) {
	v, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	return &kestrelv1.GetChainResponse{Chain: s.genesis.Chain.String(), Params: s.genesis.Params.Append(nil), Tip: api.Header(&v.tip)}, nil
}

// GetBlock implements kestrelv1.BaseServiceHandler.
func (s *service) GetBlock(ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	height := protocol.Height(request.Height)
	viewOf := s.viewInTurn
	if request.HeaderOnly {
		viewOf = s.viewOf
	}
	v, err := viewOf(ctx, height)
	if err != nil {
		return nil, err
	}
	if height > v.tip.Height {
		return nil, protocol.NotFound.With("the tip is block %d", v.tip.Height)
	}
	response, _, err := s.describeBlock(v, height, request.HeaderOnly)
	return response, err
}

func (s *service) describeBlock(v *view, height protocol.Height, headerOnly bool) (*kestrelv1.GetBlockResponse, protocol.Hash, error) {
	header, err := s.history.header(v, height)
	if err != nil {
		return nil, protocol.Hash{}, err
	}
	response := &kestrelv1.GetBlockResponse{Header: api.Header(&header)}
	switch {
	case headerOnly:
	case height > v.fixed.Height && height+newestEncoded > v.tip.Height:
		response.Block = s.encoded.get(s.history.inMemory(v, height), newestEncoded, (*protocol.Block).Encode)
	default:
		response.Block, err = s.history.encoded(v, height)
	}
	return response, header.Hash(), err
}

// freeLookups are cheap enough to need no turn.
const freeLookups = 16

// lookUp runs a number of lookups against the current tip.
func (s *service) lookUp(ctx context.Context, lookups int, read func(*bridge.Bridge)) error {
	if lookups > maxLookupsPerCall {
		return protocol.TooLarge.With("a call asks about at most %d things, not %d", maxLookupsPerCall, lookups)
	}
	if _, err := s.current(ctx); err != nil {
		return err
	}
	if lookups > freeLookups {
		if err := takeTurn(ctx); err != nil {
			return err
		}
	}
	return s.readTip(read)
}

// GetBaseAccounts implements kestrelv1.BaseServiceHandler.
func (s *service) GetBaseAccounts(ctx context.Context, request *kestrelv1.GetBaseAccountsRequest) (*kestrelv1.GetBaseAccountsResponse, error) {
	// One key too many is enough for lookUp to refuse the call.
	keys, err := api.ParseEach(request.Keys[:min(len(request.Keys), maxLookupsPerCall+1)], protocol.ParseKey)
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetBaseAccountsResponse{}
	return response, s.lookUp(ctx, len(request.Keys), func(tip *bridge.Bridge) {
		response.Height = uint64(tip.Head().Height)
		for i := range keys {
			balance, next := tip.Account(&keys[i])
			response.Accounts = append(response.Accounts,
				&kestrelv1.BaseAccount{Balance: uint64(balance), NextNonce: uint64(next), Opened: tip.Opened(&keys[i])})
		}
	})
}
