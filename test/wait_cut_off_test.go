package test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1433. The first answer after the cut is the chain's height.
func TestAWaitThatWasCutOffAsksAgainBeforeItGivesUp(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	var isCut, mayMend atomic.Bool
	link := func(node string) string {
		target, err := url.Parse(rpc.URL(node))
		w.must(err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		return w.liar(node, lies{"POST /": http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if mayMend.Load() && r.URL.Path == kestrelv1.BaseServiceGetChainProcedure {
				defer isCut.Store(false)
			} else if isCut.Load() && strings.Contains(r.URL.Path, "/Get") { // and not the payment, whose answer may be late
				refuses(protocol.Malformed)(out, r)
				return
			}
			proxy.ServeHTTP(out, r)
		})})
	}
	waiting := w.laptop().start("pay alice metro 2 --wait=final --base %s --gateway %s", link(w.api("base:0")), link(w.net.File().Gateways[0]))
	w.until("its confirmation", func() bool {
		balance, _, err := w.gate.Account(w.ctx, w.alice.Key())
		return err == nil && balance < startRollup
	})
	isCut.Store(true)
	w.waitBlocks(protocol.MinDeadline + 2*protocol.FinalityDepth + 20)
	mayMend.Store(true)
	waiting.wantStatus(0)
}
