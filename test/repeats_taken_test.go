package test

import (
	"encoding/base64"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The operator confirms the payment to carol, and never posts it.
func TestARepeatThatNobodyWillRefuseKeepsItsOrder(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	nodes := w.baseNodesFlag() + " --gateway " + w.net.File().Gateways[0]
	declined := s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, nodes)
	taken := s.payLiar("pay alice carol 1")
	taken.answer(nil, 0)
	s.check(s.orderOf(taken.bytes).String() != declined.Order, "a repeat would void the payment to carol")

	forced := s.run("force pay alice metro 7 %s", nodes)
	s.check(s.orderOf(w.bytesOnChain(forced)).String() == declined.Order, "the forced payment could be charged beside the declined one")
	queuedBy := w.tip().Height
	status, ticket := s.try("pay alice metro 3 --sign-only --order %s %s", declined.Order, nodes)
	s.check(status != 0 || s.orderOf(ticket.Request).String() == declined.Order, "the ticket could be charged beside the declined payment")
	w.until("its run", func() bool { return w.tip().Settled.Clock >= queuedBy })
	w.wantConfirmed(w.metro, startRollup+7_00)
}

func TestAForcedRepeatVoidsNoOtherInTheQueue(t *testing.T) {
	s, base := slowShell(t)
	refusing := s.liar(s.net.File().Base[0].API, lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.InsufficientFunds)})
	declined := s.fails(1, protocol.InsufficientFunds, "force pay alice metro 7 --base %s", refusing)
	other := s.run("force pay alice carol 1 %s", base)
	repeat := s.run("force pay alice metro 6 %s", base)
	s.check(repeat.Order == declined.Order && repeat.Order != other.Order, repeat)
}

// The first is on its way during a reorg. The other two run side by side.
func TestAThirdCommandDoesNotPassForOneThatWasOnItsWayDuringAReorg(t *testing.T) {
	s, base := slowShell(t)
	first := s.run("force pay alice metro 5 --sign-only %s", base)
	s.reorg(client.Reorg{Depth: 1})
	var once sync.Once
	started := make(chan struct{})
	stopped := make(chan struct{})
	late := s.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == kestrelv1.BaseServiceGetChainProcedure {
			once.Do(func() { close(started) })
			<-stopped
		}
		node.ServeHTTP(out, r)
	})
	var second sync.WaitGroup
	second.Go(func() {
		defer close(stopped)
		<-started
		s.try("force pay alice metro 5 %s", base)
	})
	exit, third := s.try("force pay alice metro 5 --base %s", late)
	once.Do(func() { close(started) })
	second.Wait()
	s.check(exit == 0 && s.orderOf(s.bytesOnChain(third)) != s.orderOf(first.Request), "it took the first one's order in silence")
}

func TestARepeatDoesNotTakeAConfirmedTicketsOrder(t *testing.T) {
	config := roomy()
	config.Genesis.Params.BlockTime = 150 * time.Millisecond
	w := newWorld(t, config)
	s := w.laptop()
	nodes := w.baseNodesFlag() + " --gateway " + w.net.File().Gateways[0] + " --follower " + w.net.File().Followers[0]
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, nodes)
	rival := s.run("pay alice carol 1 --sign-only %s", nodes)
	_, err := w.gate.Tap(w.ctx, rival.Request)
	w.must(err)
	s.run("status %s %s", rival.ID, nodes)
	if status, ticket := s.try("pay alice metro 3 --sign-only %s", nodes); status == 0 && s.orderOf(ticket.Request) == s.orderOf(rival.Request) {
		t.Error("it printed a ticket with the order of one that status has shown as confirmed")
	}
}

func TestAPaymentDoesNotTakeTheNonceOfOneThatStatusShowsBackInTheQueue(t *testing.T) {
	s := newWorld(t, roomy()).laptop()
	s.waitBlocks(1)
	s.skipTo(protocol.MaxReorgDepth)
	base := s.baseNodesFlag()
	first := s.run("force pay alice metro 5 %s", base)
	encoded := s.bytesOnChain(first)
	s.reorg(deepReorg)
	s.fails(1, protocol.NotFound, "status %s %s", first.ID, base)
	s.laptop().run("send --force %s %s", base64.StdEncoding.EncodeToString(encoded), base)
	s.run("status %s %s", first.ID, base)
	for _, payee := range []string{"carol", "metro"} {
		second := s.run("force pay alice %s 7 %s", payee, base)
		s.check(s.orderOf(s.bytesOnChain(second)) != s.orderOf(encoded), "it has the order of one that status has shown in the queue")
	}
}

func TestAPaymentAtTheOperatorDoesNotVoidARivalInSilence(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, gateway)
	ticket := s.run("pay alice carol 1 --sign-only %s", gateway)
	s.run("pay alice metro 3 %s", gateway)
	_, err := w.gate.Tap(w.ctx, ticket.Request)
	w.must(err)
}

func TestATicketDoesNotTakeTheNonceOfADeclinedPaymentThatIsNowConfirmed(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0] // with no base node, nothing is proved however slow the test is
	declined := s.payLiar("pay alice metro 20")
	declined.answer(protocol.InsufficientFunds, 1)
	_, err := w.gate.Tap(w.ctx, declined.bytes)
	w.must(err)
	_, err = w.gate.Tap(w.ctx, w.shell().run("pay alice metro 20 --sign-only --order %v", s.orderOf(declined.bytes)).Request)
	s.wantCode("a ticket for the same order", err, protocol.NonceUsed)
	_, err = w.gate.Tap(w.ctx, w.laptop().run("pay alice metro 20 --sign-only --insist --order %v %s", s.orderOf(declined.bytes), gateway).Request)
	s.wantCode("one from a wallet that knows only a gateway", err, protocol.NonceUsed)
	_, err = w.gate.Tap(w.ctx, s.run("pay alice carol 1 --sign-only %s", gateway).Request)
	w.must(err)
	s.stops("pay alice metro 19 %s", gateway)
	w.wantConfirmed(w.metro, startRollup+20_00)
}

func TestATransferIsNotOnlySignedWithTheNonceOfOneInABlock(t *testing.T) {
	s, base := slowShell(t)
	declined := s.fails(1, protocol.InsufficientFunds, "transfer alice metro %v %s", startBase+1_00, base)
	s.run("transfer alice carol 1 %s", base)
	s.post(s.run("transfer alice metro 3 --sign-only --order %s %s", declined.Order, base).Request)
}

func TestARivalThatAReorgHasDroppedHoldsUpNoRepeat(t *testing.T) {
	s, base := slowShell(t)
	refusing := s.liar(s.net.File().Base[0].API, lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.InsufficientFunds)})
	declined := s.fails(1, protocol.InsufficientFunds, "force pay alice metro 7 --base %s", refusing)
	s.run("force pay alice carol 1 %s", base)
	s.reorg(deepReorg)
	repeat := s.bytesOnChain(s.run("force pay alice metro 6 %s", base))
	s.check(s.orderOf(repeat).String() == declined.Order, "the repeat has an order of its own")
}

func TestATicketThatReplacesAnotherByHandIsRemembered(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, gateway)
	ticket := s.run("pay alice metro 21 --sign-only --nonce 0 %s", gateway)
	s.run("pay alice carol 1 %s", gateway)
	_, err := w.gate.Tap(w.ctx, ticket.Request)
	w.must(err)
}
