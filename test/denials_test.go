package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestStatusDoesNotDenyBaseMoneyWithNoBaseNode(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	// These deny it at once, where a real follower that lags would say to try again.
	gateway := "--gateway " + w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
	follower := "--follower " + w.lyingFollower(&kestrelv1.Receipt{})
	transfer := s.run("transfer alice bob 40 --wait=final %s", w.baseNodesFlag())
	deposit := s.run("deposit alice 30 %s", w.baseNodesFlag())
	for _, id := range []string{transfer.ID, deposit.ID} {
		for _, nodes := range []string{gateway, follower, gateway + " " + follower} {
			s.fails(4, protocol.OutcomeUnknown, "status %s %s", id, nodes)
		}
	}
	s.run("transfer alice dave 1 %s", w.baseNodesFlag())
}

// N486. The second request to a payee makes the wallet forget the first, which no reorg can reach.
func TestStatusDoesNotDenyForgottenBaseMoneyWithNoBaseNode(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	gateway := "--gateway " + w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
	follower := "--follower " + w.lyingFollower(&kestrelv1.Receipt{})
	for _, order := range []string{"transfer alice bob", "deposit alice"} {
		s := w.laptop()
		first := s.run("%s 1 %s", order, w.baseNodesFlag())
		s.skipTo(s.tip().Height + protocol.MaxReorgDepth + 1)
		s.run("%s 2 %s", order, w.baseNodesFlag())
		for _, nodes := range []string{gateway, follower, gateway + " " + follower} {
			s.fails(4, protocol.OutcomeUnknown, "status %s %s", first.ID, nodes)
		}
	}
}
