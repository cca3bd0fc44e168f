package gateway

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

type followerWith struct {
	kestrelv1.UnimplementedFollowerServiceHandler
	receipt *kestrelv1.Receipt
}

func (f followerWith) GetStatus(context.Context, *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	return &kestrelv1.GetStatusResponse{Receipts: []*kestrelv1.Receipt{f.receipt}, PostedPosition: finalAt + 1}, nil
}

func TestACollectThatAFallbackMayHavePaidIsConfirmedIfItIsFinalAndNeverRefused(t *testing.T) {
	ran := func(stage kestrelv1.Stage, failure protocol.Code) string {
		return serveHandler(t, followerWith{receipt: &kestrelv1.Receipt{Stage: stage, Failure: string(failure), Position: new(uint64(finalAt))}})
	}
	for name, test := range map[string]struct {
		follower string
		want     protocol.Code
	}{
		"it is final":         {ran(kestrelv1.Stage_STAGE_FINAL, ""), ""},
		"it is only posted":   {ran(kestrelv1.Stage_STAGE_POSTED, ""), protocol.OutcomeUnknown},
		"it failed":           {ran(kestrelv1.Stage_STAGE_FINAL, protocol.InsufficientFunds), protocol.OutcomeUnknown},
		"it is unpaid":        {serveHandler(t, emptyFollower{}), protocol.OutcomeUnknown},
		"no follower answers": {serveFollower(t, silent), protocol.OutcomeUnknown},
	} {
		for _, uncertain := range []bool{false, true} {
			u := &uplink{lookUpDuplicate: startDuplicateLookup(t, []string{test.follower}, nil).enqueue}
			verdict := make(chan error, 1)
			sent := &tap{uncertain: uncertain, reply: func(_ protocol.Position, err error) { verdict <- err }}
			u.answer(sent, 0, &kestrelv1.Verdicts{Failures: map[uint32]string{0: string(protocol.Unavailable)}})
			if err := <-verdict; protocol.CodeOf(err) != test.want {
				t.Errorf("%s, and it got %v, not %q", name, err, test.want)
			}
		}
	}
}

// A follower that has lost the base chain refuses a call if any request in it is not final.
func TestCollectsThatMayBeUnpaidDoNotSpoilTheLookupOfAResend(t *testing.T) {
	knownbug.Open(t, "N482")
	unpaid := protocol.Request{Kind: protocol.KindPay, Nonce: 1}
	follower := serveFollower(t, func(_ context.Context, ids []string) error {
		if slices.Contains(ids, unpaid.ID(protocol.Hash{}).String()) {
			return protocol.Unavailable
		}
		return nil
	})
	lookup := newDuplicateLookup(node.NewEnv("", slog.New(slog.DiscardHandler)), protocol.Hash{}, []string{follower})
	doubted := &tap{outOfDate: true, reply: func(protocol.Position, error) {}}
	doubted.Request = unpaid
	lookup.enqueue(doubted, finalAt+1)
	verdict := make(chan error, 1)
	resent := &tap{outOfDate: true, reply: func(_ protocol.Position, err error) { verdict <- err }}
	resent.Request = protocol.Request{Kind: protocol.KindPay}
	lookup.enqueue(resent, finalAt+1)
	go lookup.run(t.Context()) // only now, so that it finds both waiting
	if err := <-verdict; err != nil {
		t.Errorf("the resend of a final payment got %v", err)
	}
}
