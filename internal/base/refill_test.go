package base

import (
	"bytes"
	"flag"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/wallet/exit"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// withoutBlocks returns the address of a stand-in for a node, which gives no block until it is told to.
func (n *network) withoutBlocks(i int) (address string, release func()) {
	var lowest atomic.Uint64
	lowest.Store(math.MaxUint64)
	return n.withBlocksFrom(i, &lowest), func() { lowest.Store(0) }
}

// withBlocksFrom returns the address of a stand-in for a node, which gives no block below some height.
func (n *network) withBlocksFrom(i int, lowest *atomic.Uint64) (address string) {
	const standIn = "127.0.1.8:1"
	asksForOlder := func(r *http.Request) bool {
		body, _ := io.ReadAll(r.Body) // what cannot be read asks for block 0
		r.Body = io.NopCloser(bytes.NewReader(body))
		var request kestrelv1.GetBlockRequest
		_ = proto.Unmarshal(body, &request)
		return request.Height < lowest.Load()
	}
	transport := rpc.NewTransport(n.dialer(outside))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(rpc.URL(n.apis[i])))(n))
	proxy.Transport = transport
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "Block") && asksForOlder(r) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	n.Cleanup(server.Close)
	n.Cleanup(transport.CloseIdleConnections)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ports[standIn] = server.Listener.Addr().String()
	return standIn
}

// D14. The node gets no old block at all, so nothing here can take longer on an older chain.
func TestAnEmptiedNodeServesAnExitBeforeItHasAnyOldBlock(t *testing.T) {
	t.Parallel()
	g := testGenesis(t, 10*time.Millisecond).Genesis
	g.Params.Deadline = protocol.MinDeadline
	g.Owner = coldKey.Key()
	p := startChain(t, index(t, g), 3, smallLog)
	first := p.mine(p.request(protocol.KindBurn, bob, stranger, 1), p.request(protocol.KindBurn, bob, stranger, 1))[0]
	p.reach(p.tip().Height + protocol.MinDeadline + protocol.FinalityDepth)
	paid := p.mine(must(p.base.Burns(p.ctx, stranger.Key(), 0, 1))(t).Burns[0].Claim.Encode(p.genesis.Chain))[0]
	p.reach(paid.Height + protocol.FinalityDepth)
	p.outgrowLog()
	top := p.fixedNow()
	slow, release := p.withoutBlocks(1)
	p.wipe(0)
	p.configs[0].Peers = []string{slow}
	p.start(0)
	emptied := p.only(0)

	if unpaid := must(emptied.Burns(p.ctx, stranger.Key(), 0, 0))(t).Burns; len(unpaid) != 1 || unpaid[0].Claim.Index() != 1 {
		t.Fatalf("only burn 1 is unpaid, and it lists %+v", unpaid)
	}
	p.eventually("a page that paid burns have filled is left to another node", func() bool {
		_, err := p.stub(0).GetBurns(p.ctx, &kestrelv1.GetBurnsRequest{Recipient: stranger.Key().String(), Limit: 1})
		expectCode(t, "such a page", err, protocol.Unavailable)
		return t.Failed() || strings.Contains(err.Error(), "still indexing")
	})
	result, err := exit.Run(p.ctx, emptied, alice, exit.Options{})
	if err != nil || !result.Complete || result.Claimed != funds {
		t.Errorf("her exit ends with %v: %+v", err, result)
	}

	_, err = p.stub(0).GetBlock(p.ctx, &kestrelv1.GetBlockRequest{Height: 2})
	expectCode(t, "an old block", err, protocol.Unavailable)
	_, err = p.stub(0).FindRequest(p.ctx, &kestrelv1.FindRequestRequest{Id: first.ID.String()})
	expectCode(t, "an old request", err, protocol.Unavailable)
	_, err = p.stub(0).GetPayouts(p.ctx, &kestrelv1.GetPayoutsRequest{BurnIndexes: []uint64{0}})
	expectCode(t, "an old payout", err, protocol.Unavailable)
	if p.describe(0).NotReady == "" {
		t.Error("it says that the next disk can be emptied")
	}

	release()
	p.eventually("it is ready", func() bool { return p.describe(0).NotReady == "" })
	p.expectHistory(0, top)
	if at := must(emptied.FindRequest(p.ctx, first.ID))(t); at != first.Inclusion {
		t.Errorf("it finds the first transfer at %+v", at)
	}
}

// D14. No peer gives a block from before the last day until the node is ready, so that cannot take longer on an older chain.
func TestANodeIsReadyWithADayOfBlocksAndReportsTheRestApart(t *testing.T) {
	p := startPast(t, 3, smallLog)
	first := p.tip().Height - protocol.FinalityDepth // of the last day, which the log will no longer hold
	p.outgrowLog()
	fixed := p.tip().Height - protocol.MaxReorgDepth
	var lowest atomic.Uint64
	lowest.Store(math.MaxUint64)
	p.wipe(0)
	p.configs[0].day = fixed + 1 - first
	p.configs[0].Peers = []string{p.withBlocksFrom(1, &lowest)}
	p.start(0)
	says := func(words string) func() bool {
		return func() bool { return strings.Contains(p.describe(0).GetNotReady(), words) }
	}
	p.eventually("it lacks the last day", says("of the last day"))
	lowest.Store(uint64(first + 1))
	p.eventually("it lacks one block of the day", says("of the last day, up to 1 to go"))
	lowest.Store(uint64(first))
	isReady := func() bool { node := p.describe(0); return node != nil && node.NotReady == "" }
	p.eventually("it is ready", isReady)

	check := func(when string) {
		t.Helper()
		if p.describe(0).Refilling == "" {
			t.Errorf("%s it says that the next disk can be emptied", when)
		}
		if len(must(p.stub(0).GetExit(p.ctx, &kestrelv1.GetExitRequest{Key: bob.Key().String()}))(t).Burns) != 1 {
			t.Errorf("%s it proves no exit", when)
		}
		for height := first; height <= fixed; height++ {
			must(p.stub(0).GetBlock(p.ctx, &kestrelv1.GetBlockRequest{Height: uint64(height)}))(t)
		}
		_, err := p.stub(0).GetBlock(p.ctx, &kestrelv1.GetBlockRequest{Height: uint64(first - 1)})
		expectCode(t, "an older block", err, protocol.Unavailable)
	}
	check("once ready")
	p.stop(0)
	p.start(0)
	p.eventually("it is ready again", isReady)
	check("after a restart")

	lowest.Store(0)
	p.eventually("it has all", func() bool { return p.describe(0).Refilling == "" })
	p.expectHistory(0, p.inside(0).View().Fixed)
}

// It shows whether the time until an emptied node serves depends on the chain's age. It is off because it is a
// measurement. Turn it on after changing snapshots or the repairer (journal/decisions/193).
var refillBlocks = flag.Uint64("refill-blocks", 0, "measure the refill of a chain of so many blocks, and of ten times as many")

// TestMeasureRefill asserts nothing.
//
//	go test ./internal/base -v -run MeasureRefill -refill-blocks 2000
func TestMeasureRefill(t *testing.T) {
	if *refillBlocks == 0 {
		t.Skip("it runs only with -refill-blocks")
	}
	p := startPast(t, 3, 4<<20)
	p.ctx = t.Context()
	for _, age := range []uint64{*refillBlocks, 10 * *refillBlocks} {
		// The log after the last snapshot is replayed, so the runs are spread over two intervals between snapshots.
		for run := range uint64(11) {
			for tip := p.tip(); uint64(tip.Height) < age+50*run; tip = p.reach(tip.Height + 1) {
				builder := protocol.NewBatchBuilder(0)
				for len(builder.Ops()) < 16<<10 {
					builder.Add(new(protocol.Advance(p.results[0].Height)))
				}
				p.check(p.base.Post(p.ctx, builder.Seal(p.genesis.Chain, operator, tip.Inbox.Batch, tip.Queue).Encoded)[0].Err)
			}
			i := (p.leader() + 1) % 3
			p.wipe(i)
			began := time.Now()
			p.start(i)
			stub := p.stub(i)
			p.eventually("it proves an exit", func() bool {
				status, _ := stub.GetExit(p.ctx, &kestrelv1.GetExitRequest{Key: bob.Key().String()})
				return len(status.GetBurns()) == 1
			})
			serves := time.Since(began)
			p.eventually("it is ready", func() bool { return p.describe(i).NotReady == "" })
			t.Logf("with %d blocks it serves after %v, and is ready after %v", age, serves.Round(time.Millisecond), time.Since(began).Round(time.Millisecond))
		}
	}
}
