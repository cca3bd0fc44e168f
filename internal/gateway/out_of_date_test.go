package gateway

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

type followerWith struct {
	kestrelv1.UnimplementedFollowerServiceHandler
	receipt *kestrelv1.Receipt
}

func (f followerWith) GetStatus(_ context.Context, r *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	return &kestrelv1.GetStatusResponse{Receipts: slices.Repeat([]*kestrelv1.Receipt{f.receipt}, len(r.GetIds())), PostedPosition: finalAt + 1}, nil
}

func TestACollectThatAFallbackMayHavePaidIsConfirmedIfItIsFinalAndNeverRefused(t *testing.T) {
	ran := func(stage kestrelv1.Stage, failure protocol.Code) string {
		return serveHandler(t, followerWith{receipt: &kestrelv1.Receipt{Stage: stage, Failure: string(failure), Position: new(uint64(finalAt))}})
	}
	const asTold protocol.Code = "what the sequencer has named"
	for name, test := range map[string]struct {
		follower string
		want     protocol.Code
	}{
		"it is final":         {ran(kestrelv1.Stage_STAGE_FINAL, ""), ""},
		"it is claimed":       {ran(kestrelv1.Stage_STAGE_CLAIMED, ""), ""},
		"it is only posted":   {ran(kestrelv1.Stage_STAGE_POSTED, ""), protocol.OutcomeUnknown},
		"it failed":           {ran(kestrelv1.Stage_STAGE_FINAL, protocol.InsufficientFunds), asTold},
		"it is unpaid":        {serveHandler(t, emptyFollower{}), asTold},
		"no follower answers": {serveFollower(t, silent), asTold},
	} {
		u := &uplink{lookup: startLookup(t, []string{test.follower}, nil)}
		var answered sync.WaitGroup
		for _, said := range []struct {
			unlessFinal protocol.Code
			uncertain   bool
			want        protocol.Code
		}{
			{"", false, protocol.OutcomeUnknown}, // from a replica of the last release
			{"", true, protocol.OutcomeUnknown},
			{protocol.Unavailable, false, protocol.Unavailable},
			{protocol.Unavailable, true, protocol.OutcomeUnknown},
			{protocol.Declined, false, protocol.Declined},
		} {
			want := test.want
			if want == asTold {
				want = said.want
			}
			answered.Add(1)
			sent := &tap{uncertain: said.uncertain, reply: onError(func(err error) {
				defer answered.Done()
				if protocol.CodeOf(err) != want {
					t.Errorf("%s, and after %+v it got %v, not %q", name, said, err, want)
				}
			})}
			u.answer(sent, 0, &kestrelv1.Verdicts{
				Failures:    map[uint32]string{0: string(protocol.Unavailable)},
				UnlessFinal: map[uint32]string{0: string(said.unlessFinal)},
			})
		}
		answered.Wait()
	}
}

// A follower that has lost the base chain refuses a call if any request in it is not final.
func TestCollectsThatMayBeUnpaidDoNotSpoilTheLookupOfAResend(t *testing.T) {
	unpaid := protocol.Request{Kind: protocol.KindPay, Nonce: 1}
	follower := serveFollower(t, func(_ context.Context, ids []string) error {
		if slices.Contains(ids, unpaid.ID(protocol.Hash{}).String()) {
			return protocol.Unavailable
		}
		return nil
	})
	lookup := newLookup(node.NewEnv("", slog.New(slog.DiscardHandler)), protocol.Hash{}, []string{follower})
	doubted := &tap{reply: func(answer) {}}
	doubted.Request = unpaid
	suspicion{tap: doubted, forgottenBelow: finalAt + 1, unlessFinal: protocol.Unavailable}.lookUp(lookup)
	verdict := make(chan error, 1)
	resent := &tap{reply: onError(func(err error) { verdict <- err })}
	resent.Request = protocol.Request{Kind: protocol.KindPay}
	suspicion{tap: resent, forgottenBelow: finalAt + 1, unlessFinal: protocol.OutcomeUnknown}.lookUp(lookup)
	go lookup.run(t.Context()) // only now, so that it finds both waiting
	if err := <-verdict; err != nil {
		t.Errorf("the resend of a final payment got %v", err)
	}
}
