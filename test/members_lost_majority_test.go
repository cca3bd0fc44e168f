package test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Two base disks of three are lost, and the third node had been cut off. The runbook says that the
// nodes then wait for a vouch. They do if both machines come back at their old addresses. If one is
// replaced, its lost disk is not counted as empty, and the stale survivor replaces final blocks.
func TestReplacingOneOfTwoLostBaseMachinesStillNeedsAVouch(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	w.do("isolate", "base:2")
	height := w.post(w.sign(protocol.KindTransfer, w.alice, w.bob, 5).bytes)
	w.waitBlocks(protocol.FinalityDepth + 10)
	final, err := w.base.Header(w.ctx, height)
	w.must(err)

	w.do("wipe", "base:0")
	w.do("wipe", "base:1")
	w.do("heal", "base:2")
	w.do("start", "base:1")
	newcomer := w.enlist(deploy.Base)
	w.startByHand(newcomer)
	w.untilSays("base:1", "to answer the restart poll")
	w.untilSays(newcomer, "to answer the restart poll")

	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	for ctx.Err() == nil { // "If the command says to try again, run it again."
		replace := exec.CommandContext(ctx, devnettest.Binary(t), "members", "--dir", w.net.File().Dir(), "replace", "base:0", newcomer)
		if replace.Run() == nil {
			w.until("the chain to grow again", func() bool { return w.tip().Height > height+protocol.FinalityDepth })
			now, err := w.base.Header(w.ctx, height)
			w.must(err)
			t.Fatalf("with nobody vouching, final block %d went from %.8s to %.8s", height, final.Hash().String(), now.Hash().String())
		}
		time.Sleep(100 * time.Millisecond)
	}
}
