package test

import (
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// slowShell returns a shell on a base chain so slow that a reorg reaches all that a test does.
func slowShell(t *testing.T) (shell, string) {
	config := roomy()
	config.Genesis.Params.BlockTime = 500 * time.Millisecond
	s := newWorld(t, config, "base").laptop()
	s.waitBlocks(1) // the genesis cannot be replaced
	s.skipTo(protocol.MaxReorgDepth)
	return s, s.baseNodesFlag()
}

// bytesOnChain returns what anybody can copy of a request that a block holds.
func (w *world) bytesOnChain(request answer) []byte {
	w.Helper()
	id, err := protocol.ParseHash(request.ID)
	w.must(err)
	at, err := w.base.FindRequest(w.ctx, id)
	w.must(err)
	block, err := w.base.Block(w.ctx, at.Height)
	w.must(err)
	return block.Txs[slices.IndexFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.ID == id })].Encoded
}

func TestWhatAReorgDroppedIsNotChargedBesideItsRepeat(t *testing.T) {
	t.Run("nobody has told the wallet", func(t *testing.T) {
		s, base := slowShell(t)
		deposit := s.bytesOnChain(s.run("deposit alice 30 --to carol %s", base))
		transfer := s.bytesOnChain(s.run("transfer alice bob 40 %s", base))
		s.reorg(deepReorg)
		s.run("transfer alice bob 39 --order %v %s", s.orderOf(transfer), base)
		s.run("deposit alice 29 --to carol --order %v %s", s.orderOf(deposit), base)
		s.base.Submit(s.ctx, deposit, transfer)
		s.wantBase(s.alice, startBase-68_00)
		s.run("transfer alice dave 1 %s", base)
	})

	t.Run("it is mined again", func(t *testing.T) {
		s, base := slowShell(t)
		first := s.run("transfer alice bob 40 %s", base)
		copied := s.bytesOnChain(first)
		s.reorg(deepReorg)
		s.fails(1, protocol.NotFound, "status %s %s", first.ID, base)
		s.must(s.base.Submit(s.ctx, copied)[0].Err)
		s.fails(1, "check_declined", "transfer alice bob 40 %s", base)
		s.run("transfer alice bob 1 %s", base)
		s.wantBase(s.bob, startBase+41_00)
	})

	t.Run("another machine takes its nonce", func(t *testing.T) {
		s, base := slowShell(t)
		first := s.run("transfer alice bob 40 %s", base)
		s.reorg(deepReorg)
		s.fails(1, protocol.NotFound, "status %s %s", first.ID, base)
		s.laptop().fails(4, protocol.OutcomeUnknown, "transfer alice carol 1 --order %s %s", first.Order, base) // there is no operator to ask
		s.wantBase(s.carol, startBase)
		s.laptop().run("transfer alice carol 1 --order %s --insist %s", first.Order, base)
		s.fails(1, protocol.NonceUsed, "transfer alice bob 40 %s", base) // a reorg could free the nonce again
		s.run("transfer alice dave 1 %s", base)
		s.skipTo(s.tip().Height + protocol.MaxReorgDepth)
		s.fails(1, "check_declined", "transfer alice bob 40 %s", base)
		s.run("transfer alice bob 40 %s", base)
		s.wantBase(s.bob, startBase+40_00)
	})
}

// The second device is told the order, and nothing else.
func TestADeclinedPaymentIsNotChargedBesideItsRepeatFromAnotherDevice(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	declined := w.laptop().payLiar("pay alice metro 20")
	declined.answer(protocol.InsufficientFunds, 1)
	w.shell().run("pay alice metro 20 --order %v", w.orderOf(declined.bytes))
	w.runAnyway(declined)
	w.wantConfirmed(w.alice, startRollup-20_00)
}

// The operator has confirmed it, and never posts it.
func TestAWaitEndsThoughAConfirmationIsFalse(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.laptop().payLiar("pay alice metro 1 --wait=final").answer(nil, 4)
}

// A program that takes its nonces from the operator can be led to any.
func TestAnotherDevicePaysFromAnAccountThatWasLedToAHighNonce(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.shell().run("pay alice metro 1 --nonce %d --wait=final", uint64(1<<62))
	w.shell().run("pay alice metro 2")
}

func TestAGatewaysRefusalSaysWhereItIsSafeToRepeat(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	status, got := s.try("pay alice metro 1000000")
	s.check(status == 1 && got.Error.Code == protocol.InsufficientFunds && strings.Contains(got.Error.Detail, "only from the same wallet, or with --order "+got.Order) && got.Order != "", got)
}

// Within one block the expiry is the same too, as --expiry makes it here.
func TestASecondPurchaseIsNotPassedOffAsTheFirst(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0] // with no base node, nothing is proved however slow the test is
	s.fails(1, protocol.InsufficientFunds, "pay alice metro 100000 %s", gateway)
	first := s.run("pay alice metro 2.75 --expiry 40000 %s", gateway)
	second := s.run("pay alice metro 2.75 --expiry 40000 %s", gateway)
	ticket := s.run("pay alice metro 2.75 --expiry 40000 --sign-only %s", gateway)
	s.check(second.ID != first.ID && ticket.ID != first.ID && ticket.ID != second.ID, "one ID for two purchases")
	s.run("pay alice bob 1 %s", gateway)
	w.wantConfirmed(w.alice, startRollup-6_50)
}

func TestAStatusThatCannotSeeAPaymentDoesNotDeclineIt(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	gateway := "--gateway " + w.net.File().Gateways[0]

	t.Run("the operator has forgotten it", func(t *testing.T) {
		s := w.shell().within(t)
		paid := s.run("pay alice metro 2.75 %s", gateway)
		forgetful := s.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
		s.fails(4, protocol.OutcomeUnknown, "status %s --gateway %s", paid.ID, forgetful)
		s.run("pay alice bob 1 %s", gateway)
		s.run("pay alice metro 2.75 %s", gateway)
	})

	for payment, nodes := range map[string]string{"pay bob metro 1": "", "pay bob metro 2": "--follower " + w.net.File().Followers[0]} {
		t.Run("it is not posted yet", func(t *testing.T) {
			s := w.shell().within(t)
			held := s.payLiar(payment)
			held.answer(nil, 0)
			request, err := protocol.DecodeRequest(protocol.Hash(held.bytes), protocol.WithoutPayerProof(held.bytes))
			s.must(err)
			s.fails(4, protocol.OutcomeUnknown, "status %v %s %s", request.ID(protocol.Hash(held.bytes)), w.baseNodesFlag(), nodes)
			s.runAnyway(held)
			s.run("pay bob carol 1 %s", gateway)
		})
	}

	t.Run("it was shown at a gate", func(t *testing.T) {
		s := w.shell().within(t)
		ticket := s.run("pay carol metro 2.75 --sign-only %s", gateway)
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		s.must(err)
		s.fails(4, protocol.OutcomeUnknown, "status %s %s", ticket.ID, w.baseNodesFlag())
		s.run("pay carol bob 1 %s", gateway)
		s.stops("pay carol metro 2.70 %s", gateway)
		s.wantConfirmed(w.carol, startRollup+2_00-3_75)
	})
}

// followerHidingFailure says that a request took effect where it failed.
func (w *world) followerHidingFailure(request answer) string {
	w.Helper()
	id, err := protocol.ParseHash(request.ID)
	w.must(err)
	var receipt *kestrelv1.Receipt
	w.until("its failure", func() bool {
		status, err := w.follower.Status(w.ctx, id)
		if err != nil {
			return false
		}
		receipt = status.Receipts[0]
		return receipt.Failure != ""
	})
	receipt.Failure = ""
	return w.lyingFollower(receipt)
}

// She hears of the failure from her payee, and never runs `status`.
func TestAForcedPaymentThatFailedIsNotChargedBesideItsRepeat(t *testing.T) {
	for name, test := range map[string]struct{ follower, liar, final bool }{
		"once it is final":          {final: true},
		"at once":                   {follower: true},
		"at once, with no follower": {},
		"at once, with a follower that says it took effect": {liar: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{})
			s := w.laptop()
			nodes := w.baseNodesFlag() + " --gateway " + w.net.File().Gateways[0]
			if test.follower {
				nodes += " --follower " + w.net.File().Followers[0]
			}
			forced := s.run("force pay alice metro %v %s", startRollup+1_00, nodes)
			queuedBy := w.tip().Height
			copied := w.bytesOnChain(forced)
			w.until("its run", func() bool {
				tip := w.tip()
				return tip.Settled.Clock >= queuedBy || !test.final && tip.Inbox.Clock >= queuedBy
			})
			if test.liar {
				nodes += " --follower " + w.followerHidingFailure(forced)
			}
			w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 3_00))
			s.check(s.answered("pay alice metro 1 %s", nodes).State == "confirmed", "the repeat")
			_, err := w.gate.Tap(w.ctx, copied)
			w.wantCode("the payee's copy", err, protocol.Declined)
		})
	}
}

// followerSaying is a follower whose feed has one message, and then one with the cursor "end".
func (w *world) followerSaying(message *kestrelv1.WatchResponse) string {
	watch := func(ctx context.Context, _ *connect.Request[kestrelv1.WatchRequest], stream *connect.ServerStream[kestrelv1.WatchResponse]) error {
		_ = stream.Send(message)
		_ = stream.Send(&kestrelv1.WatchResponse{Events: []*kestrelv1.Receipt{{Stage: kestrelv1.Stage_STAGE_OBSERVED}}, Cursor: "end"})
		<-ctx.Done()
		return nil
	}
	const path = kestrelv1.FollowerServiceWatchProcedure
	return w.liar(w.net.File().Followers[0], lies{path: connect.NewServerStreamHandler(path, watch)})
}

func TestAPaymentThatAFeedVoidedIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0] // with no base node, nothing is proved however slow the test is
	paid := s.run("pay alice metro 20 %s", gateway)
	show := func(message *kestrelv1.WatchResponse) {
		watch := s.start("watch alice %s --follower %s", gateway, w.followerSaying(message))
		watch.finalsUntilEnd()
		s.must(watch.process.Process.Kill()) // or it would connect again, and be told the same
	}
	posted := []*kestrelv1.Receipt{{Id: paid.ID, Stage: kestrelv1.Stage_STAGE_POSTED, Position: new(uint64(0)), BatchHeight: new(uint64(9))}}

	show(&kestrelv1.WatchResponse{Events: posted})
	show(&kestrelv1.WatchResponse{VoidAbove: new(uint64(8))})
	s.stops("pay alice metro 19 %s", gateway)
	s.run("pay alice bob 1 %s", gateway)
	show(&kestrelv1.WatchResponse{Events: posted})
	show(&kestrelv1.WatchResponse{VoidAbove: new(uint64(9))})
	s.run("pay alice metro 2 %s", gateway)
	w.wantConfirmed(w.alice, startRollup-23_00)
}

// failedInTheQueue waits until a forced request's failure is final, gives alice what it lacked, and returns its bytes.
func (w *world) failedInTheQueue(forced answer) []byte {
	w.Helper()
	queuedBy := w.tip().Height
	copied := w.bytesOnChain(forced)
	w.until("its run", func() bool { return w.tip().Settled.Clock >= queuedBy })
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 3_00))
	return copied
}

func TestAForcedPaymentIsChargedOnceThoughNoBaseNodeShowsHowItWent(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	copied := w.failedInTheQueue(s.run("force pay alice metro %v %s", startRollup+1_00, w.baseNodesFlag()))
	failing := w.liar(w.net.File().Base[0].API, lies{
		kestrelv1.BaseServiceGetRollupAccountProcedure: refuses(protocol.Unavailable),
		kestrelv1.BaseServiceGetReceiptsProcedure:      refuses(protocol.Unavailable),
	})
	for _, nodes := range []string{gateway, gateway + " --base " + failing} {
		s.run("pay alice metro 1 --order %v %s", w.orderOf(copied), nodes)
	}
	s.run("pay alice bob 1 %s", gateway)
	s.run("pay alice metro 1 --order %v %s %s", w.orderOf(copied), gateway, w.baseNodesFlag())
	w.wantConfirmed(w.metro, startRollup+1_00)
	_, err := w.gate.Tap(w.ctx, copied)
	w.wantCode("the payee's copy", err, protocol.NonceUsed)
}

func TestAForcedPaymentWhoseCommandWasKilledIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	ticket := w.laptop().run("force pay alice metro %v --expiry 40000 --sign-only %s", startRollup+1_00, w.baseNodesFlag())
	submitted := make(chan struct{})
	forcing := s.start("force pay alice metro %v --expiry 40000 --order %s --base %s", startRollup+1_00, ticket.Order, w.unansweringBase(submitted))
	select {
	case <-submitted:
	case <-w.ctx.Done():
		t.Fatal("it was never submitted")
	}
	s.must(forcing.process.Process.Kill())
	copied := w.failedInTheQueue(ticket) // the same bytes
	s.run("pay alice metro 1 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
	_, err := w.gate.Tap(w.ctx, copied)
	w.wantCode("the payee's copy", err, protocol.Declined)
}

// untilFirstNonceIsUsed waits until base nodes show that alice has used a plain nonce.
func (w *world) untilFirstNonceIsUsed() {
	w.Helper()
	w.until("its execution", func() bool {
		account, err := w.base.RollupAccount(w.ctx, w.alice.Key())
		return err == nil && account.Leaf.NextNonce > 0
	})
}

// Only a plain nonce outlives its failure, so this chain has no orders yet.
func TestAForcedPaymentThatFailedAndWasThenChargedIsNotRepeatedWithoutAWarning(t *testing.T) {
	w := newWorld(t, devnet.Config{Ownerless: true})
	s := w.laptop()
	forced := s.run("force pay alice metro %v %s", startRollup+1_00, w.baseNodesFlag())
	copied := w.failedInTheQueue(forced)
	s.answered("status %s %s", forced.ID, w.baseNodesFlag())
	_, err := w.gate.Tap(w.ctx, copied)
	w.must(err)
	w.untilFirstNonceIsUsed()
	s.fails(1, "check_declined", "pay alice metro 1 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
	s.run("pay alice metro 1 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
}

func TestStatusDoesNotDenyADeclinedPaymentThatWasChargedAfterAll(t *testing.T) {
	w := newWorld(t, devnet.Config{Ownerless: true})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	ticket := s.run("pay alice metro %v --sign-only %s", startRollup+1_00, gateway)
	s.fails(1, protocol.InsufficientFunds, "send %s %s", base64.StdEncoding.EncodeToString(ticket.Request), gateway)
	s.fails(1, protocol.NotFound, "status %s %s %s", ticket.ID, gateway, w.baseNodesFlag())
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 3_00))
	_, err := w.gate.Tap(w.ctx, ticket.Request)
	w.must(err)
	w.untilFirstNonceIsUsed()
	forgetful := "--gateway " + w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
	for _, nodes := range []string{forgetful, w.baseNodesFlag(), forgetful + " " + w.baseNodesFlag()} {
		s.fails(4, protocol.OutcomeUnknown, "status %s %s", ticket.ID, nodes)
	}
}

func TestAFeedVoidsAPaymentByAnyBlockThatItNamed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	gateway := "--gateway " + w.net.File().Gateways[0]
	for payer, receipt := range map[string]*kestrelv1.Receipt{
		"alice": {Stage: kestrelv1.Stage_STAGE_POSTED, Position: new(uint64(0)), BatchHeight: new(uint64(9))},
		"bob":   {Stage: kestrelv1.Stage_STAGE_OBSERVED, QueueHeight: new(uint64(10))},
	} {
		t.Run(receipt.Stage.String(), func(t *testing.T) {
			s := w.laptop().within(t)
			receipt.Id = s.run("pay %s metro 20 %s", payer, gateway).ID
			for _, message := range []*kestrelv1.WatchResponse{{Height: 10, Events: []*kestrelv1.Receipt{receipt}}, {Height: 11, VoidAbove: new(uint64(9))}} {
				watch := s.start("watch %s %s --follower %s", payer, gateway, w.followerSaying(message))
				watch.finalsUntilEnd()
				s.must(watch.process.Process.Kill())
			}
			s.stops("pay %s metro 19 %s", payer, gateway)
			s.wantConfirmed(namedRider(payer), startRollup-20_00)
		})
	}
}
