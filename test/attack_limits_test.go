package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// SECURITY.md: calls from one address are limited by --address-rate.
func TestHangingUpDoesNotRenewAnAddressesCalls(t *testing.T) {
	const perSecond = 50
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 0, deploy.Base)
	w.startByHand("follower:0", "--address-rate=50")
	w.untilReady("follower:0")
	served := 0
	began := time.Now()
	for range 40 {
		transport := rpc.NewTransport(strangerDial(1))
		node := kestrelv1.NewNodeServiceClient(&http.Client{Transport: transport}, "http://"+w.api("follower:0"))
		for range perSecond {
			if _, err := node.GetNode(w.ctx, &kestrelv1.GetNodeRequest{}); err == nil {
				served++
			}
		}
		transport.CloseIdleConnections()
		time.Sleep(10 * time.Millisecond)
	}
	took := time.Since(began)
	if allowed := perSecond * (1 + took.Seconds()); float64(served) > allowed {
		t.Errorf("one address had %d calls served in %v, and may have %.0f", served, took.Round(time.Millisecond), allowed)
	}
}

// SECURITY.md: "A party's own nodes are not held to those two", the limits by address.
func TestAGatewayIsNotHeldToTheConnectionsOfItsAddress(t *testing.T) {
	w := productionWorld(t, devnet.Config{Base: 1, Sequencers: 1}, time.Second, 0, deploy.Base)
	w.startByHand("sequencer:0", "--address-connections=4")
	w.untilReady("sequencer:0")
	file := w.net.File()
	identity, err := file.Identity(pki.Name{Role: deploy.Gateway})
	w.must(err)
	for number := range 8 {
		transport := rpc.NewFramedTransport(file.Dial(identity, strangerDial(1)))
		if _, err := rpc.DialFramed(w.ctx, transport, "http://"+w.api("sequencer:0")+rpc.FramedOrderPath, 1<<10); err != nil {
			t.Fatalf("the gateway's connection %d was refused: %v", number+1, err)
		}
	}
}

// SECURITY.md: "The sequencer's uploads have room of their own at a base node". A call gets that room by showing
// the head of a batch that the chain lacks. After a reorg anyone has one, and it stays good until the sequencer gets in.
func TestADroppedBatchsHeadCannotKeepOutTheSequencer(t *testing.T) {
	const (
		crowd    = 800
		size     = 96 << 10 // together a little more than the sequencer's 64 MiB
		payments = 6000     // about a full batch
		patience = 15       // blocks
	)
	w := productionWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1}, 2*time.Second, 0, deploy.Base, deploy.Sequencer, deploy.Gateway)
	requests := make([]signed, payments)
	for i := range requests {
		requests[i] = w.sign(protocol.KindPay, w.alice, w.metro, 1)
	}
	w.waitBlocks(1)
	start := w.tip().Height
	var paying sync.WaitGroup
	for _, request := range requests {
		paying.Add(1)
		w.gate.Send(request.bytes, time.Now().Add(time.Minute), func(protocol.Position, error) { paying.Done() })
	}
	paying.Wait()
	w.waitBlocks(3)
	var largest *protocol.Tx
	tip := w.tip()
	for height := start; height <= tip.Height; height++ {
		block, err := w.base.Block(w.ctx, height)
		w.must(err)
		for _, tx := range block.Txs {
			if tx.Batch != nil && (largest == nil || len(tx.Encoded) > len(largest.Encoded)) {
				largest = tx
			}
		}
	}

	// At peak the sequencer needs 3 blocks to post a reorg's batches again. This small one needs none, so it is held meanwhile.
	w.do("pause", deploy.Sequencer)
	_, err := w.base.Reorg(w.ctx, client.Reorg{Depth: w.tip().Height - start + 1, Orphans: client.OrphansDrop})
	w.must(err)
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	var uploads atomic.Int64
	padding := make([]byte, size)
	for stranger := range crowd {
		transport := rpc.NewTransport(strangerDial(1 + stranger))
		go func() {
			defer transport.CloseIdleConnections()
			time.Sleep(time.Duration(stranger) * 1500 * time.Millisecond / crowd)
			for ; ctx.Err() == nil; uploads.Add(1) {
				call, cancel := context.WithTimeout(ctx, 1500*time.Millisecond) // within the grace period
				body := io.MultiReader(bytes.NewReader(padding), &unfinishedBody{ctx: call, sent: func() {}})
				request, _ := http.NewRequestWithContext(call, http.MethodPost, "http://"+w.net.File().BaseAPIs()[0]+kestrelv1.BaseServiceSubmitProcedure, body)
				request.Header.Set("Content-Type", "application/proto")
				rpc.SetBatchHead(request.Header, largest.Encoded) // without it, the batch lands in one block
				if response, err := transport.RoundTrip(request); err == nil {
					go response.Body.Close()
					time.Sleep(200 * time.Millisecond)
				}
				cancel()
			}
		}()
	}
	time.Sleep(4 * time.Second)
	w.do("resume", deploy.Sequencer)
	resumed := w.tip().Height
	landed := func() bool { return w.tip().Inbox.Batch.Number >= largest.BatchRef().Number }
	w.until("the batch, or many blocks", func() bool { return landed() || w.tip().Height >= resumed+patience })
	if !landed() {
		t.Errorf("the batch of %d KiB was kept out for %d blocks, by %d uploads that showed its head", len(largest.Encoded)>>10, patience, uploads.Load())
	}
	stop()
	stopped := w.tip().Height
	w.until("the batch", landed)
	t.Logf("it was on the chain %d blocks after they stopped", w.tip().Height-stopped)
}
