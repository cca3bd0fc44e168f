package test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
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
