package test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N520. Promises 22 and 23, and the hold of protocol 14.3. A fare with a short life is posted late, long after the
// chain's height has passed its expiry, and a reorg then mines its batch in another place.
func TestAFareThatIsRefusedAfterALateBatchIsNeverCharged(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = protocol.DefaultBlockTime
	genesis.Params.Deadline = protocol.DefaultDeadline
	w := newWorld(t, devnet.Config{Genesis: genesis})
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	w.ctx = ctx
	mineTo := func(height protocol.Height) {
		for tip := w.tip().Height; tip < height; {
			var err error
			tip, err = w.base.Mine(w.ctx, tip+1)
			w.must(err)
		}
	}
	admit := func(fare signed, attempt client.Attempt) error {
		briefly, cancel := context.WithTimeout(w.ctx, 12*time.Second)
		defer cancel()
		_, err := w.gate.Admit(briefly, fare.ticket(), attempt)
		return err
	}
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, startRollup-gateFare))) // one fare is left
	mineTo(100)
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))
	w.waitBlocks(2)

	// The fare is charged, and the gate's answer is taken to be lost in the crash. A reorg drops its batch.
	before := w.tip()
	attempt := client.NewAttempt()
	fare := w.sign(protocol.KindPay, w.alice, w.metro, gateFare, func(r *protocol.Request) { r.Expiry = before.Height + 15 })
	w.must(admit(fare, attempt))
	w.untilPosted(fare)
	w.do("kill", deploy.Sequencer)
	w.waitBlocks(2)
	var orphans [][]byte
	for height := before.Height + 1; height <= w.tip().Height; height++ {
		block, err := w.base.Block(w.ctx, height)
		w.must(err)
		for _, tx := range block.Txs {
			orphans = append(orphans, tx.Encoded)
		}
	}
	w.waitBlocks(1)
	w.reorg(client.Reorg{Depth: w.tip().Height - before.Height, Orphans: client.OrphansDrop})

	// The operator is back 15 blocks after that batch became late.
	mineTo(genesis.Params.OverdueAt(before.Inbox.BatchClock) + 15)
	w.do("start", deploy.Sequencer)
	refusal := admit(fare, attempt)
	next := w.sign(protocol.KindPay, w.alice, w.metro, gateFare)
	nextErr := admit(next, client.NewAttempt())
	t.Logf("the same attempt gets %q, and a new fare %q", protocol.CodeOf(refusal), protocol.CodeOf(nextErr))

	w.reorg(client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansRemine, Inject: orphans})
	w.waitBlocks(3)
	mineTo(w.tip().Height + protocol.FinalityDepth + 5)
	w.waitBlocks(2)
	status, err := w.follower.Status(w.ctx, fare.id, next.id)
	w.must(err)
	later, _ := w.gate.Confirmation(w.ctx, next.id)
	t.Logf("in the end the first is %v, and the new one %v, dropped as %q", status.Receipts[0].Stage, status.Receipts[1].Stage, later.Dropped)
	if refusal != nil && protocol.CodeOf(refusal).Class() == protocol.Refused && status.Receipts[0].Stage == kestrelv1.Stage_STAGE_FINAL && status.Receipts[0].Failure == "" {
		t.Errorf("an attempt that was refused as %q has been charged", protocol.CodeOf(refusal))
	}
	if nextErr == nil && later.Dropped != "" {
		t.Errorf("one reorg has dropped a fare that opened a gate after the outage")
	}
}
