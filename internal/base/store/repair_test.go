package store

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

// slowPeers give burns, and never finish sending a block.
type slowPeers struct {
	burns      []protocol.Burn
	blockCall  chan context.Context
	burnsAsked chan struct{}
}

func (p slowPeers) Block(ctx context.Context, _ protocol.Height) (*protocol.Block, error) {
	_ = await.Send(ctx, p.blockCall, ctx) // it ends with ctx either way
	<-ctx.Done()
	return nil, ctx.Err()
}

func (p slowPeers) BurnLog(context.Context, protocol.BurnIndex, int) ([]protocol.Burn, error) {
	await.Wake(p.burnsAsked)
	return p.burns, nil
}

func TestADamagedBurnLogDoesNotWaitForABlock(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	files := must(OpenFiles(t.TempDir(), 1<<20, log))(t)
	defer files.Close(log)
	s := New(files, basefixture.Genesis(t, time.Hour), log, nil)
	peers := slowPeers{burns: []protocol.Burn{{Amount: 1}}, blockCall: make(chan context.Context), burnsAsked: make(chan struct{}, 1)}
	must(0, files.Burns.Append(0, peers.burns))(t)
	must(0, s.Burns.add(&protocol.Commitment{Burns: 1, BurnRoot: must(files.Burns.Root(1))(t)}, peers.burns))(t)
	s.History.Begin(protocol.Header{})
	s.History.Follow(protocol.Header{Height: 1}, protocol.Header{Height: 1}, nil)
	s.Restored()

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, part := range s.Parts(Sources{Blocks: peers, Burns: peers}) {
		running.Go(func() { _ = part(ctx) })
	}
	blockCall := <-peers.blockCall
	must(0, s.Burns.tolerateDamage(burnlog.ErrDamaged))(t)
	select {
	case <-peers.burnsAsked:
	case <-blockCall.Done():
		t.Error("no burn was asked for until the call for a block had ended")
	}
}
