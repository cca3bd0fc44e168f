// Package hostile attacks a base chain of real processes, as a thieving operator
// with the real sequencer key and as outsiders with none. No sequencer and no
// follower runs, so nothing stands in the way but the base chain's own rules.
//
// Every attack names the one refusal or receipt that must stop it. Any other
// answer fails the run, even another refusal: that attack never reached the rule
// that it was meant to test. The package keeps its own books of what honest
// people signed, and at the end they must give the chain's state root and every
// base balance.
//
// Attacks meet blocks at their real pace. The hundreds of idle blocks between
// them are skipped, with reorgs that only lengthen the chain.
package hostile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The cast, by account index. All the others but the last, which is the float, are the botnet, whose keys sign the floods.
const (
	thief     protocol.AccountIndex = iota
	victim                          // whose exit the operator works against
	latecomer                       // who leaves in the middle of the floods
	rider
	vendor
	botnet
)

const (
	fullAccounts   = 4_000_000
	fewestAccounts = 2000

	balance protocol.Amount = 10_000 // of each account, on each layer
	forever protocol.Height = 1 << 20

	// stallTime without a block ends the run. Settlement may hold one up for a good while.
	stallTime = 5 * time.Minute
)

// fees are those of a production chain, since some attacks are on them.
var fees = protocol.Fees{Account: devkeys.Fees().Key(), Flat: 1, Opening: 100, GapBond: 100}

// Config describes a run.
type Config struct {
	Dir    string // for the cluster
	Binary string // the kestrel program
	// Scale is the share of the full size: of 4 million accounts, and of the
	// transactions a second that the base chain has room for.
	Scale     float64
	BlockTime time.Duration
	Announce  func(act string) // may be nil
}

// attackRun is one run. Its first failure ends ctx, after which every step does
// nothing, so that the attacks read as a script.
type attackRun struct {
	Config
	ctx  context.Context
	stop context.CancelCauseFunc
	run  parallel.Runner

	genesis    *account.Genesis
	params     *protocol.Params
	net        *devnet.Net
	base       *client.Base
	rawClients *rawClients

	key     protocol.Signer   // the sequencer's
	head    protocol.BatchRef // its latest batch
	queue   protocol.QueueMark
	spent   [][]byte // some batches that can never be posted again
	oldFare order    // a payment in the first of them

	books    *books
	replay   *replay
	exits    []*exit
	floodTxs [][]byte // of the floods so far, which may not all be on the chain yet

	// The blocks by which the botnet's burns, the bad signatures and the floods were on the chain.
	botnetBurned, forgedUntil, lastQueued protocol.Height

	mu     sync.Mutex
	report Report
}

// acts is the script.
var acts = []struct {
	name string
	play func(*attackRun)
}{
	{"garbage", (*attackRun).garbage},
	{"theft by batch", (*attackRun).theft},
	{"lies about the queue", (*attackRun).queueLies},
	{"false claims", (*attackRun).falseClaims},
	{"against an exit", (*attackRun).obstructExit},
	{"posting bad signatures", (*attackRun).badSignatures},
	{"floods", (*attackRun).floods},
	{"settling bad signatures", (*attackRun).awaitSettlement},
	{"at the deadline", (*attackRun).deadline},
	{"the reckoning", (*attackRun).reckon},
	{"a day later", (*attackRun).dayLater},
}

// Run plays every attack. It returns an error only if the cluster could not be
// made: whatever goes wrong later is a violation in the report.
func Run(ctx context.Context, config Config) (*Report, error) {
	h := &attackRun{Config: config, run: parallel.EveryCore(), report: Report{began: time.Now()}}
	h.ctx, h.stop = context.WithCancelCause(ctx)
	defer h.stop(nil)
	h.enter("starting the base chain")
	if err := h.create(); err != nil {
		return nil, err
	}
	defer h.base.Close()
	defer h.rawClients.close()
	_, err := h.net.Start(h.ctx, deploy.Base)
	h.check(errors.Join(err, h.net.WaitReady(h.ctx)))

	var watcher sync.WaitGroup
	watcher.Go(h.watch)
	for _, act := range acts {
		if h.going() {
			h.enter(act.name)
			act.play(h)
		}
	}
	failure := context.Cause(h.ctx)
	h.stop(nil)
	watcher.Wait()
	h.report.conclude(append([]error{failure, h.net.Close()}, h.net.Crashes()...))
	h.report.Base = h.net.Usage()[deploy.Base]
	return &h.report, nil
}

func (h *attackRun) create() (err error) {
	accounts := max(fewestAccounts, int(h.Scale*fullAccounts))
	genesis := &protocol.Genesis{
		Params: protocol.Params{Development: true, BlockTime: h.BlockTime, Space: scaledSpace(h.room()), Fees: fees},
		Keys:   make([]protocol.Key, accounts),
	}
	h.run.Chunks(accounts, protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			genesis.Keys[i] = devkeys.Numbered(uint64(i)).Key()
		}
	})
	genesis.Balances = slices.Repeat([]protocol.Amount{balance}, accounts)
	genesis.BaseBalances = slices.Clone(genesis.Balances)
	genesis.StartOnVersion5(balance)
	h.books = newBooks(genesis)
	h.net, err = devnet.Create(devnet.Config{Dir: h.Dir, Binary: h.Binary, Genesis: genesis})
	if err != nil {
		return fmt.Errorf("creating the cluster: %w", err)
	}
	file := h.net.File()
	token, tokenErr := file.AdminToken(deploy.Base)
	key, keyErr := file.SequencerSigner()
	h.genesis, err = account.IndexGenesis(genesis)
	if cmp.Or(err, tokenErr, keyErr) != nil {
		return errors.Join(err, tokenErr, keyErr, h.net.Close())
	}
	h.key = key
	h.params = &h.genesis.Params
	h.replay = h.newReplay()
	h.base = client.NewBase(file.BaseAPIs(), client.WithToken(token))
	h.rawClients = newRawClients(file.BaseAPIs())
	h.report.Accounts = accounts
	return nil
}

// room is the share of a full-size block that this chain's blocks hold.
func (h *attackRun) room() float64 {
	return min(1, h.Scale*h.BlockTime.Seconds()/protocol.DefaultBlockTime.Seconds())
}

func scaledSpace(room float64) protocol.Space {
	const leastShare = 8
	space := protocol.DefaultSpace
	for _, share := range []*uint32{&space.Batches, &space.Transfers, &space.Deposits, &space.Forced, &space.Exits, &space.Claims} {
		*share = max(leastShare, uint32(room*float64(*share)))
	}
	space.ForcedPerAccount = max(leastShare/4, uint32(room*float64(space.ForcedPerAccount)))
	return space
}

func (h *attackRun) enter(act string) {
	h.mu.Lock()
	h.report.Acts = append(h.report.Acts, Act{Name: act, Began: time.Since(h.report.began)})
	h.mu.Unlock()
	if h.Announce != nil {
		h.Announce(act)
	}
}

// watch times the blocks, and ends a run whose chain has stopped or lost a node.
func (h *attackRun) watch() {
	var last protocol.Header
	var lastSeen time.Time
	var lastMined bool
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchers.Go(func() {
		for h.pause(time.Second) {
			h.require(len(h.net.Crashes()) == 0, "a base node has stopped")
		}
	})
	stalled := time.AfterFunc(stallTime, func() { h.fail("the base chain has made no block for %v", stallTime) })
	defer stalled.Stop()
	h.check(h.base.Subscribe(h.ctx, client.Subscription{FromTip: true, HeadersOnly: true}, func(event client.Event) error {
		if event.Block == nil {
			return nil
		}
		stalled.Reset(stallTime)
		// The blocks of a skip are all made at one instant, and not when they were due.
		block := event.Block.Header
		now := time.Now()
		mined := block.Fork == last.Fork && block.TimeMs != last.TimeMs
		if mined && lastMined {
			h.mu.Lock()
			act := &h.report.Acts[len(h.report.Acts)-1]
			act.Gaps = append(act.Gaps, Gap{now.Sub(h.report.began), now.Sub(lastSeen)})
			h.mu.Unlock()
		}
		last = block
		lastMined = mined && !lastSeen.IsZero()
		lastSeen = now
		return nil
	}))
}

func (h *attackRun) going() bool { return h.ctx.Err() == nil }

func (h *attackRun) fail(format string, args ...any) { h.stop(fmt.Errorf(format, args...)) }

func (h *attackRun) require(holds bool, format string, args ...any) {
	if !holds {
		h.fail(format, args...)
	}
}

// check reports whether the run goes on.
func (h *attackRun) check(err error) bool {
	if err != nil {
		h.stop(err)
	}
	return h.going()
}

// pause reports whether the run goes on.
func (h *attackRun) pause(d time.Duration) bool {
	await.Sleep(h.ctx, d)
	return h.going()
}
