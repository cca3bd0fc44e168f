package follower

import (
	"context"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// heldWriter passes nothing on while held is set.
type heldWriter struct {
	http.ResponseWriter
	ctx  context.Context
	held *atomic.Bool
}

func (w heldWriter) Write(p []byte) (int, error) {
	for w.held.Load() && w.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return w.ResponseWriter.Write(p)
}

func (w heldWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// slowBlocks returns the base node behind a proxy that can hold back its blocks, and nothing else.
func (n *network) slowBlocks(held *atomic.Bool) *process {
	transport := rpc.NewTransport(n.baseNode.dial)
	n.t.Cleanup(transport.CloseIdleConnections)
	relay := httputil.NewSingleHostReverseProxy(must(url.Parse(rpc.URL(n.baseNode.address))))
	relay.Transport = transport
	relay.FlushInterval = -1
	relay.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == kestrelv1.BaseServiceSubscribeProcedure {
			w = heldWriter{ResponseWriter: w, ctx: r.Context(), held: held}
		}
		relay.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	n.t.Cleanup(server.Close)
	proxy := &process{}
	proxy.bound.Store(server.Listener.Addr().String())
	return proxy
}

// follower.proto: "While it is behind the base chain, it says `unavailable`."
func TestTheWalletIsNotToldByATrailingFollowerThatADepositIsUnknown(t *testing.T) {
	n := newNetwork(t, 500*time.Millisecond)
	var held atomic.Bool
	n.followerNode.stop()
	cfg := n.cfg
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil))

	held.Store(true)
	defer held.Store(false)
	deposit := n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 300, 0)
	at := must(n.base.FindRequest(n.ctx, deposit))
	n.until("the follower to hear of two more blocks", func() bool { return must(n.follower.Progress(n.ctx)).BaseHeight >= at.Height+2 })
	status, err := n.stub().GetStatus(n.ctx, &kestrelv1.GetStatusRequest{Ids: []string{deposit.String()}})
	if err == nil && status.Receipts[0].Stage == kestrelv1.Stage_STAGE_UNSPECIFIED {
		t.Errorf("it is at block %d and has heard of block %d, and says that the chain knows nothing of a deposit in block %d", status.Height, at.Height+2, at.Height)
	}
}

func TestAFollowerThatTrailsDeniesNoAccountAndNamesItsHeight(t *testing.T) {
	n := newNetwork(t, 500*time.Millisecond)
	var held atomic.Bool
	n.followerNode.stop()
	cfg := n.cfg
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	n.until("the first block", func() bool { return must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil)).Height > 0 })
	if page := must(n.follower.History(n.ctx, scenario.Bob.Key(), "", 1)); page.Height == 0 {
		t.Error("a history names no height")
	}

	held.Store(true)
	newcomer := protocol.NewSigner([32]byte{99})
	at := must(n.base.FindRequest(n.ctx, n.submit(protocol.KindDeposit, scenario.Carol, newcomer, 300, 0)))
	n.until("the follower to hear of the block", func() bool { return must(n.follower.Progress(n.ctx)).BaseHeight >= at.Height })
	release := time.AfterFunc(200*time.Millisecond, func() { held.Store(false) })
	defer release.Stop()
	if account := must(n.follower.Account(n.ctx, newcomer.Key(), nil)); account.ObservedDeposits != 300 {
		t.Errorf("it has heard of block %d, and says of an account that it opens: %+v", at.Height, account)
	}
}

// S11.
func TestAFollowerThatTrailsGivesNoOldBalance(t *testing.T) {
	n := newNetwork(t, 500*time.Millisecond)
	var held atomic.Bool
	n.followerNode.stop()
	cfg := n.cfg
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil))

	held.Store(true)
	defer held.Store(false)
	at := must(n.base.FindRequest(n.ctx, n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 300, 0)))
	account, err := n.stub().GetAccount(n.ctx, &kestrelv1.GetAccountRequest{Key: scenario.Bob.Key().String()})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("it lacks block %d, and says %v, %v", at.Height, account, err)
	}
}

// N1330.
func TestTheOverviewOfAFollowerThatTrailsSaysSo(t *testing.T) {
	n := newNetwork(t, time.Second)
	var held atomic.Bool
	n.followerNode.stop()
	cfg := n.cfg
	n.followerNode.start(t, n.slowBlocks(&held), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	must(n.follower.Account(n.ctx, scenario.Bob.Key(), nil))
	transport := rpc.NewTransport(n.followerNode.dial)
	defer transport.CloseIdleConnections()
	explorer := kestrelv1.NewExplorerServiceClient(&http.Client{Transport: transport}, rpc.URL(n.followerNode.address))
	n.until("a current overview", func() bool {
		overview, err := explorer.GetOverview(n.ctx, &kestrelv1.GetOverviewRequest{})
		return err == nil && overview.Behind == ""
	})

	held.Store(true)
	defer held.Store(false)
	at := must(n.base.FindRequest(n.ctx, n.submit(protocol.KindDeposit, scenario.Carol, scenario.Bob, 300, 0)))
	if overview := must(explorer.GetOverview(n.ctx, &kestrelv1.GetOverviewRequest{})); overview.Behind == "" {
		t.Errorf("the chain has block %d, and it calls block %d current", at.Height, overview.GetTip().GetHeight())
	}
}

// The checkpoint has been downloaded, and only the header that vouches for it has yet to come.
func TestTheWalletWaitsForNoSecondCheckpointAfterAFollowerIsStopped(t *testing.T) {
	n := newNetwork(t, 100*time.Millisecond)
	n.until("block 70", func() bool { return must(n.follower.Progress(n.ctx)).Tip.Height >= 70 })
	release := make(chan struct{})
	defer close(release)
	proxy := n.withholdGenesis(release)
	cfg := n.cfg
	cfg.Dir = t.TempDir()
	start := func(maxReplay uint64) {
		n.followerNode.stop()
		cfg := cfg
		cfg.MaxReplay = maxReplay
		n.followerNode.start(t, proxy, func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	}
	start(1)
	n.until("the checkpoint", func() bool {
		info, err := os.Stat(filepath.Join(cfg.Dir, checkpointSyncDir, "blocks/00000000"))
		return err == nil && info.Size() > 0
	})
	time.Sleep(500 * time.Millisecond) // 5 of the 24 blocks

	const neverFetch = math.MaxUint64
	start(neverFetch)
	ctx, cancel := context.WithTimeout(n.ctx, 10*time.Second)
	defer cancel()
	if _, err := n.follower.Account(ctx, scenario.Bob.Key(), n.base); err != nil {
		t.Errorf("it has thrown its checkpoint away: %v", err)
	}
}
