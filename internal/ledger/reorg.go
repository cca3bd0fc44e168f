package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/internal/chain"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Submit implements kestrelv1.BaseServiceHandler.
func (s *service) Submit(ctx context.Context, request *kestrelv1.SubmitRequest) (*kestrelv1.SubmitResponse, error) {
	if len(request.Transactions) > maxTxsPerCall {
		return nil, protocol.TooLarge.With("a call holds at most %d transactions", maxTxsPerCall)
	}
	txs, faults := s.intake.check(request.Transactions)
	request.Transactions = nil // the wait may be long, and the pool will have its own copy
	response := &kestrelv1.SubmitResponse{Results: make([]*kestrelv1.SubmitResult, len(txs))}
	var sound []*protocol.Tx
	var places []int
	for i, tx := range txs {
		switch {
		case faults[i] == nil:
			sound, places = append(sound, tx), append(places, i)
		case tx == nil:
			response.Results[i] = &kestrelv1.SubmitResult{Failure: api.Failure(faults[i])}
		default:
			response.Results[i] = &kestrelv1.SubmitResult{Id: tx.ID.String(), Failure: api.Failure(faults[i])}
		}
	}
	if len(sound) == 0 {
		return response, nil
	}
	// A node that is cut off, or far behind, sends its caller on at once.
	if _, err := s.current(ctx); cmp.Or(err, ctx.Err()) != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	answers, checked := s.recall(sound)
	unanswered := 0
	for n, answer := range answers {
		if answer != nil {
			response.Results[places[n]] = describeResult(answer)
			continue
		}
		sound[unanswered] = sound[n]
		places[unanswered] = places[n]
		unanswered++
	}
	// Even with nothing left the try is proposed, so that it shuts out the earlier ones.
	call, err := s.intake.offer(sound[:unanswered], try{request.Series, request.Try}, checked, !request.NoWait)
	if err != nil {
		return nil, err
	}
	// The bytes are held until then even if the caller has gone, so they still count.
	_, _ = receive(s.life, call.pooled)
	releaseRequest(ctx)
	s.awaitWhileLed(ctx, call.done)
	for n, result := range s.waiters.results(call) {
		response.Results[places[n]] = describeResult(&result)
	}
	return response, nil
}

func describeResult(result *chain.Result) *kestrelv1.SubmitResult {
	return &kestrelv1.SubmitResult{
		Id: result.ID.String(), Failure: api.Failure(result.Err),
		Height: uint64(result.Inclusion.Height), QueueIndex: uint64(result.Inclusion.QueueIndex),
	}
}

// awaitWhileLed gives up if this node stays without a leader for longer than an
// election takes. The others may be making blocks, and the caller should ask them.
func (s *service) awaitWhileLed(ctx context.Context, done <-chan struct{}) {
	for {
		changed := s.group.Changed()
		var cutOff <-chan time.Time
		if s.group.Status().Leader == 0 {
			cutOff = time.After(2 * electionTimeout)
		}
		select {
		case <-changed:
		case <-cutOff:
			return
		case <-done:
			return
		case <-ctx.Done():
			return
		}
	}
}

// Reorg implements kestrelv1.BaseServiceHandler.
func (s *service) Reorg(ctx context.Context, request *kestrelv1.ReorgRequest) (*kestrelv1.ReorgResponse, error) {
	c, err := s.parseReorg(request)
	if err != nil {
		return nil, err
	}
	if err := s.recallInjected(&c); err != nil {
		return nil, err
	}
	result, err := s.group.Commit(ctx, codec.Encode(c.write))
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
		OldTip: api.Header(&answer.oldTip), NewTip: api.Header(&answer.newTip), Orphaned: answer.orphaned, Mined: answer.mined,
	}
	for i := range answer.removed {
		response.Removed = append(response.Removed, api.Header(&answer.removed[i]))
	}
	return response, nil
}

var orphanTreatments = map[kestrelv1.Orphans]chain.Orphans{
	kestrelv1.Orphans_ORPHANS_UNSPECIFIED: chain.Remine,
	kestrelv1.Orphans_ORPHANS_REMINE:      chain.Remine,
	kestrelv1.Orphans_ORPHANS_SHUFFLE:     chain.Shuffle,
	kestrelv1.Orphans_ORPHANS_DROP:        chain.Drop,
}

func (s *service) parseReorg(request *kestrelv1.ReorgRequest) (c reorgCommand, err error) {
	orphans, known := orphanTreatments[request.Orphans]
	if !known {
		return c, protocol.BadReorg.With("%d is not a way to treat orphans", request.Orphans)
	}
	if len(request.Inject) > maxTxsPerCall {
		return c, protocol.TooLarge.With("a call holds at most %d transactions", maxTxsPerCall)
	}
	if request.Id == "" {
		rand.Read(c.id[:])
	} else if c.id, err = protocol.ParseHash(request.Id); err != nil {
		return c, err
	}
	forget, err := api.ParseEach(request.Forget, protocol.ParseHash)
	inject, faults := s.intake.check(request.Inject)
	c.timeMs = uint64(time.Now().UnixMilli())
	c.order = chain.Reorg{
		Depth: protocol.Height(request.Depth), Growth: protocol.Height(request.Growth),
		Orphans: orphans, Seed: request.Seed, Forget: forget, Inject: inject,
	}
	return c, cmp.Or(err, cmp.Or(faults...))
}
