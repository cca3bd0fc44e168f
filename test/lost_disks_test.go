package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) untilPosted(request signed) {
	w.Helper()
	w.until("the payment to be posted", func() bool {
		status, err := w.follower.Status(w.ctx, request.id)
		return err == nil && status.Receipts[0].Stage >= kestrelv1.Stage_STAGE_POSTED
	})
}

// B10. Every batch that the disks lack is on a fork that has ended, and the base nodes have restarted since.
func TestALossIsFoundThoughAReorgHasDroppedEveryBatch(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = time.Second // so that one reorg reaches them all
	w := newWorld(t, devnet.Config{Genesis: genesis})
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.bob, w.metro, 1)))
	saved := w.tip().Height
	w.copyReplicas()
	w.waitBlocks(10) // so that the reorg reaches the fare, though blocks are mined while it is ordered
	fare := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, gateFare))
	w.untilPosted(fare)
	w.do("kill", deploy.Sequencer)
	w.waitBlocks(2) // which empties the mempool
	w.reorg(client.Reorg{Depth: min(protocol.MaxReorgDepth, w.tip().Height-saved), Orphans: client.OrphansDrop})
	w.do("kill", deploy.Base)
	w.do("start", deploy.Base)
	for _, name := range allReplicas { // with no sign and no command, so that only the ended fork shows the loss
		w.putBack(name, ".copy")
		w.must(disk.MarkOriginal(w.disk(name)))
	}
	w.do("start", deploy.Sequencer)
	w.untilFenced()
	w.wantCode("a collect of the lost fare", w.verdictOf(fare, 0), "")
	w.final(fare)
	w.wantFinal(w.alice, startRollup-gateFare)
}

// untilFenced waits for the leader to say that it gives no verdict, since a lost batch could still be mined.
func (w *world) untilFenced() {
	w.Helper()
	w.until("the sequencer's fence", func() bool {
		return slices.ContainsFunc(allReplicas, func(name string) bool {
			return strings.Contains(w.describe(name).GetNotConfirming(), "has lost its disks")
		})
	})
}

// B10. One fare is inside the checkpoint that the sequencer starts from, so that only a follower has its attempt.
func TestOnlyTheAttemptThatPaidOpensAfterLostDisks(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	admit := func() (passage, protocol.Position) {
		fare := passage{signed: w.sign(protocol.KindPay, w.alice, w.metro, 1), attempt: client.NewAttempt()}
		position, err := w.gate.Admit(w.ctx, fare.ticket(), fare.attempt)
		w.must(err)
		return fare, position
	}
	final, finalAt := admit()
	w.final(final.signed)
	posted, postedAt := admit()
	w.untilPosted(posted.signed)
	w.do("wipe", deploy.Sequencer)
	w.do("start", deploy.Sequencer)

	gateway := kestrelv1.NewGatewayServiceClient(http.DefaultClient, rpc.URL(w.net.File().Gateways[0]))
	for want, fare := range map[protocol.Position]passage{finalAt: final, postedAt: posted} {
		position, err := w.gate.Admit(w.ctx, fare.ticket(), fare.attempt)
		if err != nil || position != want {
			t.Fatalf("the attempt that paid at position %d got %d (%v)", want, position, err)
		}
		other := &kestrelv1.PayRequest{Request: fare.ticket(), Attempt: uint64(client.NewAttempt()), Purpose: kestrelv1.Purpose_PURPOSE_ADMIT}
		w.until("an answer to another attempt", func() bool {
			_, err = gateway.Pay(w.ctx, other)
			return err == nil || protocol.CodeOf(rpc.FromWire(err)).Class() != protocol.TryAgain
		})
		if code := protocol.CodeOf(rpc.FromWire(err)); code != protocol.Spent && code != protocol.AlreadyUsed {
			t.Errorf("P11: another attempt gets %v", err)
		}
	}
}

// B10. The late copy is what a paused gateway would deliver.
func TestARefusalOutlivesLostDisks(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	declined := w.sign(protocol.KindPay, w.alice, w.metro, startRollup+1)
	w.wantCode("too dear", w.verdictOf(declined, 0), protocol.InsufficientFunds)
	w.untilPosted(declined)

	w.do("wipe", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 1))
	w.wantCode("a late copy, now that she has the money", w.verdictOf(declined, 0), protocol.Declined)
	w.wantConfirmed(w.alice, startRollup+1)
}

// N410. The batch that shuts out the lost ones is beyond a reorg, and not yet final, when the base chain stops.
func TestAFailoverInABaseOutageSoonAfterLostDisksKeepsTheGatesOpen(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = 300 * time.Millisecond
	w := newWorld(t, devnet.Config{Genesis: genesis})
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.bob, w.metro, 1)))
	w.do("wipe", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.bob, w.metro, 1)))
	heard := uint64(w.tip().Height) + 8
	for _, name := range []string{"sequencer:0", "sequencer:1", "sequencer:2"} {
		w.until("each replica to hear some more blocks", func() bool { return w.describe(name).GetHeight() >= heard })
	}
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 1)
	w.do("kill", "base:1")
	w.do("kill", "base:2")
	w.do("kill", "sequencer:leader")
	w.tap(fare)
}

// A follower says `reverted` for ever of a payment whose batch it saw, though nobody is left to post it again.
func TestStatusPromisesNoRepostOfAPaymentThatTheOperatorHasLost(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	id := protocol.Hash{1}
	follower := w.lyingFollower(&kestrelv1.Receipt{
		Id: id.String(), Kind: protocol.KindPay.String(), Amount: 1,
		Stage: kestrelv1.Stage_STAGE_REVERTED, Reverts: kestrelv1.Stage_STAGE_POSTED,
	})
	sh := w.laptop()
	status := fmt.Sprintf("status %v --follower %s --gateway %s --base %s", id, follower, w.net.File().Gateways[0], w.api("base:0"))
	if got := sh.run("%s", status); got.State != "reverted" || !strings.Contains(got.Next, "the operator has no record of it") {
		t.Errorf("the operator knows nothing of it, and status says %+v", got)
	}
}
