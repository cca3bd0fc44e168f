package webproxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fakeBase answers every call as its behaviour says.
type fakeBase struct {
	kestrelv1.UnimplementedBaseServiceHandler
	address   string
	behaviour func(context.Context) error
	onSubmit  func(context.Context) error // if it is nil, behaviour
	calls     atomic.Int64
	lastCall  atomic.Pointer[http.Request]
}

func answers(context.Context) error   { return nil }
func hangs(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
func fails(code protocol.Code) func(context.Context) error {
	return func(context.Context) error { return code }
}

func newFakeBase(t *testing.T, behaviour func(context.Context) error) *fakeBase {
	fake := &fakeBase{behaviour: behaviour}
	_, service := kestrelv1.NewBaseServiceHandler(fake, node.Options(protocol.MaxTxSize))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fake.calls.Add(1)
		fake.lastCall.Store(r)
		service.ServeHTTP(w, r)
	}))
	server.Config.Protocols = rpc.NewTransport(nil).Protocols
	server.Start()
	t.Cleanup(server.Close)
	fake.address = server.Listener.Addr().String()
	return fake
}

func (f *fakeBase) GetBlock(ctx context.Context, r *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	if r.HeaderOnly {
		return &kestrelv1.GetBlockResponse{}, f.behaviour(ctx)
	}
	return &kestrelv1.GetBlockResponse{Block: []byte("a body")}, f.behaviour(ctx)
}

// GetBurnLog answers with as many bytes as the limit that it was given.
func (f *fakeBase) GetBurnLog(_ context.Context, r *kestrelv1.GetBurnLogRequest) (*kestrelv1.GetBurnLogResponse, error) {
	return &kestrelv1.GetBurnLogResponse{Burns: make([]byte, r.Limit)}, nil
}

// GetQueue answers with the key that it was given.
func (f *fakeBase) GetQueue(_ context.Context, r *kestrelv1.GetQueueRequest) (*kestrelv1.GetQueueResponse, error) {
	f.calls.Add(1)
	return &kestrelv1.GetQueueResponse{Entries: []byte(r.Key)}, nil
}

// GetBurns answers with as many bytes as the first index, and with the limit that it was given.
func (f *fakeBase) GetBurns(_ context.Context, r *kestrelv1.GetBurnsRequest) (*kestrelv1.GetBurnsResponse, error) {
	burn := &kestrelv1.FinalBurn{Claim: make([]byte, r.FromIndex)}
	return &kestrelv1.GetBurnsResponse{Burns: []*kestrelv1.FinalBurn{burn}, NextIndex: new(uint64(r.Limit))}, nil
}

func (f *fakeBase) Submit(ctx context.Context, _ *kestrelv1.SubmitRequest) (*kestrelv1.SubmitResponse, error) {
	if f.onSubmit != nil {
		return &kestrelv1.SubmitResponse{}, f.onSubmit(ctx)
	}
	return &kestrelv1.SubmitResponse{}, f.behaviour(ctx)
}

// deadAddress refuses connections.
const deadAddress = "127.0.0.1:1"

func serve(t *testing.T, base Nodes) (url string, stub baseStub) {
	base.Dial = rpc.DialTCP
	handler, err := New(Config{Base: base, Pages: fstest.MapFS{
		"index.html": {Data: []byte("wallet")}, "explorer.html": {Data: []byte("explorer")}, "a.js": {Data: []byte("script")},
	}})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL, kestrelv1.NewBaseServiceClient(server.Client(), server.URL, connect.WithProtoJSON())
}

func fetch(t *testing.T, method, url string, headers ...string) (*http.Response, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response, string(body)
}

func wantCode(t *testing.T, err error, want protocol.Code) {
	t.Helper()
	if got := protocol.CodeOf(rpc.FromWire(err)); got != want {
		t.Errorf("got %q (%v), want %q", got, err, want)
	}
}

func TestPagesComeWithTheirPolicy(t *testing.T) {
	url, _ := serve(t, Nodes{})
	for path, want := range map[string]string{"/": "wallet", "/explorer": "explorer", "/explorer.html": "explorer", "/a.js": "script"} {
		response, body := fetch(t, http.MethodGet, url+path)
		if body != want || !response.Uncompressed || !strings.HasPrefix(response.Header.Get("Content-Type"), "text/") {
			t.Errorf("%s is %q, with %v", path, body, response.Header)
		}
		if policy := response.Header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'self';") || strings.Contains(policy, "unsafe") {
			t.Errorf("%s has the policy %q", path, policy)
		}
		if _, body := fetch(t, http.MethodGet, url+path, "Accept-Encoding", "identity"); body != want {
			t.Errorf("without compression, %s is %q", path, body)
		}
		if again, _ := fetch(t, http.MethodGet, url+path, "If-None-Match", response.Header.Get("ETag")); again.StatusCode != http.StatusNotModified {
			t.Errorf("asking again for %s gave %s", path, again.Status)
		}
	}
	if _, body := fetch(t, http.MethodGet, url+ConfigPath); !strings.Contains(body, `"operator":false,"controls":false,"accounts":{}`) {
		t.Errorf("the settings are %s", body)
	}
}

func TestOnlyListedCallsAreRelayedAndNoHeader(t *testing.T) {
	base := newFakeBase(t, answers)
	url, _ := serve(t, Nodes{Addresses: []string{base.address}})
	for _, path := range []string{
		kestrelv1.BaseServiceReorgProcedure, kestrelv1.BaseServiceHurryProcedure, kestrelv1.BaseServiceSubscribeProcedure,
		kestrelv1.BaseServiceGetCheckpointProcedure, kestrelv1.MembershipServiceRemoveMemberProcedure, kestrelv1.CensorServiceCensorProcedure,
		kestrelv1.SequencerServiceQueryProcedure, kestrelv1.ConsoleServiceFaucetProcedure, kestrelv1.BaseServiceGetBlockProcedure + "/../Reorg",
	} {
		if response, _ := fetch(t, http.MethodPost, url+path); response.StatusCode != http.StatusNotFound || base.calls.Load() > 0 {
			t.Fatalf("%s gave %s, after %d calls to the base node", path, response.Status, base.calls.Load())
		}
	}
	_, body := fetch(t, http.MethodPost, url+kestrelv1.BaseServiceGetBlockProcedure, "Authorization", "Bearer secret", "Cookie", "a=secret")
	if headers := fmt.Sprint(base.lastCall.Load().Header); body != "{}" || strings.Contains(headers, "secret") {
		t.Errorf("the answer was %s, and the base node was sent %s", body, headers)
	}
}

func TestSizesAreBounded(t *testing.T) {
	_, stub := serve(t, Nodes{Addresses: []string{newFakeBase(t, answers).address}})
	_, err := stub.Submit(t.Context(), &kestrelv1.SubmitRequest{Transactions: [][]byte{make([]byte, maxBaseRequest)}})
	wantCode(t, err, protocol.TooLarge)
	_, err = stub.Submit(t.Context(), &kestrelv1.SubmitRequest{Transactions: make([][]byte, maxItems+1)})
	wantCode(t, err, protocol.TooLarge)
	_, err = stub.GetBurns(t.Context(), &kestrelv1.GetBurnsRequest{FromIndex: maxAnswer + 1})
	wantCode(t, err, protocol.TooLarge)
	answer, err := stub.GetBurns(t.Context(), &kestrelv1.GetBurnsRequest{Limit: 1024})
	if answer.GetNextIndex() != maxItems {
		t.Errorf("asked for a long page, the base node got %v, %v", answer, err)
	}
}

// A page reads one entry of the burn log to check a withdrawal. A base node's own pages are 48 times as long as these.
func TestTheBurnLogIsRelayedInShortPages(t *testing.T) {
	_, stub := serve(t, Nodes{Addresses: []string{newFakeBase(t, answers).address}})
	for asked, want := range map[uint32]int{0: maxItems, 1: 1, 3072: maxItems} {
		answer, err := stub.GetBurnLog(t.Context(), &kestrelv1.GetBurnLogRequest{Limit: asked})
		if got := len(answer.GetBurns()); got != want {
			t.Errorf("asked for %d, the base node got %d, %v", asked, got, err)
		}
	}
}

func TestTheQueueIsRelayedOnlyForOneKey(t *testing.T) {
	base := newFakeBase(t, answers)
	_, stub := serve(t, Nodes{Addresses: []string{base.address}})
	_, err := stub.GetQueue(t.Context(), &kestrelv1.GetQueueRequest{FromHeight: 1, ToHeight: 1000})
	wantCode(t, err, protocol.TooLarge)
	if base.calls.Load() != 0 {
		t.Error("a call for everyone's entries reached the base node")
	}
	answer, err := stub.GetQueue(t.Context(), &kestrelv1.GetQueueRequest{FromHeight: 1, ToHeight: 1000, Key: "hers"})
	if string(answer.GetEntries()) != "hers" {
		t.Errorf("a call for one key's entries got %v, %v", answer, err)
	}
}

func TestAQuestionPassesEveryKindOfBadNode(t *testing.T) {
	t.Parallel()
	hung := newFakeBase(t, hangs)
	behind := newFakeBase(t, fails(protocol.Unavailable))
	good := newFakeBase(t, answers)
	_, stub := serve(t, Nodes{Addresses: []string{deadAddress, hung.address, behind.address, good.address}})
	for range 3 {
		_, err := stub.GetBlock(t.Context(), &kestrelv1.GetBlockRequest{})
		wantCode(t, err, "")
	}
	if hung.calls.Load() != 1 || behind.calls.Load() != 1 {
		t.Errorf("nodes that had failed were asked %d and %d times", hung.calls.Load(), behind.calls.Load())
	}
}

func TestARefusalIsTheAnswer(t *testing.T) {
	second := newFakeBase(t, answers)
	_, stub := serve(t, Nodes{Addresses: []string{newFakeBase(t, fails(protocol.NotFound)).address, second.address}})
	_, err := stub.GetBlock(t.Context(), &kestrelv1.GetBlockRequest{})
	wantCode(t, err, protocol.NotFound)
	if second.calls.Load() > 0 {
		t.Error("a second node was asked")
	}
}

// If the second node refused it, and the first then woke up and mined it, the
// caller would have been told "refused" of something that happened.
func TestAWriteThatMayHaveArrivedIsNotRepeated(t *testing.T) {
	t.Parallel()
	good := newFakeBase(t, answers)
	_, stub := serve(t, Nodes{Addresses: []string{deadAddress, newFakeBase(t, hangs).address, good.address}})
	_, err := stub.Submit(t.Context(), &kestrelv1.SubmitRequest{})
	wantCode(t, err, protocol.OutcomeUnknown)
	if good.calls.Load() > 0 {
		t.Error("it was sent again")
	}
	_, err = stub.Submit(t.Context(), &kestrelv1.SubmitRequest{Try: 1})
	wantCode(t, err, "")
}

func TestWithNobodyToSendToNothingHappened(t *testing.T) {
	for _, addresses := range [][]string{nil, {deadAddress}} {
		_, stub := serve(t, Nodes{Addresses: addresses})
		_, err := stub.Submit(t.Context(), &kestrelv1.SubmitRequest{})
		wantCode(t, err, protocol.Unavailable)
	}
}

func TestAnAddedNodeTakesOver(t *testing.T) {
	added := newFakeBase(t, answers)
	_, stub := serve(t, Nodes{Addresses: []string{deadAddress}, AddedNodes: func() []string { return []string{added.address} }})
	_, err := stub.GetBlock(t.Context(), &kestrelv1.GetBlockRequest{})
	wantCode(t, err, "")
}

// callFrom makes a call as if from an address, and returns the HTTP status.
func callFrom(ctx context.Context, proxy http.Handler, address, procedure string) int {
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	request.RemoteAddr = address
	response := httptest.NewRecorder()
	proxy.ServeHTTP(response, request)
	return response.Code
}

// Each flood sends more calls than the relay holds, of a kind that waits for a block that never comes.
func TestNoCallersCanShutOthersOut(t *testing.T) {
	for name, addressOf := range map[string]func(call int) string{
		"one address":     func(int) string { return "192.0.2.1:1" },
		"one on loopback": func(int) string { return "127.0.0.1:1" },
		"one IPv6 site":   func(call int) string { return fmt.Sprintf("[2001:db8::%x]:1", call) },
		"many addresses":  func(call int) string { return fmt.Sprintf("192.0.2.%d:1", call%32) },
	} {
		t.Run(name, func(t *testing.T) {
			const floodCalls = 1200
			var atNode, ended atomic.Int64
			base := newFakeBase(t, answers)
			base.onSubmit = func(ctx context.Context) error {
				atNode.Add(1)
				defer atNode.Add(-1)
				return hangs(ctx)
			}
			nodes := Nodes{Addresses: []string{base.address}, Dial: rpc.DialTCP}
			proxy, err := New(Config{Params: protocol.Params{BlockTime: time.Hour}, Base: nodes, Pages: fstest.MapFS{}})
			if err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			defer flood.Wait()
			defer stop()
			for call := range floodCalls {
				flood.Go(func() {
					callFrom(ctx, proxy, addressOf(call), kestrelv1.BaseServiceSubmitProcedure)
					ended.Add(1)
				})
			}
			for atNode.Load()+ended.Load() < floodCalls {
				time.Sleep(time.Millisecond)
			}
			for range 20 {
				if status := callFrom(ctx, proxy, "198.51.100.1:1", kestrelv1.BaseServiceGetBlockProcedure); status != http.StatusOK {
					t.Fatalf("a rider got status %d", status)
				}
			}
		})
	}
}

// To a base node all of it comes from one address, which the follower needs for following.
func TestTheRelaysTotalIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const calls = 5000
		a := newAllowance()
		var passed atomic.Int64
		hold := func(ctx context.Context) error {
			passed.Add(1)
			return hangs(ctx)
		}
		for range calls {
			go a.do(t.Context(), "192.0.2.1:1", 1, hold)
		}
		time.Sleep(time.Second / 2)
		synctest.Wait()
		if got := passed.Load(); got > costBurst+costPerSecond/2 {
			t.Errorf("%d calls were passed on in half a second", got)
		}
		time.Sleep(time.Minute)
		if got := passed.Load(); got != maxCallsAtOnce {
			t.Errorf("%d calls are in progress", got)
		}
	})
}
