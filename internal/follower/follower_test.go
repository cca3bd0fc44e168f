package follower

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const adminToken = "secret"

// process is a node in this process, which keeps its address over restarts.
type process struct {
	address string
	bound   atomic.Value // where it listens now, so that no port has to be taken twice
	stop    func()
}

func (p *process) dial(ctx context.Context, _ string) (net.Conn, error) {
	return rpc.DialTCP(ctx, p.bound.Load().(string))
}

func (p *process) start(t *testing.T, peer *process, run func(context.Context, *node.Env) error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	p.bound.Store(listener.Addr().String())
	env := node.NewEnv(p.address, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	listen := env.Listen
	env.Admin = node.TokenDigest(adminToken)
	env.Dial = peer.dial
	env.Listen = func(address string) (net.Listener, error) {
		if address == p.address {
			return listener, nil
		}
		return listen(address)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- run(ctx, env) }()
	p.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Errorf("%s ended with %v", p.address, err)
		}
	})
	t.Cleanup(p.stop)
}

// network is a real base node and a follower, with a client of each. No operator ever runs.
type network struct {
	t   *testing.T
	ctx context.Context
	cfg Config

	baseCfg                base.Config
	baseNode, followerNode process
	base                   *client.Base
	follower               *client.Follower
}

func newNetwork(t *testing.T, blockTime time.Duration, changes ...func(*protocol.Genesis)) *network {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	genesis := scenario.Genesis(append(changes, func(g *protocol.Genesis) { g.Params.BlockTime = blockTime })...)
	n := &network{t: t, ctx: ctx, baseNode: process{address: "127.0.1.1:1"}, followerNode: process{address: "127.0.1.2:1"}}
	n.cfg = Config{Genesis: genesis, Dir: t.TempDir(), Base: []string{n.baseNode.address}, PostFallbacks: true, Workers: 2}
	baseNode := base.Config{Genesis: genesis, Dir: t.TempDir(), ID: 1, Members: []raft.Member{{ID: 1, Address: "127.0.0.1:1"}}, PeerListen: "127.0.0.1:0", Workers: 2}
	n.follower = client.NewFollower([]string{n.followerNode.address}, client.WithDial(n.followerNode.dial))
	baseNode.Followers = n.follower
	check(base.Create(baseNode.Dir, genesis.Chain, baseNode.ID, baseNode.Members))
	n.baseCfg = baseNode
	n.startBase()
	n.startFollower()
	n.base = client.NewBase(n.cfg.Base, client.WithDial(n.baseNode.dial), client.WithToken(adminToken))
	t.Cleanup(n.base.Close)
	t.Cleanup(n.follower.Close)
	return n
}

func (n *network) startBase() {
	cfg := n.baseCfg
	n.baseNode.start(n.t, &n.baseNode, func(ctx context.Context, env *node.Env) error { return base.Run(ctx, env, cfg) })
}

func (n *network) startFollower() {
	cfg := n.cfg
	n.followerNode.start(n.t, &n.baseNode, func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
}

func (n *network) submit(kind protocol.Kind, from, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) protocol.Hash {
	result := n.base.Submit(n.ctx, request(n.cfg.Genesis.Chain, kind, from, to, amount, nonce).Encoded)[0]
	check(result.Err)
	return result.ID
}

func (n *network) until(what string, done func() bool) {
	n.t.Helper()
	for ; !done(); time.Sleep(10 * time.Millisecond) {
		if n.ctx.Err() != nil {
			n.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (n *network) await(id protocol.Hash, stage kestrelv1.Stage) (receipt *kestrelv1.Receipt) {
	n.t.Helper()
	n.until(stage.String(), func() bool {
		receipt = must(n.follower.Status(n.ctx, id)).Receipts[0]
		return receipt.Stage == stage
	})
	return receipt
}

func (n *network) metric(name string) string {
	response := must(http.Get(rpc.URL(n.followerNode.bound.Load().(string)) + "/metrics"))
	defer response.Body.Close()
	_, rest, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\nkestrel_follower_"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// stub makes single attempts, where the client would try again.
func (n *network) stub() kestrelv1.FollowerServiceClient {
	transport := rpc.NewTransport(n.followerNode.dial)
	n.t.Cleanup(transport.CloseIdleConnections)
	return kestrelv1.NewFollowerServiceClient(&http.Client{Transport: transport}, rpc.URL(n.followerNode.address))
}

var errEnough = errors.New("enough")

// watch feeds a subscriber until done says so. done is asked after each message.
func (n *network) watch(s *subscriber, done func() bool) {
	n.t.Helper()
	err := n.follower.Watch(n.ctx, s.cursor, nil, func(message *kestrelv1.WatchResponse) error {
		if err := s.handle(message); err != nil || !done() {
			return err
		}
		return errEnough
	})
	if err != errEnough {
		n.t.Fatal(err)
	}
}

func TestARiderLeavesWithOnlyAFollower(t *testing.T) {
	n := newNetwork(t, 50*time.Millisecond) // the follower has 48 blocks to beat the last call
	dave := scenario.Dave.Key()
	s := &subscriber{}
	n.watch(s, func() bool { return true })
	n.submit(protocol.KindDeposit, scenario.Carol, scenario.Dave, 300, 0)
	burn := n.submit(protocol.KindBurn, scenario.Dave, scenario.Dave, 120, 0)
	if receipt := n.await(burn, final); receipt.Poster != "fallback" || n.metric("fallbacks_posted_total") == "0" {
		t.Fatalf("P3: the follower's fallback did not process %v", receipt)
	}

	answer := must(n.follower.Account(n.ctx, dave, n.base))
	header := must(n.base.Header(n.ctx, protocol.Height(answer.Height)))
	if answer.Final.GetBalance() != 180 || !errors.Is(client.VerifyAccount(scenario.Bob.Key(), answer, &header), protocol.BadProof) {
		t.Fatalf("the account is %v, or its proof does for another key too", answer)
	}
	answer.Final.Balance++
	if !errors.Is(client.VerifyAccount(dave, answer, &header), protocol.BadProof) {
		t.Fatal("the proof does for another balance too")
	}
	var balances []protocol.Amount
	check(n.follower.ListAccounts(n.ctx, func(_ protocol.Key, balance protocol.Amount) { balances = append(balances, balance) }))
	if past := must(n.follower.History(n.ctx, dave, "", 0)); len(past.Receipts) != 2 || !slices.Equal(balances, []protocol.Amount{1000, 500, 180}) {
		t.Fatalf("the history is %v, and the balances %v", past, balances)
	}
	changed := map[protocol.AccountIndex]protocol.Amount{}
	for cursor, final := (client.ChangeCursor{}), protocol.Never; cursor.After < final; {
		var err error
		cursor, final, err = n.follower.ChangedAccounts(n.ctx, cursor, func(index protocol.AccountIndex, balance protocol.Amount) { changed[index] = balance })
		check(err)
	}
	if len(changed) != 1 || changed[2] != 180 {
		t.Fatalf("the balances that have changed are %v", changed)
	}

	claim := must(n.follower.ClaimsFor(n.ctx, dave))[0].Claim
	greedy := claim
	greedy.Burn.Amount++
	results := n.base.Submit(n.ctx, greedy.Encode(n.cfg.Genesis.Chain), claim.Encode(n.cfg.Genesis.Chain))
	if !errors.Is(results[0].Err, protocol.BadProof) || results[1].Err != nil {
		t.Fatalf("P5: a tampered claim and a true one get %v", results)
	}
	n.await(burn, claimed)
	claims := must(n.follower.Claims(n.ctx, append(make([]protocol.Hash, maxNames), burn)...))
	if !errors.Is(claims[0].Err, protocol.NotFound) || !claims[maxNames].Claimed || len(must(n.follower.ClaimsFor(n.ctx, dave))) != 0 {
		t.Fatalf("after the claim, the follower offers %v and %v", claims[0], claims[maxNames])
	}
	n.watch(s, func() bool { return len(s.standing) >= 5 })
	if len(s.finals) != 2 || s.standing[4].stage != claimed {
		t.Fatalf("the stream told of %v, and of %v as final", s.standing, s.finals)
	}
}

// drop orphans the block of a request, with time to spare even on a busy machine.
func (n *network) drop(id protocol.Hash) {
	_, tip, err := n.base.Chain(n.ctx)
	check(err)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: min(tip.Height, protocol.MaxReorgDepth), Forget: []protocol.Hash{id}}))
}

func TestAReorgIsRetractedWhoeverWasAway(t *testing.T) {
	n := newNetwork(t, 250*time.Millisecond)
	connected := &subscriber{}
	n.until("block 40", func() bool { return must(n.follower.Progress(n.ctx)).Tip.Height >= 40 })
	n.watch(connected, func() bool { return true })
	deposit := n.submit(protocol.KindDeposit, scenario.Carol, scenario.Dave, 300, 0)
	var away subscriber
	n.watch(connected, func() bool {
		if len(connected.standing) == 1 && away.cursor == "" {
			away = subscriber{cursor: connected.cursor, standing: slices.Clone(connected.standing)}
			n.drop(deposit)
			n.drop(deposit)
		}
		return connected.retractions == 1
	})
	lost := subscriber{cursor: away.cursor, standing: slices.Clone(away.standing)}

	n.followerNode.stop()
	n.startFollower()
	n.watch(&away, func() bool { return len(away.standing) == 0 })
	n.await(deposit, reverted)
	if away.retractions != 1 || away.voids != 0 {
		t.Fatalf("after a restart, the subscriber is %+v", away)
	}

	n.followerNode.stop()
	n.cfg.Dir = t.TempDir()
	n.startFollower()
	n.watch(&lost, func() bool { return true })
	if lost.voids != 1 || len(lost.standing) != 0 {
		t.Fatalf("after a wipe, the subscriber is %+v", lost)
	}
}

func TestOldAndDamagedDisksCostOnlyTime(t *testing.T) {
	// Each rebuild reads the whole chain, so that is hurried only while requests wait.
	n := newNetwork(t, 100*time.Millisecond, func(g *protocol.Genesis) { g.Owner = scenario.Owner.Key() })
	// makeFinal adds a sale, to which only the index of orders leads, and a gift, to which only that of lists does.
	makeFinal := func(round protocol.Height, payment, burn protocol.Hash) {
		sale := n.submit(protocol.KindPay, scenario.Alice, scenario.Alice, 1, protocol.NewOrder(round, bill.Number()).Try(0))
		gift := n.submit(protocol.KindDeposit, scenario.Carol, scenario.Alice, 1, protocol.Nonce(round))
		n.until("all four to be final", func() bool {
			var tip protocol.Height
			for range 16 {
				tip = must(n.base.Mine(n.ctx, tip+1))
			}
			receipts := must(n.follower.Status(n.ctx, payment, burn, sale, gift)).Receipts
			return !slices.ContainsFunc(receipts, func(r *kestrelv1.Receipt) bool { return r.Stage != final })
		})
	}
	first := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 1, 0)
	makeFinal(1, first, n.submit(protocol.KindBurn, scenario.Alice, scenario.Alice, 5, 7))
	n.followerNode.stop()
	old := t.TempDir()
	check(os.CopyFS(old, os.DirFS(n.cfg.Dir)))
	n.startFollower()
	second := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 2, 1)
	makeFinal(2, second, n.submit(protocol.KindBurn, scenario.Alice, scenario.Alice, 5, 8))

	_, tip, err := n.base.Chain(n.ctx)
	check(err)
	settled := tip.Settled

	// spoilEvery flips a bit every so many bytes of the first half of each file that matches.
	spoilEvery := func(step int, pattern string) {
		paths := must(filepath.Glob(filepath.Join(n.cfg.Dir, pattern)))
		if len(paths) == 0 {
			t.Fatalf("no file matches %s", pattern)
		}
		for _, path := range paths {
			data := must(os.ReadFile(path))
			for i := 0; i < len(data)/2; i += step {
				data[i] ^= 1
			}
			check(os.WriteFile(path, data, 0o600))
		}
	}
	spoil := func(pattern string) { spoilEvery(100, pattern) }
	replace := func(name string) {
		check(os.RemoveAll(filepath.Join(n.cfg.Dir, name)))
		check(os.CopyFS(filepath.Join(n.cfg.Dir, name), os.DirFS(filepath.Join(old, name))))
	}
	remove := func(name string) {
		must(os.Stat(filepath.Join(n.cfg.Dir, name)))
		check(os.RemoveAll(filepath.Join(n.cfg.Dir, name)))
	}
	for _, fault := range []struct {
		name     string
		do       func()
		rebuilds string
	}{
		{"a plain restart", func() {}, "0"},
		{"an old index of IDs", func() { replace("ids") }, "0"},
		{"an old index of orders", func() { replace("orders") }, "0"},
		{"an old index of lists", func() { replace("lists") }, "0"},
		{"an old index of burns", func() { replace("burned") }, "0"},
		{"an old disk", func() { replace(".") }, "0"},
		{"no index of IDs", func() { remove("ids") }, "0"},
		{"no index of orders", func() { remove("orders") }, "0"},
		{"no index of lists", func() { remove("lists") }, "0"},
		{"no index of burns", func() { remove("burned") }, "0"},
		{"a damaged checkpoint", func() { spoil(checkpointFile) }, "1"},
		{"a damaged index of IDs", func() { spoil("ids/*.run") }, "1"},
		{"a damaged index of orders", func() { spoil("orders/*.run") }, "1"},
		{"a damaged index of lists", func() { spoil("lists/*.run") }, "1"},
		{"a damaged index of burns", func() { spoil("burned/*.run") }, "1"},
		{"a damaged log", func() { spoil("blocks/*") }, "1"},
		{"damaged burns", func() { spoil("burns/tier-0") }, "1"},
		{"old burns", func() { replace("burns") }, "1"},
		{"no burns", func() { remove("burns") }, "1"},
		{"no branch", func() { remove("spans") }, "1"},
		// Each span has its own checksum, and which ones a search reads depends on the chain's length.
		{"a damaged branch", func() { spoilEvery(10, "spans") }, "1"},
		{"a short log", func() { check(os.Truncate(filepath.Join(n.cfg.Dir, "blocks/00000000"), 1000)) }, "1"},
		{"a branch with a few damaged spans", func() { spoil("spans") }, "0 or 1"},
	} {
		height := must(n.follower.Progress(n.ctx)).Tip.Height
		n.followerNode.stop()
		fault.do()
		n.startFollower()
		// P8: the very first answers must be right.
		status := must(n.follower.Status(n.ctx, first, second))
		answer := must(n.follower.Account(n.ctx, scenario.Bob.Key(), n.base))
		past := must(n.follower.History(n.ctx, scenario.Bob.Key(), "", 0))
		if status.Receipts[0].Stage != final || status.Receipts[1].Stage != final || answer.Final.Balance != 503 || answer.Height < uint64(height) || len(past.Receipts) != 2 {
			t.Fatalf("after %s at block %d, the follower says %v, %v and %v", fault.name, height, status, answer, past)
		}
		claims := must(n.follower.ClaimsFor(n.ctx, scenario.Alice.Key()))
		if len(claims) != 2 || claims[1].Claim.Verify(&settled) != nil {
			t.Fatalf("after %s, the claims are %v", fault.name, claims)
		}
		sales := must(n.follower.FindPayments(n.ctx, client.PaymentSearch{Payee: scenario.Alice.Key(), Order: bill, AnyHeight: true}))
		gifts := must(n.follower.Statement(n.ctx, &kestrelv1.GetStatementRequest{Key: scenario.Carol.Key().Hex()}))
		if len(sales.Receipts) != 2 || len(gifts.Lines) != 2 {
			t.Fatalf("after %s, the sales are %v and the gifts %v", fault.name, sales, gifts)
		}
		if rebuilds := n.metric("rebuilds_total"); !slices.Contains(strings.Split(fault.rebuilds, " or "), rebuilds) {
			t.Fatalf("%s caused %s rebuilds", fault.name, rebuilds)
		}
	}
}

// A proxy holds back the subscription from block 1, so that the provisional Core has to answer.
func TestAnEmptyFollowerAnswersFromACheckpointUntilItsHistoryIsWhole(t *testing.T) {
	n := newNetwork(t, 10*time.Millisecond)
	bob := scenario.Bob.Key()
	stub := n.stub()
	pay := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 7, 0)
	burn := n.submit(protocol.KindBurn, scenario.Bob, scenario.Bob, 100, 0)
	n.await(burn, final)
	n.followerNode.stop()

	release := make(chan struct{})
	n.cfg.Dir = t.TempDir()
	n.cfg.MaxReplay = 1
	cfg := n.cfg
	n.followerNode.start(t, n.withholdGenesis(release), func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
	early := must(n.follower.Account(n.ctx, bob, n.base))
	claims := must(n.follower.ClaimsFor(n.ctx, bob))
	if early.Final.GetBalance() != 407 || len(claims) != 1 || n.metric("backfill_remaining_blocks") == "0" {
		t.Fatalf("from a checkpoint, the account is %v and the claims %v", early, claims)
	}
	check(n.base.Submit(n.ctx, claims[0].Claim.Encode(cfg.Genesis.Chain))[0].Err)
	n.until("the history to be called incomplete", func() bool {
		_, statusErr := stub.GetStatus(n.ctx, &kestrelv1.GetStatusRequest{Ids: []string{pay.String()}})
		_, historyErr := stub.GetHistory(n.ctx, &kestrelv1.GetHistoryRequest{Key: bob.String()})
		if !errors.Is(rpc.FromWire(statusErr), protocol.Unavailable) || !errors.Is(rpc.FromWire(historyErr), protocol.Unavailable) {
			t.Fatalf("without its history, the follower says %v and %v", statusErr, historyErr)
		}
		return strings.Contains(statusErr.Error(), "incomplete") && strings.Contains(historyErr.Error(), "incomplete")
	})

	close(release)
	n.await(pay, final)
	n.await(burn, claimed)
	late := must(n.follower.Account(n.ctx, bob, n.base))
	past := must(n.follower.History(n.ctx, bob, "", 0))
	if late.Height < early.Height || len(past.Receipts) != 2 || past.Cursor != "" || n.metric("backfill_remaining_blocks") != "0" {
		t.Fatalf("with its history, the follower says %v and %v", late, past)
	}
	n.until("the provisional Core's files to go", func() bool {
		_, err := os.Stat(filepath.Join(cfg.Dir, checkpointSyncDir))
		return errors.Is(err, os.ErrNotExist)
	})
}

// A new checkpoint would mean waiting up to 24 blocks for its header all over again.
func TestAFollowerThatAnsweredFromACheckpointNeedsNoOtherAfterACrash(t *testing.T) {
	n := newNetwork(t, 10*time.Millisecond)
	bob := scenario.Bob.Key()
	stub := n.stub()
	pay := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 7, 0)
	n.await(pay, final)
	release := make(chan struct{})
	proxy := n.withholdGenesis(release)
	startIn := func(dir string, maxReplay uint64) *kestrelv1.GetAccountResponse {
		n.followerNode.stop()
		cfg := n.cfg
		cfg.Dir = dir
		cfg.MaxReplay = maxReplay
		n.followerNode.start(t, proxy, func(ctx context.Context, env *node.Env) error { return Run(ctx, env, cfg) })
		return must(n.follower.Account(n.ctx, bob, n.base))
	}
	first := t.TempDir()
	crashed := t.TempDir()
	damaged := t.TempDir()
	before := startIn(first, 1)
	copyAsIfCrashed(first, crashed) // with nothing that it would save on its way out
	copyAsIfCrashed(first, damaged)
	check(os.Truncate(filepath.Join(damaged, checkpointSyncDir, "blocks/00000000"), 0))
	if answer := startIn(damaged, 1); answer.Final.GetBalance() != 507 {
		t.Fatalf("with a damaged provisional Core, the account is %v", answer)
	}

	const neverFetch = math.MaxUint64
	for _, after := range []string{"a crash", "a plain restart"} {
		answer := startIn(crashed, neverFetch)
		_, err := stub.GetStatus(n.ctx, &kestrelv1.GetStatusRequest{Ids: []string{pay.String()}})
		if answer.Final.GetBalance() != 507 || answer.Height < before.Height || !errors.Is(rpc.FromWire(err), protocol.Unavailable) {
			t.Fatalf("after %s at block %d, the account is %v, and a receipt that it lacks gives %v", after, before.Height, answer, err)
		}
		before = answer
	}
	close(release)
	n.await(pay, final)
}

// withholdGenesis returns the base node behind a proxy, which gives a subscriber
// that starts from block 1 nothing until release is closed.
func (n *network) withholdGenesis(release <-chan struct{}) *process {
	transport := rpc.NewTransport(n.baseNode.dial)
	n.t.Cleanup(transport.CloseIdleConnections)
	relay := httputil.NewSingleHostReverseProxy(must(url.Parse(rpc.URL(n.baseNode.address))))
	relay.Transport = transport
	relay.FlushInterval = -1
	relay.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == kestrelv1.BaseServiceSubscribeProcedure {
			const envelope = 5
			body, _ := io.ReadAll(r.Body)
			var request kestrelv1.SubscribeRequest
			r.Body = io.NopCloser(bytes.NewReader(body))
			if len(body) < envelope || proto.Unmarshal(body[envelope:], &request) != nil || request.GetNextHeight() == 1 {
				select {
				case <-release:
				case <-r.Context().Done():
				}
			}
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

func TestWithoutTheBaseChainOnlyWhatIsFinalIsAnswered(t *testing.T) {
	n := newNetwork(t, 10*time.Millisecond)
	pay := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 1, 0)
	stub := n.stub()
	n.await(pay, final)
	n.baseNode.stop()
	n.until("the follower to notice", func() bool {
		why := must(client.Describe(n.ctx, n.followerNode.address, client.WithDial(n.followerNode.dial))).NotReady
		return strings.Contains(why, "has not heard")
	})
	_, accountErr := stub.GetAccount(n.ctx, &kestrelv1.GetAccountRequest{Key: scenario.Bob.Key().String()})
	_, statusErr := stub.GetStatus(n.ctx, &kestrelv1.GetStatusRequest{Ids: []string{protocol.Hash{}.String()}})
	if !errors.Is(rpc.FromWire(accountErr), protocol.Unavailable) || !errors.Is(rpc.FromWire(statusErr), protocol.Unavailable) {
		t.Fatalf("a follower that is cut off says %v and %v", accountErr, statusErr)
	}
	n.await(pay, final)
	if must(n.follower.Progress(n.ctx)).FinalHeight == 0 {
		t.Fatal("progress was lost")
	}
}

func TestBadInputGetsAStableCode(t *testing.T) {
	n := newNetwork(t, 20*time.Millisecond)
	ctx := n.ctx
	stub := n.stub()
	alice := scenario.Alice.Key()
	id := protocol.Hash{}.String()
	errorOf := func(_ any, err error) error { return rpc.FromWire(err) }
	watch := func(cursor string) error {
		return n.follower.Watch(ctx, cursor, nil, func(*kestrelv1.WatchResponse) error { return errEnough })
	}
	run := func(genesis *account.Genesis, dir string) error {
		env := node.NewEnv("127.0.0.1:0", quiet)
		env.Dial = n.baseNode.dial
		return Run(ctx, env, Config{Genesis: genesis, Dir: dir, Base: n.cfg.Base})
	}
	must(n.follower.Account(ctx, alice, n.base))
	for name, test := range map[string]struct {
		err  error
		want protocol.Code
	}{
		"a short key":              {errorOf(stub.GetAccount(ctx, &kestrelv1.GetAccountRequest{Key: "01"})), protocol.BadAddress},
		"a bad ID":                 {errorOf(stub.GetStatus(ctx, &kestrelv1.GetStatusRequest{Ids: []string{"x"}})), protocol.Malformed},
		"too many IDs":             {errorOf(stub.GetStatus(ctx, &kestrelv1.GetStatusRequest{Ids: slices.Repeat([]string{id}, maxNames+1)})), protocol.TooLarge},
		"a huge message":           {errorOf(stub.GetAccount(ctx, &kestrelv1.GetAccountRequest{Key: strings.Repeat("0", maxRequestSize)})), protocol.TooLarge},
		"IDs and a recipient":      {errorOf(stub.GetClaims(ctx, &kestrelv1.GetClaimsRequest{Ids: []string{id}, Recipient: alice.String()})), protocol.Malformed},
		"an unopened account":      {errorOf(n.follower.History(ctx, scenario.Dave.Key(), "", 0)), protocol.UnknownAccount},
		"a bad history cursor":     {errorOf(n.follower.History(ctx, alice, "x", 0)), protocol.Malformed},
		"a lost history cursor":    {errorOf(n.follower.History(ctx, alice, "7-"+id, 0)), protocol.NotFound},
		"a bad statement cursor":   {errorOf(n.follower.Statement(ctx, &kestrelv1.GetStatementRequest{Key: alice.Hex(), Cursor: "1-2x"})), protocol.Malformed},
		"a period that goes back":  {errorOf(n.follower.Statement(ctx, &kestrelv1.GetStatementRequest{Key: alice.Hex(), FromMs: 2, ToMs: 1})), protocol.Malformed},
		"a bad order":              {errorOf(stub.FindPayments(ctx, &kestrelv1.FindPaymentsRequest{Payee: alice.Hex(), Order: "ord1"})), protocol.BadOrder},
		"a bad event cursor":       {watch("x"), protocol.Malformed},
		"another chain's cursor":   {watch(new(cursor).encode(protocol.Hash{})), protocol.WrongChain},
		"a directory in use":       {run(n.cfg.Genesis, n.cfg.Dir), protocol.DirectoryInUse},
		"another chain's follower": {run(scenario.Genesis(), t.TempDir()), protocol.WrongGenesis},
	} {
		if protocol.CodeOf(test.err) != test.want {
			t.Errorf("%s gives %v, not %v", name, test.err, test.want)
		}
	}
}

// copyAsIfCrashed copies the directory of a follower that is running. The checkpoints go first, since
// a real crash never leaves one ahead of its history. A file may be renamed or merged away meanwhile.
func copyAsIfCrashed(from, to string) {
	for _, checkpoints := range []bool{true, false} {
		check(fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return os.MkdirAll(filepath.Join(to, path), 0o700)
			}
			if (entry.Name() == checkpointFile) != checkpoints {
				return nil
			}
			content, err := os.ReadFile(filepath.Join(from, path))
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return errors.Join(err, os.WriteFile(filepath.Join(to, path), content, 0o600))
		}))
	}
}
