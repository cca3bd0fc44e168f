package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxDoubts     = 16 << 10
	doubtsPerCall = 256
	consultTime   = 3 * time.Second
	// longestTurn is how long one call keeps the next waiting. A follower that is behind refuses
	// a whole call for one request that is not final. With consultTime it bounds the calls in progress.
	longestTurn = 100 * time.Millisecond
)

// errForgotten is not "try again": the request may well have taken effect.
var errForgotten = protocol.OutcomeUnknown.With("its nonce is used, and no follower could say whether by this request or another")

// archivist settles one doubt. A request whose nonce is used is either one that
// was confirmed long ago, sent again, or a different one that must be refused.
// The sequencer remembers only what is not yet final, which keeps its memory and
// disk bounded; followers keep everything.
type archivist struct {
	chain     protocol.Hash
	followers *client.Follower
	doubts    chan doubt
}

type doubt struct {
	tap            *tap
	forgottenBelow protocol.Position
}

func newArchivist(env *node.Env, chain protocol.Hash, followers []string) *archivist {
	return &archivist{chain: chain, followers: client.NewFollower(followers, client.WithDial(env.Dial), env.Discover("follower")), doubts: make(chan doubt, maxDoubts)}
}

// consult takes over a tap, and returns at once.
func (a *archivist) consult(t *tap, forgottenBelow protocol.Position) {
	t.lookedUp = true
	select {
	case a.doubts <- doubt{t, forgottenBelow}:
	default:
		t.reply(0, errForgotten)
	}
}

func (a *archivist) run(ctx context.Context) error {
	defer a.followers.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		var doubts []doubt
		select {
		case first := <-a.doubts:
			doubts = drain(a.doubts, []doubt{first}, doubtsPerCall)
		case <-ctx.Done():
			return nil
		}
		turn, end := context.WithTimeout(ctx, longestTurn)
		calls.Go(func() {
			defer end()
			a.settle(ctx, doubts)
		})
		<-turn.Done()
	}
}

func (a *archivist) settle(ctx context.Context, doubts []doubt) {
	ids := make([]protocol.Hash, len(doubts))
	for i, d := range doubts {
		ids[i] = d.tap.Request.ID(a.chain)
	}
	status := a.lookUp(ctx, ids...)
	for i, d := range doubts {
		switch {
		case status == nil:
			d.tap.reply(0, errForgotten)
		case tookEffect(status.GetReceipts()[i]):
			d.tap.reply(protocol.Position(status.GetReceipts()[i].GetPosition()), nil)
		case protocol.Position(status.GetPostedPosition()) < d.forgottenBelow:
			d.tap.reply(0, errForgotten)
		default:
			d.tap.reply(0, protocol.NonceUsed)
		}
	}
}

// review checks a drop for a used nonce. A sequencer that started again
// from a checkpoint cannot tell whether the request used it itself.
func (a *archivist) review(ctx context.Context, id string, said *kestrelv1.GetConfirmationResponse) *kestrelv1.GetConfirmationResponse {
	if said.GetDropped() != string(protocol.NonceUsed) {
		return said
	}
	parsed, _ := protocol.ParseHash(id) // as the sequencer has
	switch status := a.lookUp(ctx, parsed); {
	case status == nil:
		return &kestrelv1.GetConfirmationResponse{Dropped: said.GetDropped(), Provisional: true}
	case tookEffect(status.GetReceipts()[0]):
		return &kestrelv1.GetConfirmationResponse{Position: status.GetReceipts()[0].GetPosition()}
	}
	return said
}

// lookUp returns a receipt for each ID, or nil if no follower gave them.
func (a *archivist) lookUp(ctx context.Context, ids ...protocol.Hash) *kestrelv1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	status, err := a.followers.UrgentStatus(ctx, ids...)
	if err != nil || len(status.GetReceipts()) != len(ids) {
		return nil
	}
	return status
}

func tookEffect(r *kestrelv1.Receipt) bool {
	return r.Position != nil && r.GetFailure() == "" && r.GetStage() != kestrelv1.Stage_STAGE_REVERTED
}
