package test

import (
	"encoding/base64"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// insist wants a command to stop however often it is run, and then runs it with the flag that the stop names.
func (s shell) insist(format string, args ...any) answer {
	s.Helper()
	s.fails(1, "check_declined", format, args...)
	stop := s.fails(1, "check_declined", format, args...)
	flag := regexp.MustCompile(`--nonce \d+`).FindString(stop.Error.Detail)
	s.check(flag != "", stop)
	return s.run(format+" "+flag, args...)
}

// The operator confirms the payment to carol, and never posts it. So no base node shows the nonce as used, however slow the test is.
func TestARepeatThatNobodyWillRefuseStopsIfItsNonceIsTaken(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	nodes := w.baseNodesFlag() + " --gateway " + w.net.File().Gateways[0]
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, nodes)
	taken := s.payLiar("pay alice carol 1")
	taken.answer(nil, 0)
	nonce := s.nonceOf(protocol.WithoutPayerProof(taken.bytes))

	ticket := s.insist("pay alice metro 3 --sign-only %s", nodes)
	s.check(s.nonceOf(ticket.Request) == nonce, "the ticket could be charged beside the declined payment")

	forced := s.insist("force pay alice metro 7 %s", nodes)
	s.check(s.nonceOf(w.bytesOnChain(forced)) == nonce, "the forced payment could be charged beside the declined one")
	queuedBy := w.tip().Height
	w.until("its run", func() bool { return w.tip().Settled.Clock >= queuedBy })
	w.wantConfirmed(w.metro, startRollup+7_00)
}

func TestAForcedRepeatStopsOnceIfAnotherInTheQueueHasItsNonce(t *testing.T) {
	s, base := slowShell(t)
	refusing := s.liar(s.net.File().Base[0].API, lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.InsufficientFunds)})
	s.fails(1, protocol.InsufficientFunds, "force pay alice metro 7 --base %s", refusing)
	s.run("force pay alice carol 1 %s", base)
	s.fails(1, "check_declined", "force pay alice metro 6 %s", base)
}

// The first is on its way during a reorg. The second stops, and the third has been told nothing.
func TestAThirdCommandDoesNotPassForOneThatWasOnItsWayDuringAReorg(t *testing.T) {
	s, base := slowShell(t)
	s.run("force pay alice metro 5 --sign-only %s", base)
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
	s.check(exit != 0 || s.nonceOf(s.bytesOnChain(third)) != 0, "it took the first one's nonce in silence")
}

func TestARepeatStopsOnceIfAConfirmedTicketHasItsNonce(t *testing.T) {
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
	if status, ticket := s.try("pay alice metro 3 --sign-only %s", nodes); status == 0 && s.nonceOf(ticket.Request) == s.nonceOf(rival.Request) {
		t.Error("it printed a ticket with the nonce of one that status has shown as confirmed")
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
	if status, second := s.try("force pay alice carol 7 %s", base); status == 0 && s.nonceOf(s.bytesOnChain(second)) == s.nonceOf(encoded) {
		t.Error("it ended with 0, and has the nonce of one that status has shown in the queue")
	}
}

func TestAPaymentAtTheOperatorDoesNotVoidARivalInSilence(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v %s", startRollup+1_00, gateway)
	ticket := s.run("pay alice carol 1 --sign-only %s", gateway)
	s.fails(1, "check_declined", "pay alice metro 3 %s", gateway)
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
	s.fails(1, "check_declined", "pay alice metro 20 --sign-only %s", gateway)
	_, err = w.gate.Tap(w.ctx, s.run("pay alice carol 1 --sign-only %s", gateway).Request)
	w.must(err)
	s.fails(1, protocol.NonceUsed, "pay alice metro 19 %s", gateway)
}

func TestATransferIsNotOnlySignedWithTheNonceOfOneInABlock(t *testing.T) {
	s, base := slowShell(t)
	s.fails(1, protocol.InsufficientFunds, "transfer alice metro %v %s", startBase+1_00, base)
	s.run("transfer alice carol 1 %s", base)
	status, repeat := s.try("transfer alice metro 3 --sign-only %s", base) // on a slow machine the nonce is let go by now
	s.check(status == 0 && s.nonceOf(repeat.Request) != 0 || repeat.Error.Code == "check_declined", repeat)
}

func TestARivalThatAReorgHasDroppedHoldsUpNoRepeat(t *testing.T) {
	s, base := slowShell(t)
	refusing := s.liar(s.net.File().Base[0].API, lies{kestrelv1.BaseServiceSubmitProcedure: refuses(protocol.InsufficientFunds)})
	s.fails(1, protocol.InsufficientFunds, "force pay alice metro 7 --base %s", refusing)
	rival := s.bytesOnChain(s.run("force pay alice carol 1 %s", base))
	s.reorg(deepReorg)
	repeat := s.bytesOnChain(s.run("force pay alice metro 6 %s", base))
	s.check(s.nonceOf(repeat) == s.nonceOf(rival), "the repeat has a nonce of its own")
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
