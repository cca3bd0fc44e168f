package test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/follower/webproxy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// browser calls one origin as a page does: in JSON, over HTTP/1.1.
type browser struct {
	origin   string
	base     kestrelv1.BaseServiceClient
	gateway  kestrelv1.GatewayServiceClient
	explorer kestrelv1.ExplorerServiceClient
	console  kestrelv1.ConsoleServiceClient
}

func visit(origin string) browser {
	c := http.DefaultClient
	json := connect.WithProtoJSON()
	return browser{
		origin, kestrelv1.NewBaseServiceClient(c, origin, json), kestrelv1.NewGatewayServiceClient(c, origin, json),
		kestrelv1.NewExplorerServiceClient(c, origin, json), kestrelv1.NewConsoleServiceClient(c, origin, json),
	}
}

func (b browser) settings(w *world) (settings webproxy.Settings) {
	response, err := http.Get(b.origin + webproxy.ConfigPath)
	w.must(err)
	defer response.Body.Close()
	w.must(json.NewDecoder(response.Body).Decode(&settings))
	return settings
}

// post returns the HTTP status of an empty call.
func (b browser) post(w *world, procedure string, headers map[string]string) int {
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, b.origin+procedure, strings.NewReader("{}"))
	w.must(err)
	request.Header.Set("Content-Type", "application/json")
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	request.Host = headers["Host"]
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	defer response.Body.Close()
	return response.StatusCode
}

// untilSolvent polls the overview for a condition, and checks P1 in every answer.
func (b browser) untilSolvent(w *world, what string, holds func(*kestrelv1.GetOverviewResponse) bool) {
	w.Helper()
	w.until(what, func() bool {
		overview, err := b.explorer.GetOverview(w.ctx, &kestrelv1.GetOverviewRequest{})
		if m := overview.GetMoney(); err == nil && m.Uncredited+m.Balances+m.Unclaimed+m.Claimed != m.Locked {
			w.Fatalf("P1: the money does not add up: %v", m)
		}
		return err == nil && holds(overview)
	})
}

func TestAFollowerHasNoButtons(t *testing.T) {
	w := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1})
	page := visit("http://" + w.net.File().Followers[0])
	if settings := page.settings(w); settings.Controls || !settings.Operator || settings.Chain != w.chain {
		t.Errorf("the settings are %+v", settings)
	}
	forbidden := []string{kestrelv1.BaseServiceReorgProcedure, kestrelv1.BaseServiceHurryProcedure, kestrelv1.CensorServiceCensorProcedure}
	service := kestrelv1.File_kestrel_v1_console_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		forbidden = append(forbidden, "/"+string(service.FullName())+"/"+string(service.Methods().Get(i).Name()))
	}
	for _, party := range []string{deploy.Base, deploy.Operator} {
		token, err := w.net.File().AdminToken(party)
		w.must(err)
		for _, procedure := range forbidden {
			if status := page.post(w, procedure, map[string]string{"Authorization": "Bearer " + token}); status != http.StatusNotFound {
				t.Errorf("with the token of %s, %s gave status %d", party, procedure, status)
			}
		}
	}
}

func TestAPageOutlivesNodesAndTheOperator(t *testing.T) {
	w := newWorld(t, devnet.Config{Sequencers: 1, Followers: 1})
	page := visit("http://" + w.net.File().Followers[0])
	// answered sends again, as a page must, for as long as the failure is not a refusal.
	answered := func(what string, call func() error) {
		w.until(what, func() bool {
			err := rpc.FromWire(call())
			if err != nil && protocol.CodeOf(err).Class() == protocol.Refused {
				t.Fatalf("%s: %v", what, err)
			}
			return err == nil
		})
	}
	w.do("pause", "gateway:0")
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 2_75)
	answered("a fare", func() error {
		_, err := page.gateway.Pay(w.ctx, &kestrelv1.PayRequest{Request: fare.bytes, Attempt: 1, Protocol: 5})
		return err
	})
	w.do("resume", "gateway:0")
	w.final(fare)
	w.wantFinal(w.alice, startRollup-2_75)

	w.do("kill", "operator")
	w.do("pause", "base:0")
	w.until("word that the operator is gone", func() bool {
		_, err := page.gateway.Pay(w.ctx, &kestrelv1.PayRequest{Request: fare.bytes, Attempt: 1, Protocol: 5})
		return protocol.CodeOf(rpc.FromWire(err)) == protocol.Unavailable
	})
	burn := w.force(protocol.KindBurn, w.alice, w.alice, 0)
	try := uint64(0)
	answered("a forced burn", func() error {
		try++
		answer, err := page.base.Submit(w.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{burn.bytes}, Series: 1, Try: try})
		if err != nil {
			return err
		}
		return rpc.Err(answer.Results[0].Failure)
	})
	page.untilSolvent(w, "the burn", func(o *kestrelv1.GetOverviewResponse) bool { return o.Money.Unclaimed == uint64(startRollup-2_75) })
}

// Pages pay once each and never retry, while the nodes behind the relay fail. What
// each was told must be what happened: confirmed is final, and "try again" is nothing.
func TestRelayedAnswersAreTrueUnderFaults(t *testing.T) {
	w := newWorld(t, devnet.Config{Followers: 1})
	page := visit("http://" + w.net.File().Followers[0])
	var mu sync.Mutex
	told := map[protocol.Code][]signed{}
	count := func(code protocol.Code) int { mu.Lock(); defer mu.Unlock(); return len(told[code]) }
	running, stop := context.WithCancel(w.ctx)
	var pages sync.WaitGroup
	for range 16 {
		pages.Go(func() {
			for ; running.Err() == nil; time.Sleep(4 * tapGap) {
				fare := w.sign(protocol.KindPay, w.alice, w.metro, 1)
				_, err := page.gateway.Pay(w.ctx, &kestrelv1.PayRequest{Request: fare.bytes, Protocol: 5})
				code := protocol.CodeOf(rpc.FromWire(err))
				mu.Lock()
				told[code] = append(told[code], fare)
				mu.Unlock()
			}
		})
	}
	defer pages.Wait()
	defer stop()
	more := func(code protocol.Code) {
		goal := count(code) + 100
		w.until("100 more answers of one kind: "+string(code), func() bool { return count(code) >= goal })
	}
	for _, fault := range []struct {
		do, undo, target string
		meanwhile        protocol.Code
	}{
		{"pause", "resume", "gateway:0", ""}, {"kill", "start", "gateway:1", ""},
		{"kill", "start", "sequencer:leader", ""}, {"kill", "start", "operator", protocol.Unavailable},
	} {
		more("")
		w.do(fault.do, fault.target)
		more(fault.meanwhile)
		w.do(fault.undo, fault.target)
		w.must(w.net.WaitReady(w.ctx))
	}
	more("")
	stop()
	pages.Wait()

	w.final(told[""]...)
	for code, fares := range told {
		t.Logf("%d were told %q", len(fares), code)
		if code == "" || code.Class() == protocol.Unknown {
			continue
		}
		var ids []protocol.Hash
		for _, fare := range fares {
			ids = append(ids, fare.id)
		}
		status, err := w.follower.Status(w.ctx, ids...)
		w.must(err)
		if at := slices.IndexFunc(status.Receipts, func(r *kestrelv1.Receipt) bool { return r.Stage != 0 }); at >= 0 {
			t.Errorf("a page was told %s, of %v", code, status.Receipts[at])
		}
	}
}

// upWorld runs `kestrel up`, and returns a world that has only a client of the base chain.
func upWorld(ctx context.Context, t *testing.T, flags ...string) (*world, browser) {
	flags = append(flags, "--dir", t.TempDir(), "--port=0", "--web-port=0", "--block-time", testBlockTime.String())
	command, output := background(context.WithoutCancel(ctx), t, append([]string{"up"}, flags...)...)
	t.Cleanup(func() { stopWith(t, command, os.Interrupt) }) // so that no node outlives its directory
	var report struct {
		deploy.File
		Web string
	}
	if err := output.Decode(&report); err != nil || report.Web == "" {
		t.Fatalf("up reported %+v, %v", report, err)
	}
	w := &world{T: t, ctx: ctx, chain: report.Chain, base: client.NewBase(report.BaseAPIs())}
	t.Cleanup(w.base.Close)
	return w, visit(report.Web)
}

func TestOtherSitesCannotPressTheButtons(t *testing.T) {
	w, page := upWorld(acquireSlot(t), t)
	rebound := "evil.example" + page.origin[strings.LastIndex(page.origin, ":"):]
	for name, headers := range map[string]map[string]string{
		"another site":              {"Origin": "https://evil.example", "Sec-Fetch-Site": "cross-site"},
		"another port":              {"Origin": "http://127.0.0.1:8080", "Sec-Fetch-Site": "same-site"},
		"an old browser":            {"Origin": "https://evil.example"},
		"a sandboxed frame":         {"Origin": "null"},
		"a name that was rebound":   {"Host": rebound, "Origin": "http://" + rebound, "Sec-Fetch-Site": "same-origin"},
		"a name that looks like it": {"Host": "localhost." + rebound},
	} {
		if status := page.post(w, kestrelv1.ConsoleServiceSetOperatorProcedure, headers); status != http.StatusForbidden {
			t.Errorf("%s got status %d", name, status)
		}
	}
	running := func() bool {
		state, err := page.console.GetConsole(w.ctx, &kestrelv1.GetConsoleRequest{})
		w.must(err)
		return state.OperatorRunning
	}
	if !running() || !page.settings(w).Controls {
		t.Fatal("the operator is dead, or there are no controls")
	}
	page.post(w, kestrelv1.ConsoleServiceSetOperatorProcedure, map[string]string{"Origin": page.origin, "Sec-Fetch-Site": "same-origin"})
	if running() {
		t.Error("the console's own page could not kill the operator")
	}
}

func TestDemoHasEveryKindOfTrafficAndAFaucet(t *testing.T) {
	w, page := upWorld(acquireSlot(t), t, "--demo")
	newcomer := unlisted(5000).Key()
	gift, err := page.console.Faucet(w.ctx, &kestrelv1.FaucetRequest{Key: newcomer.String()})
	w.must(err)
	if accounts, err := w.base.Accounts(w.ctx, newcomer); err != nil || gift.Amount == 0 || uint64(accounts[0].Balance) != gift.Amount {
		t.Errorf("after a gift of %d, the newcomer has %v, %v", gift.Amount, accounts, err)
	}
	var payments, deposits, forced, claims uint32
	page.untilSolvent(w, "every kind of traffic", func(o *kestrelv1.GetOverviewResponse) bool {
		for _, block := range o.Blocks {
			deposits = deposits + block.Deposits
			forced = forced + block.Forced
			claims = claims + block.Claims
			for _, posting := range block.Postings {
				payments += posting.Requests
			}
		}
		return min(payments, deposits, forced, claims) > 0
	})
	_, err = page.console.Reorg(w.ctx, &kestrelv1.ConsoleReorgRequest{Depth: 41})
	w.wantCode("a reorg of 41 blocks", rpc.FromWire(err), protocol.BadReorg)
	_, err = page.console.Reorg(w.ctx, &kestrelv1.ConsoleReorgRequest{Depth: 40, Drop: true})
	w.must(err)
	page.untilSolvent(w, "the abandoned fork", func(o *kestrelv1.GetOverviewResponse) bool { return len(o.Forks) == 1 })
}
