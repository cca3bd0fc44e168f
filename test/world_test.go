package test

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	testBlockTime = 50 * time.Millisecond
	// testTimeout is when a test is taken to hang. Most need a few seconds.
	testTimeout = 5 * time.Minute
	pollEvery   = 10 * time.Millisecond

	// What each named account starts with.
	startRollup, startBase protocol.Amount = 1_000_000, 500_000
)

// clusterSlots keeps a small machine from running more clusters than it can carry.
var clusterSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// acquireSlot makes the test parallel, and returns its context once there is room for it.
func acquireSlot(t *testing.T) context.Context {
	t.Parallel()
	devnettest.Binary(t)
	clusterSlots <- struct{}{}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(func() {
		cancel()
		<-clusterSlots
	})
	return ctx
}

// rider is a key that numbers its own requests.
type rider struct {
	protocol.Signer
	nonces atomic.Uint64
}

func namedRider(name string) *rider {
	signer, _ := devkeys.Named(name)
	return &rider{Signer: signer}
}

func (r *rider) nextOrder() protocol.Order { return protocol.NewOrder(0, uint32(r.nonces.Add(1))) }

// unlisted returns a rider that the genesis does not list.
func unlisted(number uint64) *rider { return &rider{Signer: devkeys.Numbered(number)} }

// signed is a request, ready to send.
type signed struct {
	protocol.Request
	id    protocol.Hash
	bytes []byte
	payer protocol.Signer
}

// ticket returns what its payer shows at a gate.
func (s signed) ticket() []byte {
	chain := protocol.Hash(s.bytes)
	ticket := protocol.NewTicket(chain, s.payer, &s.Request)
	return ticket.Encode(chain)
}

// world is a running cluster, with a client of each kind.
type world struct {
	*testing.T
	ctx      context.Context
	net      *devnet.Net
	chain    protocol.Hash
	base     *client.Base // bears the administrator's token
	gate     *client.Gate
	follower *client.Follower

	alice, bob, carol, metro *rider
}

func testGenesis() *protocol.Genesis {
	genesis := devkeys.Genesis(startRollup, startBase)
	genesis.Params.BlockTime = testBlockTime
	genesis.Params.Deadline = protocol.MinDeadline
	return genesis
}

// newWorld starts the targets, or else the whole cluster.
func newWorld(t *testing.T, config devnet.Config, targets ...string) *world {
	t.Helper()
	w := emptyWorld(t)
	config.Genesis = cmp.Or(config.Genesis, testGenesis())
	config.Workers = 2
	w.net = devnettest.Start(t, config, targets...)
	w.ctx = untilCrash(w.ctx, w.net)
	w.chain = w.net.File().Chain
	w.connect()
	return w
}

func emptyWorld(t *testing.T) *world {
	return &world{
		T:     t,
		ctx:   acquireSlot(t),
		alice: namedRider("alice"),
		bob:   namedRider("bob"),
		carol: namedRider("carol"),
		metro: namedRider("metro"),
	}
}

// connect makes clients for the nodes that the cluster file lists now.
func (w *world) connect() {
	file := w.net.File()
	token, err := file.AdminToken(deploy.Base)
	w.must(err)
	w.base = client.NewBase(file.BaseAPIs(), client.WithToken(token))
	w.gate = client.NewGate(file.Gateways)
	w.follower = client.NewFollower(file.Followers)
	w.Cleanup(w.base.Close)
	w.Cleanup(w.gate.Close)
	w.Cleanup(w.follower.Close)
}

// untilCrash returns a context that also ends when a node crashes, so that the
// test does not wait out its timeout for an answer that will never come.
func untilCrash(ctx context.Context, net *devnet.Net) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && len(net.Crashes()) == 0 {
			time.Sleep(pollEvery)
		}
	}()
	return ctx
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) wantCode(what string, err error, want protocol.Code) {
	w.Helper()
	if got := protocol.CodeOf(err); got != want {
		w.Errorf("%s: got %q (%v), want %q", what, got, err, want)
	}
}

// until polls for a condition.
func (w *world) until(what string, holds func() bool) {
	w.Helper()
	for !holds() {
		select {
		case <-time.After(pollEvery):
		case <-w.ctx.Done():
			w.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (w *world) do(action, target string) []string {
	w.Helper()
	names, err := w.net.Do(w.ctx, action, target)
	w.must(err)
	return names
}

func (w *world) tip() protocol.Header {
	w.Helper()
	_, tip, err := w.base.Chain(w.ctx)
	w.must(err)
	return tip
}

func (w *world) waitBlocks(blocks protocol.Height) {
	w.Helper()
	goal := w.tip().Height + blocks
	w.until("more blocks", func() bool { return w.tip().Height >= goal })
}

// untilTapsExpire waits for the batch clock, which is what a tap expires by, to pass a height.
func (w *world) untilTapsExpire(expiry protocol.Height) {
	w.Helper()
	w.until("the batch clock to pass an expiry", func() bool { return w.tip().Inbox.BatchClock > expiry })
}

// sign makes a request that is valid, unless a tweak spoils it first.
func (w *world) sign(kind protocol.Kind, from, to *rider, amount protocol.Amount, tweaks ...func(*protocol.Request)) signed {
	request := protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: from.nextOrder().Try(0), Expiry: protocol.DefaultLifetime}
	for _, tweak := range tweaks {
		tweak(&request)
	}
	request.Sign(w.chain, from.Signer)
	return signed{Request: request, id: request.ID(w.chain), bytes: request.Encode(w.chain), payer: from.Signer}
}

// force is sign for a payment or a burn that goes through the base chain's queue.
func (w *world) force(kind protocol.Kind, from, to *rider, amount protocol.Amount, tweaks ...func(*protocol.Request)) signed {
	return w.sign(kind, from, to, amount, append(tweaks, func(r *protocol.Request) { r.Forced = true })...)
}

// drawnAt is the tweak for an account that a deposit opens, which closes the orders of lower heights.
func drawnAt(height protocol.Height) func(*protocol.Request) {
	return func(r *protocol.Request) {
		r.Nonce = protocol.NewOrder(height, r.Nonce.Order().Number()).Try(0)
	}
}

// tap has a request confirmed at a gate.
func (w *world) tap(request signed) protocol.Position {
	w.Helper()
	position, err := w.gate.Tap(w.ctx, request.bytes)
	w.must(err)
	return position
}

// post puts a transaction on the base chain, and returns the height of its block.
func (w *world) post(tx []byte) protocol.Height {
	w.Helper()
	result := w.base.Submit(w.ctx, tx)[0]
	w.must(result.Err)
	return result.Height
}

// final waits until the requests are final, and checks that each took effect.
func (w *world) final(requests ...signed) (receipts []*kestrelv1.Receipt) {
	w.Helper()
	var ids []protocol.Hash
	for _, request := range requests {
		ids = append(ids, request.id)
	}
	isFinal := func(ids ...protocol.Hash) bool {
		status, err := w.follower.Status(w.ctx, ids...)
		w.must(err)
		receipts = status.Receipts
		return !slices.ContainsFunc(receipts, func(r *kestrelv1.Receipt) bool {
			return r.Stage != kestrelv1.Stage_STAGE_FINAL && r.Stage != kestrelv1.Stage_STAGE_CLAIMED
		})
	}
	w.until("requests to be final", func() bool { return isFinal(ids[len(ids)-1]) && isFinal(ids...) })
	for _, receipt := range receipts {
		if receipt.Failure != "" {
			w.Fatalf("a request failed: %v", receipt)
		}
	}
	return receipts
}

// claimFor waits until a burn is final, and returns its claim.
func (w *world) claimFor(burn signed) protocol.Claim {
	w.Helper()
	var claim client.Claim
	w.until("a claim", func() bool {
		claims, err := w.follower.Claims(w.ctx, burn.id)
		w.must(err)
		claim = claims[0]
		return !errors.Is(claim.Err, protocol.NotFound)
	})
	w.must(claim.Err)
	return claim.Claim
}

// wantFinal checks a final balance, by a proof against the base chain's header.
func (w *world) wantFinal(who *rider, want protocol.Amount) {
	w.Helper()
	atLeast := uint64(w.tip().Height)
	var account *kestrelv1.GetAccountResponse
	w.until("a follower to catch up", func() bool {
		var err error
		account, err = w.follower.Account(w.ctx, who.Key(), w.base)
		w.must(err)
		return account.Height >= atLeast
	})
	if got := protocol.Amount(account.GetFinal().GetBalance()); got != want {
		w.Errorf("the final balance of %.10v is %v, want %v", who.Key(), got, want)
	}
}

func (w *world) wantConfirmed(who *rider, want protocol.Amount) {
	w.Helper()
	got, _, err := w.gate.Account(w.ctx, who.Key())
	w.must(err)
	if got != want {
		w.Errorf("the confirmed balance of %.10v is %v, want %v", who.Key(), got, want)
	}
}

func (w *world) wantBase(who *rider, want protocol.Amount) {
	w.Helper()
	accounts, err := w.base.Accounts(w.ctx, who.Key())
	w.must(err)
	if got := accounts[0].Balance; got != want {
		w.Errorf("the base balance of %.10v is %v, want %v", who.Key(), got, want)
	}
}

// wantRoot checks that a node has itself reached the base chain's state root,
// at a height no lower than what is final now (P6).
func (w *world) wantRoot(address string) {
	w.Helper()
	atLeast := uint64(w.tip().Settled.Height)
	var node *kestrelv1.GetNodeResponse
	w.until(address+" to catch up", func() bool {
		node, _ = client.Describe(w.ctx, address) // it may not be listening yet
		return node != nil && node.NotReady == "" && node.FinalHeight >= atLeast
	})
	recordedAt := protocol.Height(node.FinalHeight) + protocol.FinalityDepth
	w.until("the block that records its root", func() bool { return w.tip().Height >= recordedAt })
	header, err := w.base.Header(w.ctx, recordedAt)
	w.must(err)
	if want := header.Settled.StateRoot.String(); node.StateRoot != want {
		w.Errorf("P6: the %s at %s has the root %s for block %d, and the chain %s", node.Role, address, node.StateRoot, node.FinalHeight, want)
	}
}
