package test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// In these tests the rider hears of a setback from her payee, and her wallet has seen nothing of it.

func TestWhatAReorgDroppedUnseenIsNotChargedBesideItsRepeat(t *testing.T) {
	for _, line := range []string{"force pay alice metro 20", "transfer alice metro 20", "deposit alice 20 --to metro"} {
		for how, signal := range map[string]os.Signal{"interrupted": os.Interrupt, "killed": os.Kill, "only signed": nil} {
			t.Run(strings.Fields(line)[0]+"/"+how, func(t *testing.T) {
				s, base := slowShell(t)
				insist := signal != nil && !strings.HasPrefix(line, "force") // base money for another wallet's order, with no operator to ask
				var first answer
				if signal == nil {
					first = s.run("%s --sign-only %s", line, base)
					s.must(s.base.Submit(s.ctx, first.Request)[0].Err)
				} else {
					first = s.laptop().run("%s --expiry 40000 --sign-only %s", line, base) // the same bytes
					submitted := make(chan struct{})
					command := s.start("%s --expiry 40000 --order %s --insist=%t --base %s", line, first.Order, insist, s.unansweringBase(submitted))
					select {
					case <-submitted:
					case <-s.ctx.Done():
						t.Fatal("it was never submitted")
					}
					s.must(command.process.Process.Signal(signal))
					_ = command.process.Wait()
				}
				s.reorg(deepReorg)
				if insist {
					s.fails(4, protocol.OutcomeUnknown, "%s --order %s %s", line, first.Order, base)
					s.wantBase(s.alice, startBase)
				}
				repeat := s.bytesOnChain(s.run("%s --order %s --insist=%t %s", line, first.Order, insist, base))
				s.check(s.orderOf(repeat) == s.orderOf(first.Request), "the repeat has an order of its own")
				next := s.bytesOnChain(s.run("%s %s", line, base))
				s.check(s.orderOf(next) != s.orderOf(repeat), "a further one has the repeat's order")
			})
		}
	}
}

func TestWithNoReorgARequestThatIsNotYetSentKeepsItsNonce(t *testing.T) {
	s, base := slowShell(t)
	s.reorg(deepReorg) // which comes before, and so does not count
	kept := s.run("transfer alice bob 20 --sign-only %s", base)
	s.run("transfer alice bob 21 %s", base)
	s.must(s.base.Submit(s.ctx, kept.Request)[0].Err)
	s.wantBase(s.bob, startBase+41_00)
}

func TestAForcedPaymentThatAnotherSubmittedIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	signed := s.run("force pay alice metro %v --sign-only %s", startRollup+1_00, w.baseNodesFlag())
	w.must(w.base.Submit(w.ctx, signed.Request)[0].Err)
	copied := w.failedInTheQueue(signed)
	s.run("pay alice metro 1 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
	_, err := w.gate.Tap(w.ctx, copied)
	w.wantCode("the payee's copy", err, protocol.Declined)
}

func TestStatusDoesNotDenyAPaymentThatTheWalletHasWarnedOf(t *testing.T) {
	w := newWorld(t, devnet.Config{Ownerless: true})
	s := w.laptop()
	gateway := "--gateway " + w.net.File().Gateways[0]
	ticket := s.run("pay alice metro %v --sign-only %s", startRollup+1_00, gateway)
	s.fails(1, protocol.InsufficientFunds, "send %s %s", base64.StdEncoding.EncodeToString(ticket.Request), gateway)
	w.tap(w.sign(protocol.KindPay, w.bob, w.alice, 3_00))
	_, err := w.gate.Tap(w.ctx, ticket.Request)
	w.must(err)
	w.untilFirstNonceIsUsed()
	s.fails(1, "check_declined", "pay alice metro 1 %s %s", gateway, w.baseNodesFlag())
	s.run("pay alice metro 1 %s %s", gateway, w.baseNodesFlag())
	forgetful := "--gateway " + w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: refuses(protocol.NotFound)})
	for _, nodes := range []string{forgetful, w.baseNodesFlag(), forgetful + " " + w.baseNodesFlag()} {
		s.fails(4, protocol.OutcomeUnknown, "status %s %s", ticket.ID, nodes)
	}
}

// proxied stands for the first base node, and gives each call to a function that can pass it on.
func (w *world) proxied(handle func(out http.ResponseWriter, r *http.Request, node http.Handler)) string {
	target, err := url.Parse(rpc.URL(w.net.File().Base[0].API))
	w.must(err)
	node := httputil.NewSingleHostReverseProxy(target)
	node.Transport = rpc.NewTransport(nil)
	node.ErrorHandler = func(out http.ResponseWriter, _ *http.Request, _ error) { out.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { handle(out, r, node) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	w.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestARiderFarFromTheBaseNodesPaysAfterManyForcedPayments(t *testing.T) {
	w := newWorld(t, roomy())
	s := w.laptop()
	for range 10 {
		s.run("force pay alice metro 2.75 %s", w.baseNodesFlag())
	}
	queuedBy := w.tip().Height
	w.until("finality", func() bool { return w.tip().Settled.Clock >= queuedBy })
	far := w.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		time.Sleep(300 * time.Millisecond)
		node.ServeHTTP(out, r)
	})
	s.answered("pay alice metro 2.75 --timeout 2m --gateway %s --base %s", w.net.File().Gateways[0], far)
	w.wantConfirmed(w.alice, startRollup-11*2_75)
}

func TestAConfirmedPaymentThatIsGoneIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	for payer, told := range map[string]http.Handler{
		"alice": always(&kestrelv1.GetConfirmationResponse{Dropped: string(protocol.InsufficientFunds)}),
		"bob":   refuses(protocol.NotFound),
		"carol": refuses(protocol.RecordsLost),
	} {
		t.Run(payer, func(t *testing.T) {
			s := w.laptop().within(t)
			gone := s.payLiar("pay " + payer + " metro 20")
			gone.answer(nil, 0)
			gateway := w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: told})
			s.run("pay %s metro 19 --order %v --gateway %s %s", payer, s.orderOf(gone.bytes), gateway, w.baseNodesFlag())
			_, err := w.gate.Tap(w.ctx, gone.bytes)
			s.wantCode("the payee's copy", err, protocol.NonceUsed)
		})
	}
}

// The ticket never reaches the honest operator before its repeat, as if that had dropped it.
func TestATicketThatWasConfirmedAndIsGoneIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	saying := func(told http.Handler) string {
		return "--gateway " + w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmationProcedure: told})
	}
	honest := "--gateway " + w.net.File().Gateways[0]

	t.Run("dropped", func(t *testing.T) {
		s := w.laptop().within(t)
		ticket := s.run("pay alice metro 20 --sign-only %s", honest)
		s.run("pay alice metro 19 --order %s %s", ticket.Order, saying(always(&kestrelv1.GetConfirmationResponse{Dropped: string(protocol.InsufficientFunds)})))
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		s.wantCode("the payee's copy", err, protocol.NonceUsed)
	})

	t.Run("lost, after status has shown it", func(t *testing.T) {
		s := w.laptop().within(t)
		ticket := s.run("pay bob metro 20 --sign-only %s", honest)
		s.run("status %s %s", ticket.ID, saying(always(&kestrelv1.GetConfirmationResponse{})))
		s.run("pay bob metro 19 --order %s %s %s", ticket.Order, honest, w.baseNodesFlag())
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		s.wantCode("the payee's copy", err, protocol.NonceUsed)
	})

	t.Run("unspent", func(t *testing.T) {
		s := w.laptop().within(t)
		ticket := s.run("pay carol metro 20 --sign-only %s", honest)
		s.run("pay carol metro 19 %s %s", honest, w.baseNodesFlag())
		_, err := w.gate.Tap(w.ctx, ticket.Request)
		s.must(err)
	})
}

func TestSweepIsNotUndoneByAReorgThatItDoesNotSee(t *testing.T) {
	s, _ := slowShell(t)
	var unseen sync.RWMutex // the sweep sees nothing of what happens while this is locked
	slow := s.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == kestrelv1.BaseServiceGetBaseAccountsProcedure {
			unseen.RLock()
			defer unseen.RUnlock()
		}
		node.ServeHTTP(out, r)
	})
	whileUnseen := func(happen func()) {
		unseen.Lock()
		defer unseen.Unlock()
		happen()
	}
	s.run("key new lost")
	s.skipTo(2 * protocol.FinalityDepth)
	sweep := s.start("sweep lost bob --base %s", slow)
	sweep.step("settle")
	whileUnseen(func() {
		s.run("transfer alice lost 20 %s", s.baseNodesFlag())
		s.skipTo(s.tip().Height + protocol.MaxReorgDepth)
	})
	moved := s.bytesOnChain(sweep.step("moved"))
	sweep.step("settle")
	whileUnseen(func() { // the transfer is mined again, much later
		s.reorg(client.Reorg{Depth: 20, Orphans: client.OrphansDrop})
		s.skipTo(s.tip().Height + 30)
		s.base.Submit(s.ctx, moved)
	})
	var last answer
	for sweep.lines.Decode(&last) == nil && !last.Complete {
	}
	s.check(last.Complete, last)
	s.reorg(deepReorg)
	s.wantBase(s.bob, startBase+20_00)
}

func TestAHistoryDoesNotBringBackAWarningThatWasGiven(t *testing.T) {
	w := newWorld(t, devnet.Config{Ownerless: true})
	s := w.shell()
	forced := s.run("force pay alice metro %v", startRollup+1_00)
	w.failedInTheQueue(forced)
	w.untilFollowersShowFailure(forced)
	s.run("history alice")
	w.shell().run("pay alice metro 1 --order %s", forced.Order)
	w.untilFirstNonceIsUsed()
	s.fails(1, "check_declined", "pay alice metro 0.50")
	s.run("history alice")
	s.run("pay alice metro 0.50")
}

// To the wallet, a request that is only signed is like one that a command beside this one is sending.
func TestAnOrderDoesNotPassForOneThatWasOnItsWayDuringAReorg(t *testing.T) {
	s, base := slowShell(t)
	first := s.run("transfer alice bob 5 --sign-only %s", base)
	s.reorg(client.Reorg{Depth: 1})
	s.run("transfer alice bob 5 %s", base)
	s.run("send %s %s", base64.StdEncoding.EncodeToString(first.Request), base)
	s.run("transfer alice bob 5 %s", base)
	s.wantBase(s.bob, startBase+15_00)
}

func TestAReorgBeforeARequestIsSignedDoesNotRetractIt(t *testing.T) {
	config := roomy()
	config.Genesis.Params.Fees = protocol.Fees{Account: unlisted(0).Key(), Flat: 1, Opening: 1_00} // so that the command asks about the payee
	s := newWorld(t, config, "base").laptop()
	s.waitBlocks(1) // the genesis cannot be replaced
	var once sync.Once
	reorged := make(chan error, 1)
	late := s.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == kestrelv1.BaseServiceGetBaseAccountsProcedure { // the command has its terms by now
			once.Do(func() {
				_, err := s.base.Reorg(s.ctx, client.Reorg{Depth: 1})
				reorged <- err
			})
		}
		node.ServeHTTP(out, r)
	})
	first := s.run("transfer alice bob 5 --sign-only --base %s", late)
	s.check(len(reorged) == 1, "no reorg")
	s.must(<-reorged)
	second := s.run("transfer alice bob 6 --sign-only --base %s", late)
	s.check(s.orderOf(first.Request) != s.orderOf(second.Request), "the two have one order")
}
