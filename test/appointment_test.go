package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestEveryNodeLearnsOfOrdersFromAnAppointmentThatOnlyTheAdministratorCanPost(t *testing.T) {
	w := newWorld(t, devnet.Config{Ownerless: true, Sequencers: 1, Gateways: 1})
	file := w.net.File()
	signers, err := file.SequencerSigners()
	w.must(err)
	first := protocol.NewUpgrade(w.chain, signers[0], 1, signers[0].Key(), unlisted(1).Key())
	for _, address := range append(file.BaseAPIs(), file.Followers...) {
		thief := client.NewBase([]string{address})
		w.wantCode("with no token at "+address, thief.Post(w.ctx, first.Encoded)[0].Err, protocol.Forbidden)
		thief.Close()
	}

	w.waitBlocks(protocol.MaxReorgDepth)
	lost := w.post(first.Encoded)
	_, err = w.base.Reorg(w.ctx, client.Reorg{Depth: protocol.MaxReorgDepth, Forget: []protocol.Hash{first.ID}})
	w.must(err)
	at := w.post(first.Encoded)
	if at <= lost {
		t.Fatalf("the appointment of block %d was dropped, and is now in block %d", lost, at)
	}
	w.until("the rollup's clock to pass the appointment", func() bool { return w.tip().Inbox.Clock > at })

	order := protocol.NewOrder(at, 7)
	try := func(try int, amount protocol.Amount) signed {
		return w.sign(protocol.KindPay, w.alice, w.metro, amount, func(r *protocol.Request) { r.Nonce = order.Try(try) })
	}
	declined := try(0, startRollup+1)
	_, err = w.gate.Tap(w.ctx, declined.bytes)
	w.wantCode("more than she has", err, protocol.InsufficientFunds)
	paid := try(1, 2_75)
	w.tap(paid)
	for _, node := range []string{"follower:0", "base:0"} {
		w.do("wipe", node)
		w.do("start", node)
	}
	w.final(paid)

	for _, address := range append(file.BaseAPIs(), file.Followers...) {
		w.wantRoot(address)
	}
	for _, follower := range w.follower.Each() {
		status, err := follower.Status(w.ctx, declined.id, paid.id)
		w.must(err)
		if r := status.Receipts[0]; r.Order != order.String() || r.Failure != string(protocol.InsufficientFunds) || r.Amount != 0 || r.Requested != uint64(declined.Amount) {
			t.Errorf("the first try is %v", r)
		}
		if r := status.Receipts[1]; r.Order != order.String() || r.Try != 1 || r.Amount != 2_75 {
			t.Errorf("the second try is %v", r)
		}
	}
	forced := w.force(protocol.KindPay, w.alice, w.metro, 1, func(r *protocol.Request) { r.Nonce = order.Try(2) })
	w.wantCode("forcing a try of the order that is paid", w.base.Submit(w.ctx, forced.bytes)[0].Err, protocol.NonceUsed)
	_, err = (&replay.Audit{Base: w.base, To: protocol.Never}).Run(w.ctx)
	w.must(err)
}
