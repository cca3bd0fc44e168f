// Package hostile attacks a base chain of real processes, as a thieving operator
// with the real sequencer key and as strangers with none. No sequencer and no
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
	"runtime"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The cast, by account index. All the others are the mob, who lend their keys to floods.
const (
	thief     protocol.AccountIndex = iota
	victim                          // whose exit the operator works against
	latecomer                       // who leaves in the middle of a flood
	rider
	vendor
	mob
)

const (
	fullAccounts   = 4_000_000
	fewestAccounts = 2000

	balance protocol.Amount = 10_000 // of each account, on each layer
	forever protocol.Height = 1 << 20

	// stallTime without a block ends the run. Settlement may hold one up for a good while.
	stallTime = 5 * time.Minute
)

// Config describes a run.
type Config struct {
	Dir    string // for the cluster
	Binary string // the kestrel program; by default, this executable
	// Scale is the share of the full size: of 4 million accounts, and of the
	// transactions a second that the base chain has room for.
	Scale     float64
	BlockTime time.Duration
	Announce  func(act string) // may be nil
}

// siege is one run. Its first failure ends ctx, after which every step does
// nothing, so that the attacks read as a script.
type siege struct {
	Config
	ctx  context.Context
	stop context.CancelCauseFunc
	run  parallel.Runner

	genesis *account.Genesis
	params  *protocol.Params
	net     *devnet.Net
	base    *client.Base
	doors   *doors

	key   protocol.Signer   // the sequencer's
	head  protocol.BatchRef // its latest batch
	queue protocol.QueueMark
	spent [][]byte // some batches that can never be posted again

	books  *books
	replay *replay
	exits  []*exit

	// The blocks by which the mob's burns, the bad signatures and the floods were on the chain.
	mobBurned, forgedUntil, lastQueued protocol.Height

	mu     sync.Mutex
	report Report
}

// acts is the script.
var acts = []struct {
	name string
	play func(*siege)
}{
	{"garbage", (*siege).garbage},
	{"theft by batch", (*siege).theft},
	{"lies about the queue", (*siege).queueLies},
	{"false claims", (*siege).falseClaims},
	{"against an exit", (*siege).obstructExit},
	{"posting bad signatures", (*siege).badSignatures},
	{"floods", (*siege).floods},
	{"settling bad signatures", (*siege).awaitSettlement},
	{"at the deadline", (*siege).deadline},
	{"the reckoning", (*siege).reckon},
}

// Run plays every attack. It returns an error only if the cluster could not be
// made: whatever goes wrong later is a violation in the report.
func Run(ctx context.Context, config Config) (*Report, error) {
	s := &siege{Config: config, run: parallel.Workers(runtime.GOMAXPROCS(0)), report: Report{began: time.Now()}}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	s.enter("starting the base chain")
	if err := s.create(); err != nil {
		return nil, err
	}
	defer s.base.Close()
	defer s.doors.close()
	_, err := s.net.Start(s.ctx, cluster.Base)
	s.check(errors.Join(err, s.net.WaitReady(s.ctx)))

	var watcher sync.WaitGroup
	watcher.Go(s.watch)
	for _, act := range acts {
		if s.going() {
			s.enter(act.name)
			act.play(s)
		}
	}
	failure := context.Cause(s.ctx)
	s.stop(nil)
	watcher.Wait()
	s.report.conclude(append([]error{failure, s.net.Close()}, s.net.Crashes()...))
	s.report.Base = s.net.Usage()[cluster.Base]
	return &s.report, nil
}

func (s *siege) create() (err error) {
	accounts := max(fewestAccounts, int(s.Scale*fullAccounts))
	genesis := &protocol.Genesis{
		Params: protocol.Params{Development: true, BlockTime: s.BlockTime, Space: scaledSpace(s.room())},
		Keys:   make([]protocol.Key, accounts),
	}
	s.run.Chunks(accounts, protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			genesis.Keys[i] = devkeys.Numbered(uint64(i)).Key()
		}
	})
	s.books = newBooks(accounts)
	genesis.Balances, genesis.BaseBalances = s.books.opening(), s.books.opening()
	if s.net, err = devnet.Create(devnet.Config{Dir: s.Dir, Binary: s.Binary, Genesis: genesis}); err != nil {
		return err
	}
	file := s.net.File()
	token, tokenErr := file.AdminToken(cluster.Base)
	key, keyErr := file.SequencerSigner()
	if s.genesis, err = account.IndexGenesis(genesis); cmp.Or(err, tokenErr, keyErr) != nil {
		return errors.Join(err, tokenErr, keyErr, s.net.Close())
	}
	s.key, s.params, s.replay = key, &s.genesis.Params, newReplay(s.genesis, s.run)
	s.base, s.doors = client.NewBase(file.BaseAPIs(), client.WithToken(token)), newDoors(file.BaseAPIs())
	s.report.Accounts = accounts
	return nil
}

// room is the share of a full-size block that this chain's blocks hold.
func (s *siege) room() float64 {
	return min(1, s.Scale*s.BlockTime.Seconds()/protocol.DefaultBlockTime.Seconds())
}

func scaledSpace(room float64) protocol.Space {
	const leastShare = 8
	space := protocol.DefaultSpace
	for _, share := range []*uint32{&space.Batches, &space.Transfers, &space.Deposits, &space.Forced, &space.Claims} {
		*share = max(leastShare, uint32(room*float64(*share)))
	}
	space.ForcedPerAccount = max(leastShare/4, uint32(room*float64(space.ForcedPerAccount)))
	return space
}

func (s *siege) enter(act string) {
	s.mu.Lock()
	s.report.Acts = append(s.report.Acts, Act{Name: act, Began: time.Since(s.report.began)})
	s.mu.Unlock()
	if s.Announce != nil {
		s.Announce(act)
	}
}

// watch times the blocks, and ends a run whose chain has stopped or lost a node.
func (s *siege) watch() {
	var last protocol.Header
	var lastSeen time.Time
	var lastMined bool
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchers.Go(func() {
		for s.pause(time.Second) {
			s.require(len(s.net.Crashes()) == 0, "a base node has stopped")
		}
	})
	stalled := time.AfterFunc(stallTime, func() { s.fail("the base chain has made no block for %v", stallTime) })
	defer stalled.Stop()
	s.check(s.base.Subscribe(s.ctx, client.Subscription{FromTip: true, HeadersOnly: true}, func(event client.Event) error {
		if event.Block == nil {
			return nil
		}
		stalled.Reset(stallTime)
		// The blocks of a skip are all made at one instant, and not when they were due.
		block, now := event.Block.Header, time.Now()
		mined := block.Fork == last.Fork && block.TimeMs != last.TimeMs
		if mined && lastMined {
			s.mu.Lock()
			act := &s.report.Acts[len(s.report.Acts)-1]
			act.Gaps = append(act.Gaps, Gap{now.Sub(s.report.began), now.Sub(lastSeen)})
			s.mu.Unlock()
		}
		last, lastSeen, lastMined = block, now, mined && !lastSeen.IsZero()
		return nil
	}))
}

func (s *siege) going() bool { return s.ctx.Err() == nil }

func (s *siege) fail(format string, args ...any) { s.stop(fmt.Errorf(format, args...)) }

func (s *siege) require(holds bool, format string, args ...any) {
	if !holds {
		s.fail(format, args...)
	}
}

// check reports whether the run goes on.
func (s *siege) check(err error) bool {
	if err != nil {
		s.stop(err)
	}
	return s.going()
}

// pause reports whether the run goes on.
func (s *siege) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
	return s.going()
}
