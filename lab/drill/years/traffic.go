package years

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The accounts, in the order of the genesis.
const (
	sleeper     = iota // nothing names her until the operator is gone
	firstOut           // makes the chain's first burn, and claims it last
	firstVendor        // the busiest, who withdraws and claims all along
	firstRider  = firstVendor + vendors
	vendors     = 50
)

const (
	// Savings is what each account has on the rollup at first. Nobody runs out, so every request must take effect, in whatever order.
	Savings protocol.Amount = 1_000_000_000
	// FirstBurn is what the chain's first burn is worth.
	FirstBurn protocol.Amount = 12_345

	// A stride's blocks are mined while its taps are under way, and the next waits for both. So the operator is never left behind.
	strideBlocks  = 32
	runBlocks     = 16 // in one call
	faresPerBlock = 10
	// There is a reorg in each run of so many blocks, and the vendor then claims.
	reorgEvery = 256
)

func seedOf(person int) protocol.Hash {
	return sha256.Sum256(fmt.Append(nil, "kestrel drill years ", person))
}

func firstBaseBalance(person int) protocol.Amount {
	if person < firstRider {
		return 0
	}
	return Savings
}

// traffic sends requests, mines and reorganizes, all from one goroutine, and keeps its own books of what it has sent.
type traffic struct {
	*world
	random *rand.Rand
	vendor *rand.Zipf
	gates  []*client.Gate

	gateways  []kestrelv1.GatewayServiceClient
	followers *client.Follower

	limit  atomic.Uint64   // the height up to which it may ask for blocks
	height protocol.Height // the tip, as last seen
	mined  protocol.Height
	orders uint32

	rollup, onBase []protocol.Amount // by account, once all is final and claimed
	firstBurn      protocol.Hash
	// keepsakes[i] is sent again, and replaced, every 2^(i+1) strides. So repeats come at every age.
	keepsakes [bits.UintSize]keepsake
}

type keepsake struct {
	height protocol.Height // at which they were signed
	ticket []byte
	txs    [][]byte
}

func newTraffic(w *world) *traffic {
	t := &traffic{world: w, random: rand.New(rand.NewPCG(w.Seed, 0))}
	t.vendor = rand.NewZipf(t.random, 1.1, 1, vendors-1)
	gateways := w.net.File().APIs(deploy.Gateway)
	for i := range gateways {
		t.gates = append(t.gates, client.NewGate(slices.Concat(gateways[i:], gateways[:i]), client.WithStandby()))
		t.gateways = append(t.gateways, kestrelv1.NewGatewayServiceClient(http.DefaultClient, rpc.URL(gateways[i])))
	}
	t.followers = client.NewFollower(w.net.File().APIs(deploy.Follower))
	for person := range w.people {
		t.rollup = append(t.rollup, Savings)
		t.onBase = append(t.onBase, firstBaseBalance(person))
	}
	return t
}

func (t *traffic) close() {
	t.followers.Close()
	for _, gate := range t.gates {
		gate.Close()
	}
}

// run makes strides until ctx ends. Each block brings the same load, whether it was asked for or not.
func (t *traffic) run(ctx context.Context) {
	var taps sync.WaitGroup
	t.firstBurn = t.withdraw(&taps, firstOut, FirstBurn)
	taps.Wait()
	var claims [][]byte // the latest
	for stride := uint(1); ctx.Err() == nil; stride++ {
		sent := keepsake{height: t.height}
		for range strideBlocks * faresPerBlock {
			sent.ticket = t.ride(&taps)
		}
		amount := t.amount()
		t.withdraw(&taps, firstVendor, amount)
		t.onBase[firstVendor] += amount
		sent.txs = [][]byte{t.deposit(), t.force()}
		t.post(sent.txs)
		sent.txs = append(sent.txs, claims[:min(1, len(claims))]...)

		kept := &t.keepsakes[bits.TrailingZeros(stride)]
		t.repeat(&taps, *kept)
		*kept = sent

		t.advance(strideBlocks)
		if stride%(reorgEvery/strideBlocks) == 0 {
			t.reorg()
			claims = t.claim(firstVendor)
		}
		taps.Wait()
	}
}

// advance returns once the chain is longer by some blocks, and the witness has nearly caught up.
func (t *traffic) advance(blocks protocol.Height) {
	ctx, cancel := t.patiently()
	defer cancel()
	seen := t.height
	goal := t.height + blocks
	for t.height < goal && t.going() {
		if t.height >= protocol.Height(t.limit.Load()) {
			t.check("waiting for a block", t.witness.awaitHeight(ctx, t.height+1))
			t.height = t.witness.height()
			continue
		}
		last := min(goal, t.height+runBlocks)
		tip, err := t.base.MineRun(ctx, t.height+1, last)
		t.check("mining a block", err)
		if tip == last { // or else a block had come by itself
			t.mined += last - t.height
		}
		t.height = max(t.height, tip)
	}
	t.check("waiting for the stream of blocks", t.witness.awaitHeight(ctx, seen))
}

func (t *traffic) reorg() {
	ctx, cancel := t.patiently()
	defer cancel()
	treatments := []client.Orphans{client.OrphansDrop, client.OrphansShuffle, client.OrphansRemine}
	result, err := t.base.Reorg(ctx, client.Reorg{
		Depth:   min(protocol.Height(1+t.random.IntN(60)), protocol.MaxReorgDepth),
		Growth:  protocol.Height(t.random.IntN(9)),
		Orphans: treatments[t.report.Reorgs%len(treatments)],
		Seed:    t.random.Uint64(),
	})
	t.check("ordering a reorg", err)
	t.height = max(t.height, result.NewTip.Height)
	t.report.Reorgs++
	t.post(t.witness.unqueued())
}

func (t *traffic) rider() int { return firstRider + t.random.IntN(t.Riders) }

func (t *traffic) amount() protocol.Amount { return protocol.Amount(100 + t.random.IntN(400)) }

func (t *traffic) gate() *client.Gate { return t.gates[t.random.IntN(len(t.gates))] }

// sign completes a request with a new order, and tells the witness that it is to take effect once.
func (t *traffic) sign(request *protocol.Request, from, to int) *protocol.Request {
	t.orders++
	request.To = t.people[to].Key()
	request.Nonce = protocol.NewOrder(t.height, t.orders).Try(0)
	request.Expiry = t.height + protocol.DefaultLifetime/2
	request.Sign(t.chain, t.people[from])
	t.witness.expect(request)
	return request
}

func (t *traffic) pay(forced bool) (payer int, payment *protocol.Request) {
	payer = t.rider()
	payee := firstVendor + int(t.vendor.Uint64())
	amount := t.amount()
	t.rollup[payer] -= amount
	t.rollup[payee] += amount
	return payer, t.sign(&protocol.Request{Kind: protocol.KindPay, Amount: amount, Forced: forced}, payer, payee)
}

// ride shows a new ticket at a gate, and returns it.
func (t *traffic) ride(taps *sync.WaitGroup) []byte {
	payer, payment := t.pay(false)
	ticket := protocol.NewTicket(t.chain, t.people[payer], payment)
	encoded := ticket.Encode(t.chain)
	t.report.Fares++
	t.tap(taps, t.admit(encoded), func(verdict error) { t.check("a good fare was not confirmed", verdict) })
	return encoded
}

// withdraw burns at a gate, and returns the request's ID.
func (t *traffic) withdraw(taps *sync.WaitGroup, person int, amount protocol.Amount) protocol.Hash {
	t.rollup[person] -= amount
	t.report.Others++
	burn := t.sign(&protocol.Request{Kind: protocol.KindBurn, Amount: amount}, person, person)
	gate := t.gate()
	send := func(deadline time.Time, done func(protocol.Position, error)) {
		gate.Send(burn.Encode(t.chain), deadline, done)
	}
	t.tap(taps, send, func(verdict error) { t.check("a good withdrawal was not confirmed", verdict) })
	return burn.ID(t.chain)
}

func (t *traffic) deposit() []byte {
	rider := t.rider()
	amount := t.amount()
	t.onBase[rider] -= amount
	t.rollup[rider] += amount
	return t.forQueue(t.sign(&protocol.Request{Kind: protocol.KindDeposit, Amount: amount}, rider, rider))
}

func (t *traffic) force() []byte {
	_, payment := t.pay(true)
	return t.forQueue(payment)
}

func (t *traffic) forQueue(request *protocol.Request) []byte {
	t.report.Others++
	t.witness.expectInQueue(request)
	return request.Encode(t.chain)
}

// post puts requests in the mempool. None may be refused.
func (t *traffic) post(txs [][]byte) {
	ctx, cancel := t.patiently()
	defer cancel()
	for _, result := range t.base.Post(ctx, txs...) {
		t.check("a good deposit or forced payment was not taken", result.Err)
	}
}

// claim sends and returns a claim for some of a person's unpaid burns. One that comes to nothing is listed again next time.
func (t *traffic) claim(person int) (claims [][]byte) {
	ctx, cancel := t.patiently()
	defer cancel()
	page, err := t.base.Burns(ctx, t.people[person].Key(), 0, 0)
	t.check("listing unpaid burns", err)
	for _, burn := range page.Burns {
		if burn.Paid == 0 {
			claims = append(claims, burn.Claim.Encode(t.chain))
		}
	}
	t.base.Post(ctx, claims...)
	return claims
}

// repeat shows an old ticket as a new attempt, and sends old transactions again. The witness would see any of them take effect.
func (t *traffic) repeat(taps *sync.WaitGroup, old keepsake) {
	if old.ticket == nil {
		return
	}
	t.report.Repeats += 1 + len(old.txs)
	first := t.random.IntN(len(t.gateways))
	taps.Go(func() { t.showAgain(old, first) })
	ctx, cancel := t.patiently()
	defer cancel()
	for _, result := range t.base.Post(ctx, old.txs...) {
		if !isRefusal(result.Err) {
			t.check("sending an old transaction again", result.Err)
		}
	}
}

// showAgain requires a refusal, unless no follower still knows which attempt paid. The gate must then be told to stay shut.
// It makes single calls, since client.Gate would go on asking.
func (t *traffic) showAgain(old keepsake, gateway int) {
	admit := &kestrelv1.PayRequest{Request: old.ticket, Attempt: uint64(client.NewAttempt()), Purpose: kestrelv1.Purpose_PURPOSE_ADMIT}
	t.await("P11: the refusal of a ticket that had opened a gate", func(ctx context.Context) bool {
		gateway++
		_, err := t.gateways[gateway%len(t.gateways)].Pay(ctx, admit)
		if err == nil {
			t.fail("P11: a ticket that had opened a gate has opened another")
		}
		err = rpc.FromWire(err)
		return isRefusal(err) || protocol.IsPutOff(err) && t.allHavePruned(ctx, old.height)
	})
}

func (t *traffic) allHavePruned(ctx context.Context, height protocol.Height) bool {
	return !slices.ContainsFunc(t.followers.Each(), func(follower *client.Follower) bool {
		status, err := follower.Status(ctx, protocol.Hash{})
		return err != nil || protocol.Height(status.PrunedHeight) < height
	})
}

func isRefusal(err error) bool { return err != nil && protocol.CodeOf(err).Class() == protocol.Refused }

// attempt sends one tap, and the same one whenever it is called again.
type attempt func(deadline time.Time, done func(protocol.Position, error))

func (t *traffic) admit(ticket []byte) attempt {
	gate := t.gate()
	number := client.NewAttempt()
	return func(deadline time.Time, done func(protocol.Position, error)) {
		gate.SendAdmit(ticket, number, deadline, done)
	}
}

// tap makes an attempt until it has a verdict or patience ends, and tells judge which.
func (t *traffic) tap(taps *sync.WaitGroup, send attempt, judge func(error)) {
	deadline := time.Now().Add(patience)
	taps.Go(func() {
		answers := make(chan error, 1)
		for {
			send(deadline, func(_ protocol.Position, err error) { answers <- err })
			answer, ended := await.Receive(t.ctx, answers)
			if ended != nil {
				return
			}
			if answer == nil || isRefusal(answer) || time.Now().After(deadline) {
				judge(answer)
				return
			}
			await.Sleep(t.ctx, pollInterval)
		}
	})
}
