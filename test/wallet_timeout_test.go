package test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Each call says how long the wallet would wait for it, so the verdict does not depend on the machine's speed.
func TestForcingLeavesMostOfItsTimeToTheBaseChain(t *testing.T) {
	const timeout = 11 * time.Second
	w := newWorld(t, devnet.Config{})
	useless := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		millis, err := strconv.Atoi(r.Header.Get("Connect-Timeout-Ms"))
		if wait := time.Duration(millis) * time.Millisecond; err != nil || wait > timeout/4 {
			t.Errorf("of %v, it would wait %v for %s (%v)", timeout, wait, r.URL.Path, err)
		}
		refuses(protocol.Malformed).ServeHTTP(out, r)
	})
	follower := w.liar(w.net.File().Followers[0], lies{
		kestrelv1.FollowerServiceGetHistoryProcedure: useless,
		kestrelv1.FollowerServiceGetAccountProcedure: useless,
	})
	gateway := w.liar(w.net.File().Gateways[0], lies{
		kestrelv1.GatewayServiceGetConfirmationProcedure:     useless,
		kestrelv1.GatewayServiceGetConfirmedAccountProcedure: useless,
	})
	s := w.laptop()
	s.run("pay alice metro 1 --gateway %s", w.net.File().Gateways[0])
	s.run("force pay alice metro 2 --timeout %v %s --follower %s --gateway %s", timeout, w.baseNodesFlag(), follower, gateway)
}

// Only the waits that the calls announce are judged. A busy machine may use up the command's time all the same.
func TestAPaymentWaitsLittleForABaseNodeThatHasNotAnswered(t *testing.T) {
	const timeout = 11 * time.Second
	w := newWorld(t, devnet.Config{})
	gateway := w.net.File().Gateways[0]
	useless := w.proxied(func(out http.ResponseWriter, r *http.Request, _ http.Handler) {
		millis, err := strconv.Atoi(r.Header.Get("Connect-Timeout-Ms"))
		wait := time.Duration(millis) * time.Millisecond
		if r.URL.Path != kestrelv1.BaseServiceGetChainProcedure && err == nil && wait > timeout/4 {
			t.Errorf("of %v, it would wait %v for %s", timeout, wait, r.URL.Path)
		}
		refuses(protocol.Malformed).ServeHTTP(out, r)
	})
	s := w.laptop()
	s.fails(1, protocol.InsufficientFunds, "pay alice metro %v --gateway %s", startRollup+1_00, gateway)
	status, got := s.try("pay alice metro 1 --timeout %v --base %s --gateway %s", timeout, useless, gateway)
	s.check(status == 0 || got.Error.Code == protocol.Unavailable || got.Error.Code == protocol.OutcomeUnknown, got)
}

// N1481. A busy machine can only shorten the wait that is announced.
func TestTheTimeForTheTermsComesOutOfTheTimeForTheAnswer(t *testing.T) {
	const documented, delay = 30 * time.Second, time.Second
	w := newWorld(t, oneNodeOfEach(), "base")
	slow := w.proxied(func(out http.ResponseWriter, r *http.Request, node http.Handler) {
		switch r.URL.Path {
		case kestrelv1.BaseServiceGetChainProcedure:
			time.Sleep(delay)
		case kestrelv1.BaseServiceSubmitProcedure:
			millis, err := strconv.Atoi(r.Header.Get("Connect-Timeout-Ms"))
			if wait := time.Duration(millis) * time.Millisecond; err != nil || delay+wait > documented {
				t.Errorf("after %v for the terms, it would wait %v for the answer (%v)", delay, wait, err)
			}
		}
		node.ServeHTTP(out, r)
	})
	s := w.laptop()
	s.run("force pay alice metro 1 --base %s", slow)
	signed := s.run("transfer alice metro 1 --sign-only %s", w.baseNodesFlag())
	s.run("send %s --base %s", base64.StdEncoding.EncodeToString(signed.Request), slow)
}

// N1481. Each sending has 30 s, so the count of them tells the time on any machine.
func TestAnOverloadGetsAPaymentOnlyOneSending(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	var attempts sync.Map
	overloaded := w.liar(w.net.File().Gateways[0], lies{rpc.FramedTapPath: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		conn, err := rpc.AcceptFramed(out, r, 1<<10)
		if err != nil {
			return
		}
		defer conn.Close()
		var tap kestrelv1.TapRequest
		for conn.Receive(&tap) == nil {
			response := &kestrelv1.TapResponse{Tag: tap.Tag}
			if tap.Tag != 0 {
				attempts.Store(tap.Attempt, true)
				response.Failure = rpc.Failure(protocol.Busy)
			}
			_ = conn.Send(response)
			_ = conn.Flush()
		}
	})})
	status, last := w.laptop().try("pay alice metro 1 --gateway %s", overloaded)
	sendings := 0
	for range attempts.Range {
		sendings++
	}
	if status == 0 || sendings != 1 {
		t.Errorf("it ended with %d after %d sendings: %+v", status, sendings, last)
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
