package base

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Reorg implements kestrelv1.BaseServiceHandler.
func (s *service) Reorg(ctx context.Context, request *kestrelv1.ReorgRequest) (*kestrelv1.ReorgResponse, error) {
	c, err := s.parseReorg(ctx, request)
	if err != nil {
		return nil, err
	}
	// The machine refuses more growth than this, so there is no need to wait for room for it.
	growth := min(c.order.Growth, s.genesis.Params.Depths.Growth)
	c.ceiling, err = s.awaitCeiling(ctx, s.view.Load().tip.Height+growth)
	if err != nil {
		return nil, err
	}
	if err := s.dropInjectedDuplicates(&c); err != nil {
		return nil, err
	}
	if s.fenceNote.due.Load() {
		return nil, errFenceDue
	}
	result, err := s.group.Commit(ctx, c.encode())
	if err != nil {
		return nil, membership.Err(err)
	}
	answer, applied := result.(reorgAnswer)
	switch {
	case !applied:
		return nil, protocol.OutcomeUnknown.With("the node is stopping")
	case answer.late:
		return nil, errCheckedLongAgo
	case answer.refusal != "":
		return nil, protocol.BadReorg.With("%s", answer.refusal)
	}
	response := &kestrelv1.ReorgResponse{
		OldTip:   rpc.Header(&answer.oldTip),
		NewTip:   rpc.Header(&answer.newTip),
		Orphaned: answer.orphaned,
		Mined:    answer.mined,
	}
	for i := range answer.removed {
		response.Removed = append(response.Removed, rpc.Header(&answer.removed[i]))
	}
	return response, nil
}

var orphanTreatments = map[kestrelv1.Orphans]chain.Orphans{
	kestrelv1.Orphans_ORPHANS_UNSPECIFIED: chain.Remine,
	kestrelv1.Orphans_ORPHANS_REMINE:      chain.Remine,
	kestrelv1.Orphans_ORPHANS_SHUFFLE:     chain.Shuffle,
	kestrelv1.Orphans_ORPHANS_DROP:        chain.Drop,
}

func (s *service) parseReorg(ctx context.Context, request *kestrelv1.ReorgRequest) (c reorgCommand, err error) {
	orphans, known := orphanTreatments[request.Orphans]
	if !known {
		return c, protocol.BadReorg.With("%d is not a way to treat orphans", request.Orphans)
	}
	if len(request.Inject) > maxTxsPerCall {
		return c, protocol.TooLarge.With("a call holds at most %d transactions", maxTxsPerCall)
	}
	if request.Id == "" {
		rand.Read(c.id[:])
	} else {
		c.id, err = protocol.ParseHash(request.Id)
		if err != nil {
			return c, err
		}
	}
	forget, err := rpc.ParseEach(request.Forget, protocol.ParseHash)
	if err != nil {
		return c, err // as it is: its text is the answer to the client
	}
	inject, faults, err := s.check(ctx, request.Inject)
	c.timeMs = uint64(time.Now().UnixMilli())
	c.order = chain.Reorg{
		Depth:   protocol.Height(request.Depth),
		Growth:  protocol.Height(request.Growth),
		Orphans: orphans,
		Seed:    request.Seed,
		Forget:  forget,
		Inject:  inject,
	}
	return c, cmp.Or(err, cmp.Or(faults...))
}
