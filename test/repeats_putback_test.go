package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// In these tests a payee has said that nothing came, and somebody else then has the payment charged.

func TestAPaymentThatTheOperatorIsSilentAboutIsNotChargedBesideItsRepeat(t *testing.T) {
	knownbug.Open(t, "N400")
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	lost := s.payLiar("pay alice metro 20")
	lost.answer(nil, 0)
	silent := w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.Unavailable)})
	s.try("pay alice metro 19 --gateway %s %s", silent, w.baseNodesFlag())
	w.runAnyway(lost)
	balance, _, err := w.gate.Account(w.ctx, w.alice.Key())
	w.must(err)
	s.check(balance >= startRollup-20_00, balance)
}

func TestALostPaymentThatSomebodyHasPutBackStopsItsRepeat(t *testing.T) {
	knownbug.Open(t, "N400")
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	lost := s.payLiar("pay alice metro 20")
	lost.answer(nil, 0)
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 1)) // takes the position that it was confirmed at
	w.runAnyway(lost)
	s.fails(1, "check_declined", "pay alice metro 19 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
}

func TestEachOfTwoPaymentsThatWereDroppedAndThenChargedStopsItsRepeat(t *testing.T) {
	knownbug.Open(t, "N400")
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := w.net.File().Gateways[0]
	dropping := w.liar(gateway, lies{
		kestrelv1.GatewayServiceGetConfirmationProcedure: always(&kestrelv1.GetConfirmationResponse{Dropped: string(protocol.InsufficientFunds)}),
	})
	tickets := []answer{s.run("pay alice metro 20 --sign-only --gateway %s", gateway), s.run("pay alice metro 15 --sign-only --gateway %s", gateway)}
	for _, ticket := range tickets {
		s.try("status %s --gateway %s", ticket.ID, dropping)
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		w.must(err)
	}
	w.until("a base node to show both nonces as used", func() bool {
		account, err := w.base.RollupAccount(w.ctx, w.alice.Key())
		return err == nil && account.Leaf.NextNonce >= 2
	})
	for _, amount := range []int{20, 15} {
		stop := s.fails(1, "check_declined", "pay alice metro %d --gateway %s %s", amount, gateway, w.baseNodesFlag())
		t.Log(stop.Error.Detail)
	}
}
