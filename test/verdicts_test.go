package test

import (
	"encoding/base64"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Exit status 1 tells a script to pay again.
func TestACommandDoesNotEndAsRefusedForWhatItCannotKnow(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	base := w.baseNodesFlag()
	root := w.laptop()

	t.Run("paid bytes are sent again once they have expired", func(t *testing.T) {
		s := root.within(t)
		var fare signed
		s.until("a fare that arrives in time", func() bool {
			fare = s.sign(protocol.KindPay, s.alice, s.metro, 2_75, func(r *protocol.Request) { r.Expiry = s.tip().Height + 20 })
			_, err := s.gate.Tap(s.ctx, fare.bytes)
			return err == nil
		})
		s.untilTapsExpire(fare.Expiry)
		for _, way := range []string{"--force", "--gateway " + s.net.File().Gateways[0]} {
			status, got := s.try("send %s %s %s", base64.StdEncoding.EncodeToString(fare.bytes), base, way)
			s.check(status != 1, got)
		}
		unpaid := s.sign(protocol.KindPay, s.alice, s.metro, 1, func(r *protocol.Request) { r.Expiry = 1 })
		s.until("bytes that never ran to be refused", func() bool {
			_, got := s.try("send %s %s --gateway %s", base64.StdEncoding.EncodeToString(unpaid.bytes), base, s.net.File().Gateways[0])
			return got.Error.Code == protocol.Expired
		})
	})

	t.Run("only base nodes are asked about a confirmed payment", func(t *testing.T) {
		s := root.within(t)
		held := s.payLiar("pay bob metro 1")
		held.answer(nil, 0)
		request, err := protocol.DecodeRequest(s.chain, held.bytes)
		s.must(err)
		s.runAnyway(held)
		status, got := s.try("status %v %s", request.ID(s.chain), base)
		s.check(status != 1, got)
	})
}

func TestBaseNodesAloneCallFailedWhatHasExpiredUnused(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	var payment signed
	w.until("a payment that arrives in time", func() bool {
		payment = w.force(protocol.KindPay, w.alice, w.metro, startRollup+1, func(r *protocol.Request) { r.Expiry = w.tip().Height + 20 })
		return w.base.Submit(w.ctx, payment.bytes)[0].Err == nil
	})
	w.skipTo(payment.Expiry + protocol.MinDeadline + 2*protocol.FinalityDepth)
	w.until("the rollup's clock to pass its expiry", func() bool { return w.tip().Settled.Clock > payment.Expiry })
	s := w.laptop()
	s.fails(1, protocol.InsufficientFunds, "status %v --wait=final %s", payment.id, w.baseNodesFlag())
	got := s.answered("status %v %s", payment.id, w.baseNodesFlag())
	s.check(!got.Provisional, got)
}

// The command that sent it was interrupted, so only status ever saw it in a block.
func TestATransferThatOnlyStatusSawIsNotChargedBesideItsRepeat(t *testing.T) {
	s, base := slowShell(t)
	first := s.run("transfer alice bob 40 --sign-only %s", base)
	s.post(first.Request)
	s.run("status %s %s", first.ID, base)
	s.reorg(deepReorg)
	s.run("transfer alice bob 39 --order %s %s", first.Order, base)
	s.base.Submit(s.ctx, first.Request)
	s.wantBase(s.bob, startBase+39_00)
}

func TestAFollowerCannotHaveAClaimCountedAgainAfterARestart(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	burn := w.sign(protocol.KindBurn, w.bob, w.metro, 5_00)
	w.tap(burn)
	claim := w.final(burn)[0]
	s.run("claim metro")
	w.until("the claim", func() bool {
		claim = w.final(burn)[0]
		return claim.Stage == kestrelv1.Stage_STAGE_CLAIMED
	})
	claim.Position = nil // as in a feed
	nodes := w.baseNodesFlag() + " --follower " + w.scriptedFollower(claim)
	_, last := s.start("watch metro --cursor start %s", nodes).finalsUntilEnd()
	count, _ := s.start("watch metro --cursor %s %s", last.Cursor, nodes).finalsUntilEnd()
	s.check(count == 0, "a claim from before the cursor")
}

// The feed goes on past such an event, so only its cursor remembers it.
func TestWatchAsksAgainAfterARestartForWhatNoBaseNodeHadARecordOf(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	tip := w.tip()
	missing := &kestrelv1.GetReceiptsResponse{Tip: rpc.Header(&tip), Receipts: []*kestrelv1.BaseReceipt{{Missing: true}}}
	forgetful := w.liar(w.net.File().Base[0].API, lies{kestrelv1.BaseServiceGetReceiptsProcedure: always(missing)})
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 2_75)
	w.tap(fare)
	event := w.final(fare)[0]
	_, last := s.start("watch metro --cursor start --base %s --follower %s", forgetful, w.scriptedFollower(event)).finalsUntilEnd()
	count, _ := s.start("watch metro --cursor %s %s --follower %s", last.Cursor, w.baseNodesFlag(), w.scriptedFollower()).finalsUntilEnd()
	s.check(count == 1, "no word that the fare is final")
}

func TestALongLivedPaymentIsConfirmedAgainOnceItIsFinal(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 1, func(r *protocol.Request) { r.Expiry = 1 << 40 })
	w.tap(payment)
	position := w.final(payment)[0].GetPosition()
	w.waitBlocks(5) // by when the sequencer has forgotten it, unless it is behind
	if got := w.tap(payment); uint64(got) != position {
		t.Fatalf("it is final at %d, and its collect got %d", position, got)
	}
}
