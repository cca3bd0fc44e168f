package api

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/node/membership"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxHurried is how many blocks one call makes. The last records the roots of a block that is fixed before the first.
const maxHurried = 16

// Hurry implements kestrelv1.BaseServiceHandler. It mines the next block now, for `kestrel mine`.
// It is a call for every few blocks and not a change of block time, so there is no state to replicate,
// the caller can wait for whoever has to keep up, and a caller that dies leaves the chain as it should be.
func (s *Service) Hurry(ctx context.Context, request *kestrelv1.HurryRequest) (*kestrelv1.HurryResponse, error) {
	if !s.genesis.Params.Development {
		return nil, protocol.Forbidden.With("only a development chain makes blocks on demand: riders count on its deadlines taking time")
	}
	v, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	if v.Tip.Height+1 == protocol.Height(request.Height) {
		if err := s.mineRun(ctx, v.Tip, min(1+protocol.Height(request.More), maxHurried)); err != nil {
			return nil, err
		}
	}
	return &kestrelv1.HurryResponse{TipHeight: uint64(s.machine.View().Tip.Height)}, nil
}

// mineRun proposes some blocks together. Each names its parent's height and fork, so none is made twice.
func (s *Service) mineRun(ctx context.Context, tip protocol.Header, blocks protocol.Height) error {
	last := tip.Height + blocks
	if err := s.machine.AwaitExecuted(ctx, s.genesis.Params.Eligible(last)); err != nil {
		return err
	}
	if _, err := s.machine.AwaitCeiling(ctx, last); err != nil {
		return membership.Err(err)
	}
	parent := protocol.Header{Height: tip.Height, Fork: tip.Fork}
	for ; parent.Height+1 < last; parent.Height++ {
		s.group.Propose(s.machine.NextBlock(&parent, s.now()).Encode(), func(any, error) {})
	}
	if _, err := s.mine(ctx, &parent, s.now()); err != nil {
		return membership.Err(err)
	}
	return nil
}
