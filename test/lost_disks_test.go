package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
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
	w.do("backup", deploy.Sequencer)
	w.waitBlocks(10) // so that the reorg reaches the fare, though blocks are mined while it is ordered
	fare := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, gateFare))
	w.untilPosted(fare)
	w.do("kill", deploy.Sequencer)
	w.waitBlocks(2) // which empties the mempool
	w.reorg(client.Reorg{Depth: min(protocol.MaxReorgDepth, w.tip().Height-saved), Orphans: client.OrphansDrop})
	w.do("kill", deploy.Base)
	w.do("start", deploy.Base)
	w.do("restore", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	_, err := w.gate.Confirmation(w.ctx, fare.id)
	if !errors.Is(err, client.ErrRecordsLost) {
		t.Fatalf("of a payment that it confirmed, the operator says: %v", err)
	}
}

// wantCollect sends a collect, unchanged, until the answer is the sequencer's own.
func (w *world) wantCollect(collect *kestrelv1.PayRequest, want protocol.Code) {
	w.Helper()
	gateway := kestrelv1.NewGatewayServiceClient(http.DefaultClient, rpc.URL(w.net.File().Gateways[0]))
	var err error
	w.until("the sequencer's answer", func() bool {
		_, err = gateway.Pay(w.ctx, collect)
		err = rpc.FromWire(err)
		code := protocol.CodeOf(err)
		return err == nil || code.Class() == protocol.Refused || code == protocol.TooEarly || strings.Contains(err.Error(), "has lost records")
	})
	if protocol.CodeOf(err) != want {
		w.Fatalf("a collect got %v, not %q", err, want)
	}
}

// B10. The late copy is what a paused gateway would deliver.
func TestOnlyASenderThatStillWaitsCanCollectAcrossLostDisks(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.untilPosted(w.tapped(w.sign(protocol.KindPay, w.bob, w.metro, 1)))
	fare := w.sign(protocol.KindPay, w.alice, w.metro, startRollup+1)
	declined := &kestrelv1.PayRequest{Request: fare.bytes, Attempt: 7, Height: uint64(w.tip().Height)}
	w.wantCollect(declined, protocol.InsufficientFunds)

	w.do("wipe", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 1)) // the client raises its height by itself
	w.wantCollect(declined, protocol.OutcomeUnknown)
	w.wantConfirmed(w.alice, startRollup+1)

	drawnByGateway := &kestrelv1.PayRequest{Request: w.sign(protocol.KindPay, w.bob, w.metro, 1).bytes}
	w.wantCollect(drawnByGateway, "")
	w.wantCollect(&kestrelv1.PayRequest{Request: fare.bytes, Attempt: 8, Height: uint64(w.tip().Height)}, "")
}
