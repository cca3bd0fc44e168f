package base

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	adminToken = "let me in"
	outside    = -1 // where a test's own connections come from
)

// network is base nodes in this process, on real sockets and disks. Addresses are
// names that it resolves, so a node keeps its address when it gets a new port.
type network struct {
	*testing.T
	ctx     context.Context
	genesis *account.Genesis
	configs []Config
	apis    []string
	stops   []func()
	base    *client.Base // of all nodes, with the token
	nonce   protocol.Nonce
	byHand  bool // blocks are made only by reach and mine
	unread  int  // the room for unread answers of a node that starts; 0 for the default

	mutex    sync.Mutex
	ports    map[string]string
	origins  map[string]net.Addr // where a connection seems to be from, by its real address
	isolated map[int]bool
	links    []link // between nodes
	insides  map[int]*insides
	mayHalt  map[int]chan error // is told why; any other node fails the test if it halts
}

type insides struct {
	*machine.Machine
	*store.Store
	group   *raft.Node
	propose api.MineFunc
}

type link struct {
	from, to int
	conn     net.Conn
}

func startNetwork(t *testing.T, size int, snapshotAfterBytes int64) *network {
	t.Parallel()
	return startChain(t, testGenesis(t, 10*time.Millisecond), size, snapshotAfterBytes)
}

// startStill starts a chain that stands still between the test's steps, so that
// depths are exact however slow the machine is.
func startStill(t *testing.T, size int, snapshotAfterBytes int64) *network {
	t.Parallel()
	return startChain(t, testGenesis(t, time.Hour), size, snapshotAfterBytes)
}

func startChain(t *testing.T, genesis *account.Genesis, size int, snapshotAfterBytes int64, adjust ...func(*Config)) *network {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	n := &network{
		T: t, ctx: ctx, genesis: genesis, stops: make([]func(), size), byHand: genesis.Params.BlockTime == time.Hour,
		ports: map[string]string{}, isolated: map[int]bool{}, insides: map[int]*insides{}, origins: map[string]net.Addr{},
	}
	var members []raft.Member
	for i := range size {
		members = append(members, raft.Member{ID: raft.ID(i + 1), Address: fmt.Sprintf("node%d:2", i)})
		n.apis = append(n.apis, fmt.Sprintf("127.0.1.%d:1", i))
	}
	for i, member := range members {
		n.configs = append(n.configs, Config{
			Genesis: genesis, Dir: t.TempDir(), ID: member.ID, Members: members, PeerListen: member.Address,
			Peers: slices.Delete(slices.Clone(n.apis), i, i+1), SnapshotAfterBytes: snapshotAfterBytes, freeBytes: endlessDisk,
		})
		for _, adjust := range adjust {
			adjust(&n.configs[i])
		}
		n.check(Create(n.configs[i].Dir, genesis.Chain, member.ID, members))
	}
	for i := range size {
		n.start(i)
	}
	n.base = n.client(n.apis, client.WithToken(adminToken))
	return n
}

func (n *network) check(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) env(i int) *node.Env {
	env := node.NewEnv(n.apis[i], slog.New(slog.NewTextHandler(n.Output(), nil)).With("node", i))
	env.Admin = node.TokenDigest(adminToken)
	env.Dial = n.dialer(i)
	env.APIListener.Limits.Unread = cmp.Or(n.unread, env.APIListener.Limits.Unread)
	env.APIListener.Plaintext = func(netip.Addr) bool { return true }
	env.Listen = func(address string) (net.Listener, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err == nil {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.ports[address] = listener.Addr().String()
		}
		return remoteListener{listener, n}, err
	}
	return env
}

func (n *network) dialer(from int) rpc.Dial {
	return func(ctx context.Context, address string) (net.Conn, error) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		to := int(address[len("node")] - '0')
		if n.ports[address] == "" || from != outside && (n.isolated[from] || n.isolated[to]) {
			return nil, errors.New("no route")
		}
		conn, err := rpc.DialTCP(ctx, n.ports[address])
		if err == nil && from != outside {
			n.links = append(n.links, link{from, to, conn})
		}
		return conn, err
	}
}

// isolate cuts a node off from its peers, but not from clients.
func (n *network) isolate(i int, isolated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated[i] = isolated
	for _, l := range n.links {
		if isolated && (l.from == i || l.to == i) {
			l.conn.Close()
		}
	}
}

func (n *network) start(i int) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	cfg := n.configs[i]
	cfg.Inspect = func(parts *Insides) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.insides[i] = &insides{Machine: parts.Machine, Store: parts.Store, group: parts.Group, propose: parts.Mine}
	}
	running.Go(func() {
		err := Run(ctx, n.env(i), cfg)
		n.mutex.Lock()
		halts := n.mayHalt[i]
		n.mutex.Unlock()
		if err != nil && halts != nil {
			halts <- err
		} else if err != nil {
			n.Errorf("node %d: %v", i, err)
		}
	})
	n.stops[i] = func() {
		cancel()
		running.Wait()
	}
	n.Cleanup(n.stops[i])
}

func (n *network) stop(i int) {
	n.stops[i]()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.ports, n.apis[i]) // another test's node may get the port
	delete(n.ports, n.configs[i].PeerListen)
	delete(n.insides, i)
}

func (n *network) wipe(i int) {
	n.stop(i)
	n.check(os.RemoveAll(n.configs[i].Dir))
}

func (n *network) files(i int, pattern string) []string {
	return must(filepath.Glob(filepath.Join(n.configs[i].Dir, pattern)))(n)
}

func (n *network) client(addresses []string, opts ...client.Option) *client.Base {
	base := client.NewBase(addresses, append(opts, client.WithDial(n.dialer(outside)))...)
	n.Cleanup(base.Close)
	return base
}

// only returns a client that has no other node to turn to.
func (n *network) only(i int) *client.Base { return n.client(n.apis[i : i+1]) }

// preferring returns a client that stays with one node until it fails.
func (n *network) preferring(i int) *client.Base {
	return n.client(slices.Concat(n.apis[i:], n.apis[:i]))
}

// stub makes single calls, with no retries.
func (n *network) stub(i int) kestrelv1.BaseServiceClient {
	transport := rpc.NewTransport(n.dialer(outside))
	n.Cleanup(transport.CloseIdleConnections)
	return kestrelv1.NewBaseServiceClient(&http.Client{Transport: rpc.WithToken(transport, adminToken)}, rpc.URL(n.apis[i]))
}

func (n *network) describe(i int) *kestrelv1.GetNodeResponse {
	response, _ := client.Describe(n.ctx, n.apis[i], client.WithDial(n.dialer(outside))) // nil if it is down
	return response
}

func (n *network) eventually(what string, holds func() bool) {
	n.Helper()
	for !holds() {
		if !await.Sleep(n.ctx, 5*time.Millisecond) {
			n.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (n *network) leader() (leader int) {
	n.eventually("a node leads", func() bool {
		for leader = range n.apis {
			if n.describe(leader).GetReplica().GetLeading() {
				return true
			}
		}
		return false
	})
	return leader
}

func (n *network) tip() protocol.Header {
	n.Helper()
	_, tip, err := n.base.Chain(n.ctx)
	n.check(err)
	return tip
}

func (n *network) reach(height protocol.Height) (tip protocol.Header) {
	n.Helper()
	n.eventually(fmt.Sprint("block ", height), func() bool {
		for tip = n.tip(); n.byHand && tip.Height < height && n.mineOn(&tip); {
			tip = n.tip()
		}
		return tip.Height >= height
	})
	return tip
}

// inside returns a running node's parts, or nil.
func (n *network) inside(i int) *insides {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.insides[i]
}

func (n *network) mineOn(tip *protocol.Header) bool {
	for i := range n.apis {
		if m := n.inside(i); m != nil && m.group.Status().Leading {
			if mined, _ := m.propose(n.ctx, tip, time.Now()); mined {
				return true
			}
		}
	}
	return false
}

func (n *network) sign(kind protocol.Kind, from, to protocol.Signer, amount protocol.Amount) protocol.Request {
	n.nonce++
	r := protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: n.nonce, Expiry: 1 << 40}
	r.Sign(n.genesis.Chain, from)
	return r
}

func (n *network) request(kind protocol.Kind, from, to protocol.Signer, amount protocol.Amount) []byte {
	r := n.sign(kind, from, to, amount)
	return r.Encode(n.genesis.Chain)
}

// transfer is from alice to bob.
func (n *network) transfer(amount protocol.Amount) []byte {
	return n.request(protocol.KindTransfer, alice, bob, amount)
}

func (n *network) mine(txs ...[]byte) []client.Result {
	n.Helper()
	if n.byHand {
		n.base.Post(n.ctx, txs...) // Submit will report what went wrong
		n.reach(n.tip().Height + 1)
	}
	results := n.base.Submit(n.ctx, txs...)
	for i, result := range results {
		if result.Err != nil || result.Height == 0 {
			n.Fatalf("transaction %d: height %d, %v", i, result.Height, result.Err)
		}
	}
	return results
}

func (n *network) expectBalance(base *client.Base, owner protocol.Signer, want protocol.Amount) {
	n.Helper()
	if got := must(base.Accounts(n.ctx, owner.Key()))(n)[0].Balance; got != want {
		n.Fatalf("the balance is %d, want %d", got, want)
	}
}

// expectHistory checks that a node by itself serves a linked chain up to a fixed block.
func (n *network) expectHistory(i int, top protocol.Header) {
	n.Helper()
	base := n.only(i)
	want := top.Hash()
	for height := top.Height; height <= top.Height; height-- {
		block := must(base.Block(n.ctx, height))(n)
		if block.Hash() != want {
			n.Fatalf("node %d has block %d of another chain", i, height)
		}
		want = block.Parent
	}
	if want != n.genesis.Chain {
		n.Fatalf("node %d's blocks do not start from the genesis", i)
	}
}

// fixedNow waits until the present tip is fixed, and returns its header.
func (n *network) fixedNow() protocol.Header {
	height := n.tip().Height
	n.reach(height + protocol.MaxReorgDepth)
	return must(n.base.Header(n.ctx, height))(n)
}

// direct makes the calls of a node that copies the past.
func (n *network) direct(chain protocol.Hash, addresses ...string) *store.DirectPeers {
	transport := rpc.NewTransport(n.dialer(outside))
	n.Cleanup(transport.CloseIdleConnections)
	return store.NewDirectPeers(chain, transport, func() []string { return addresses })
}

// emptyStore returns a store that has nothing, and no machine.
func (n *network) emptyStore() *store.Store {
	log := slog.New(slog.DiscardHandler)
	files := must(store.OpenFiles(n.TempDir(), 1<<20, log))(n)
	n.Cleanup(func() { files.Close(log) })
	return store.New(files, n.genesis, log, nil)
}
