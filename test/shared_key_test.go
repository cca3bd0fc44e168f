package test

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// J19.
func TestAWalletDoesNotCountOnToANonceThatAnOlderOneHasTaken(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	for _, kind := range []string{"pay", "transfer"} {
		last, err := protocol.ParseOrderName(s.run("%s alice metro 1", kind).Order)
		s.must(err)
		s.world.shell().run("%s alice metro 2 --nonce %d", kind, last.Order.Next().Try(0))
		s.run("%s alice metro 3", kind)
	}
	s.wantConfirmed(s.alice, startRollup-6_00)
	s.wantBase(s.alice, startBase-6_00)
}

// J18.
func TestATicketDoesNotTakeAnOrderThatOtherDevicesHaveCrowdedOut(t *testing.T) {
	w := newWorld(t, forgetful())
	for _, nodes := range []string{"--gateway " + w.net.File().Gateways[0], "--dir " + w.net.File().Dir()} {
		s := w.laptop()
		first := s.run("pay alice metro 1 --sign-only %s", nodes)
		s.crowdOut(s.alice, s.orderOf(first.Request).Next())
		s.final(s.tapped(s.sign(protocol.KindPay, s.bob, s.metro, 1)))
		_, err := s.gate.Tap(s.ctx, s.run("pay alice metro 1 --sign-only %s", nodes).Request)
		s.must(err)
	}
}

// J18. Base nodes learn of it only 40 blocks later.
func TestATicketDoesNotTakeAnOrderThatHasJustBeenCrowdedOut(t *testing.T) {
	s := newWorld(t, forgetful()).shell()
	next := s.orderOf(s.run("pay alice metro 1 --sign-only").Request).Next()
	s.until("the height of the other devices' orders", func() bool { return s.tip().Height > next.Height()+10 })
	s.crowdOut(s.alice, next)
	var ticket answer
	s.until("a ticket that did not give up on the operator", func() bool {
		began := time.Now()
		ticket = s.run("pay alice metro 1 --sign-only")
		return time.Since(began) < time.Second || s.orderOf(ticket.Request).Height() != next.Height()
	})
	_, err := s.gate.Tap(s.ctx, ticket.Request)
	s.must(err)
}
