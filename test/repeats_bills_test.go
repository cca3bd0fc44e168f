package test

import (
	"encoding/base64"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1482.
func TestAnotherPurchaseDoesNotSendABillWithNoVerdict(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order, _ := s.payBillUnanswered()
	s.world.shell().run("pay alice metro 2 --order %s", s.run("order").Order)
	stop := s.fails(1, wallet.CheckUnanswered, "pay alice metro 1")
	s.check(stop.Order == order, stop)
	s.run("pay alice metro 1 --new")
	s.wantConfirmed(s.alice, startRollup-3_00)
	s.run("pay alice metro 2 --order %s", order) // she did owe both
	s.wantConfirmed(s.alice, startRollup-5_00)
}

// N1482.
func TestAPaymentWithNoVerdictIsNotSentOnceHerPayeeIsPaidInAnotherWay(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	for _, other := range []string{"transfer alice metro 2", "pay alice metro 2 --order " + w.shell().run("order").Order} {
		s := w.shell()
		gateway, held := s.holdingGateway()
		first := s.start("pay alice metro 2 --dir %s --gateway %s", s.net.File().Dir(), gateway)
		<-held
		s.must(first.process.Process.Kill())
		_ = first.process.Wait()
		s.run("%s", other)
		s.fails(1, wallet.CheckUnanswered, "pay alice metro 1")
	}
	w.wantConfirmed(w.alice, startRollup-2_00)
}

// N1584.
func TestARepeatThatLearnsNothingOfABillDoesNotLetTheNextPayAgain(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	s.payBillUnanswered()
	s.do("kill", "gateway:0")
	s.do("kill", "follower:0")
	s.fails(1, wallet.CheckUnanswered, "pay alice metro 2")
	s.do("start", "gateway:0")
	s.do("start", "follower:0")
	s.must(s.net.WaitReady(t.Context()))
	s.fails(1, wallet.CheckUnanswered, "pay alice metro 2")
}

// N1641 and N1642. Nobody knows of it, but the gateway that has its bytes can still pass them on.
func TestABillThatIsNotFoundStopsEveryRepeat(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	order, request := s.payBillUnanswered()
	for range 2 {
		s.wantDetail(s.fails(1, wallet.CheckUnanswered, "pay alice metro 2"), "may yet be", "--new", order)
	}
	s.fails(1, protocol.NotFound, "status %v", s.idOf(request))
	s.fails(1, wallet.CheckUnanswered, "pay alice metro 2")
	s.world.shell().run("send %s", base64.StdEncoding.EncodeToString(request))
	s.wantDetail(s.fails(1, wallet.CheckUnanswered, "pay alice metro 2"), "has been taken")
	s.wantConfirmed(s.alice, startRollup-2_00)
	s.run("pay alice metro 1")
}

func (s shell) idOf(encoded []byte) protocol.Hash {
	chain := protocol.Hash(encoded)
	request, err := protocol.DecodeRequest(chain, encoded)
	s.must(err)
	return request.ID(chain)
}

// N1483.
func TestABillThatAnotherKindOfRequestHasPaidIsCalledPaid(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	for first, second := range map[string]string{
		"deposit alice 5 --to bob":  "transfer alice bob 5",
		"transfer alice bob 5":      "deposit alice 5 --to bob",
		"withdraw alice 5 --to bob": "pay alice bob 5",
	} {
		paid := s.run("%s --order %s", first, s.run("order").Order)
		s.wantDetail(s.fails(1, wallet.AlreadyPaid, "%s --order %s", second, paid.Order), paid.ID)
	}
	burnt := s.run("withdraw alice 5 --to bob --wait=final")
	s.world.shell().fails(1, wallet.AlreadyPaid, "pay alice bob 5 --order %s", burnt.Order)
}

// N1640.
func TestABillWithNoVerdictStopsNothingOnceItCanNeverBeCharged(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	expiry := s.tip().Height + 200
	gateway, held := s.holdingGateway()
	first := s.start("pay alice metro 2 --order %s --expiry %d --dir %s --gateway %s", s.run("order").Order, expiry, s.net.File().Dir(), gateway)
	<-held
	s.must(first.process.Process.Kill())
	_ = first.process.Wait()
	s.mineUpTo(expiry + protocol.MinDeadline + 3*protocol.FinalityDepth)
	s.run("pay alice metro 2")
	s.wantConfirmed(s.alice, startRollup-2_00)
}

// N1643.
func TestAPaymentToHerselfIsNoWithdrawal(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	paid := s.run("pay alice alice 5 --order %s --wait=posted", s.run("order").Order)
	for _, device := range []shell{s, s.world.shell()} {
		device.fails(1, protocol.NonceUsed, "withdraw alice 5 --order %s", paid.Order)
		device.fails(1, wallet.AlreadyPaid, "pay alice alice 6 --order %s", paid.Order)
	}
}

// N1645. Only the operator and followers know of a payment that is just confirmed.
func TestABaseNodesDenialOfABillLetsNoRepeatPayAgain(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	_, request := s.payBillUnanswered()
	s.world.shell().run("send %s", base64.StdEncoding.EncodeToString(request))
	s.do("kill", "gateway:0")
	s.do("kill", "follower:0")
	for range 2 {
		s.fails(1, wallet.CheckUnanswered, "force pay alice metro 2 %s", s.baseNodesFlag())
	}
}
