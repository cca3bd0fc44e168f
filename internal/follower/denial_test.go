package follower

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N176. Each read has the follower ask for the tip, so it has heard of the deposit's block before it answers.
func TestAFollowerDeniesNothingInABlockThatItHearsOfDuringTheCall(t *testing.T) {
	n := newNetwork(t, 500*time.Millisecond)
	var held atomic.Bool
	defer held.Store(false)
	n.followerNode.stop()
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, n.cfg) })
	n.until("the first block", func() bool { return must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil)).Height > 0 })
	for nonce := range protocol.Nonce(5) { // a routine question about the tip may come first
		held.Store(true)
		deposit := n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 3, nonce)
		time.AfterFunc(200*time.Millisecond, func() { held.Store(false) })
		if status := must(n.follower.Status(n.ctx, deposit)); status.Receipts[0].Stage == kestrelv1.Stage_STAGE_UNSPECIFIED {
			t.Fatalf("it has heard of block %d, and at block %d denies a deposit", must(n.follower.Progress(n.ctx)).BaseHeight, status.Height)
		}
	}
}

// N259.
func TestAFollowerCallsNothingRevertedThatIsInABlockThatItHasHeardOf(t *testing.T) {
	n := newNetwork(t, 500*time.Millisecond)
	var held atomic.Bool
	defer held.Store(false)
	n.followerNode.stop()
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, n.cfg) })
	n.until("the first block", func() bool { return must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil)).Height > 0 })
	deposit := n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 3, 0)
	n.await(deposit, kestrelv1.Stage_STAGE_OBSERVED)
	depth := protocol.Height(min(must(n.follower.Progress(n.ctx)).Tip.Height, protocol.MaxReorgDepth))
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: depth, Orphans: client.OrphansDrop}))
	n.await(deposit, kestrelv1.Stage_STAGE_REVERTED)

	held.Store(true)
	n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 3, 0)
	time.AfterFunc(200*time.Millisecond, func() { held.Store(false) })
	if status := must(n.follower.Status(n.ctx, deposit)); status.Receipts[0].Stage == kestrelv1.Stage_STAGE_REVERTED {
		t.Errorf("it has heard of block %d, and at block %d calls its deposit reverted", must(n.follower.Progress(n.ctx)).BaseHeight, status.Height)
	}
}
