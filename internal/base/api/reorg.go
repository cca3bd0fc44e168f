package api

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Reorg implements kestrelv1.BaseServiceHandler.
func (s *Service) Reorg(ctx context.Context, request *kestrelv1.ReorgRequest) (*kestrelv1.ReorgResponse, error) {
	c, err := s.parseReorg(ctx, request)
	if err != nil {
		return nil, err
	}
	// The machine refuses more growth than this, so there is no need to wait for room for it.
	growth := min(c.Order.Growth, s.genesis.Params.Depths.Growth)
	c.Ceiling, err = s.machine.AwaitCeiling(ctx, s.machine.View().Tip.Height+growth)
	if err != nil {
		return nil, err
	}
	if err := s.machine.DropInjectedDuplicates(&c); err != nil {
		return nil, err
	}
	if s.fenceIsDue() {
		return nil, errFenceDue
	}
	result, err := s.group.Commit(ctx, c.Encode())
	if err != nil {
		return nil, membership.Err(err)
	}
	answer, applied := result.(machine.ReorgAnswer)
	switch {
	case !applied:
		return nil, protocol.OutcomeUnknown.With("the node is stopping")
	case answer.Late:
		return nil, machine.ErrCheckedLongAgo
	case answer.Refusal != "":
		return nil, protocol.BadReorg.With("%s", answer.Refusal)
	}
	response := &kestrelv1.ReorgResponse{
		OldTip:   rpc.Header(&answer.OldTip),
		NewTip:   rpc.Header(&answer.NewTip),
		Orphaned: answer.Orphaned,
		Mined:    answer.Mined,
	}
	for i := range answer.Removed {
		response.Removed = append(response.Removed, rpc.Header(&answer.Removed[i]))
	}
	return response, nil
}

var orphanTreatments = map[kestrelv1.Orphans]chain.Orphans{
	kestrelv1.Orphans_ORPHANS_UNSPECIFIED: chain.Remine,
	kestrelv1.Orphans_ORPHANS_REMINE:      chain.Remine,
	kestrelv1.Orphans_ORPHANS_SHUFFLE:     chain.Shuffle,
	kestrelv1.Orphans_ORPHANS_DROP:        chain.Drop,
}

func (s *Service) parseReorg(ctx context.Context, request *kestrelv1.ReorgRequest) (c machine.ReorgCommand, err error) {
	orphans, known := orphanTreatments[request.Orphans]
	if !known {
		return c, protocol.BadReorg.With("%d is not a way to treat orphans", request.Orphans)
	}
	if len(request.Inject) > MaxTxsPerCall {
		return c, protocol.TooLarge.With("a call holds at most %d transactions", MaxTxsPerCall)
	}
	if request.Id == "" {
		rand.Read(c.Id[:])
	} else {
		c.Id, err = protocol.ParseHash(request.Id)
		if err != nil {
			return c, err
		}
	}
	forget, err := rpc.ParseEach(request.Forget, protocol.ParseHash)
	if err != nil {
		return c, err // as it is: its text is the answer to the client
	}
	inject, faults, err := s.check(ctx, request.Inject)
	c.TimeMs = uint64(s.now().UnixMilli())
	c.Order = chain.Reorg{
		Depth:   protocol.Height(request.Depth),
		Growth:  protocol.Height(request.Growth),
		Orphans: orphans,
		Seed:    request.Seed,
		Forget:  forget,
		Inject:  inject,
	}
	return c, cmp.Or(err, cmp.Or(faults...))
}

var errFenceDue = protocol.Unavailable.With("this node has just been vouched for or regrouped, and has yet to fence off its blocks")
