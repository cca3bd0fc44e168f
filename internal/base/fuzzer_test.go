package base

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/base/waiters"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/follower"
	followerhistory "github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	fuzzerSeeds = flag.Uint64("seeds", 3, "how many histories TestRandomHistories tries")
	fuzzerFrom  = flag.Uint64("from", 0, "the seed of the first")
)

// fuzzedBlocks is long enough for two deadlines to pass, and for what they burn to be claimed.
const fuzzedBlocks = 520

// P1 to P6 and P8. One random history of full lanes, reorgs and late commands goes to a machine that never stops,
// and to a twin that is for ever being restored from snapshots. They must do exactly the same. Their blocks and
// answers are checked against a model, and so are a follower and replay.
func TestRandomHistories(t *testing.T) { fuzzHistories(t, historyKind{}) }

// The same, while the disks go from each shortage to the next.
func TestRandomHistoriesOnShortDisks(t *testing.T) { fuzzHistories(t, historyKind{shortOfDisk: true}) }

// The same with orders and appointments. The chain of an odd seed is new, and that of an even one has had no appointment.
func TestRandomHistoriesWithOrders(t *testing.T) { fuzzHistories(t, historyKind{withOrders: true}) }

// The same with version 5. The chain of an odd seed begins with it, and that of an even one is upgraded from level 1.
func TestRandomHistoriesWithVersion5(t *testing.T) {
	fuzzHistories(t, historyKind{withOrders: true, version5: true})
}

type historyKind struct{ shortOfDisk, withOrders, version5 bool }

// shortageBlocks is how long each shortage lasts there.
const shortageBlocks = 7

func fuzzHistories(t *testing.T, kind historyKind) {
	t.Parallel()
	name := t.Name()
	for seed := *fuzzerFrom; seed < *fuzzerFrom+*fuzzerSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if t.Failed() {
					t.Logf("to repeat it: go test ./internal/base -run '%s$' -from %d -seeds 1", name, seed)
				}
			}()
			f := newFuzzer(t, seed, kind)
			defer f.close() // t.Cleanup would keep every history in memory until the last seed is done
			f.shortOfDisk = kind.shortOfDisk
			f.makeHistory()
			f.shortOfDisk = false
			f.claimEverything()
			f.replay()
		})
	}
}

type fuzzer struct {
	t *testing.T
	*traffic
	shortOfDisk bool
	live, twin  *machine.Inline
	twinArchive *memoryArchive
	follower    *follower.Core
	past        *followerhistory.History // the follower's
	waiting     []waitingCall
	delayed     [][]byte // commands that a paused node has yet to propose
}

// waitingCall is a Submit that waits for a block's answer.
type waitingCall struct {
	tx   *protocol.Tx
	call *waiters.Call
}

func newFuzzer(t *testing.T, seed uint64, kind historyKind) *fuzzer {
	random := rand.New(rand.NewPCG(seed, 1))
	riders := fuzzedRiders()
	genesis := fuzzedGenesis(t, random, riders)
	if kind.withOrders && seed%2 == 1 {
		genesis.Owner = coldKey.Key()
		if kind.version5 {
			genesis.StartOnVersion5(3000)
		}
		genesis = index(t, genesis.Genesis)
	}
	f := &fuzzer{t: t, twinArchive: newMemoryArchive()}
	f.live = machine.NewInline(genesis, newMemoryArchive(), slog.New(slog.DiscardHandler))
	f.twin = machine.NewInline(genesis, f.twinArchive, slog.New(slog.DiscardHandler))
	f.traffic = &traffic{
		Rand:     random,
		model:    newModel(genesis, f.live.Bridge().Head()),
		riders:   riders,
		nonces:   map[protocol.Key]protocol.Nonce{},
		version5: kind.version5,
		presence: 1,
	}
	if kind.withOrders {
		f.orders = map[protocol.Key][]protocol.Order{}
	}
	f.past = must(followerhistory.Open(new(disktest.Disk), nil))(t)
	f.follower = must(follower.NewCore(genesis, nil, f.past, parallel.Serial))(t)
	return f
}

func (f *fuzzer) close() {
	f.follower.Close()
	f.past.Close()
}

func (f *fuzzer) fail(format string, args ...any) {
	f.t.Helper()
	f.t.Fatalf("at block %d: %s", f.live.Bridge().Head().Height, fmt.Sprintf(format, args...))
}

func (f *fuzzer) check(err error) {
	f.t.Helper()
	if err != nil {
		f.fail("%v", err)
	}
}

func (f *fuzzer) makeHistory() {
	mostTxs := 10
	reorgEvery := 10
	for f.model.tip().block.Height < fuzzedBlocks || f.lacksOrders() || f.lacksVersion5() {
		if f.orders != nil && f.IntN(40) == 0 {
			f.raiseLevel()
		}
		if f.IntN(50) == 0 {
			f.presence = oneOf(f.Rand, 0, 0, 0.3, 1)
			mostTxs = oneOf(f.Rand, 1, 4, 10, 30, 30)
			reorgEvery = oneOf(f.Rand, 3, 10, 30, 1000)
		}
		for range f.IntN(mostTxs + 1) {
			if tx := f.tx(); tx != nil {
				f.submit(tx)
			}
		}
		if len(f.delayed) > 0 && f.IntN(12) == 0 {
			i := f.IntN(len(f.delayed))
			f.apply(f.delayed[i])
			f.delayed = slices.Delete(f.delayed, i, i+1)
		}
		if f.IntN(reorgEvery) == 0 {
			f.reorganize()
		}
		f.mine()
	}
}

func (f *fuzzer) mine() {
	members := []raft.ID{1, 2}
	for i, member := range []*machine.Inline{f.live, f.twin} {
		if f.IntN(2) == 0 {
			f.applySoonerOrLater(member.Machine().Attestation(members[i], members).Encode())
		}
	}
	if f.IntN(4) == 0 {
		f.restoreTwin()
	}
	tip := f.live.Bridge().Head()
	command := machine.MineCommand{Height: tip.Height, Fork: tip.Fork}
	if f.shortOfDisk {
		command.Shortage = machine.Shortage(tip.Height/shortageBlocks) % (machine.InReserve + 1)
	}
	f.apply(command.Encode())
	if f.IntN(8) == 0 {
		f.restoreTwin()
	}
}

func (f *fuzzer) reorganize() {
	before := slices.Clone(f.model.fork)
	id := protocol.Hash(fmt.Appendf(nil, "%032d", f.Uint64()))
	f.applySoonerOrLater(must(f.live.ReorgCommand(id, 0, f.reorg()))(f.t))
	// Whoever lost a deposit usually sends it again.
	for height := len(before) - 1; before[height] != f.model.fork[height]; height-- {
		for _, tx := range before[height].block.Txs {
			if tx.Kind == protocol.KindDeposit && f.IntN(4) > 0 {
				f.submit(tx)
			}
		}
	}
}

// applySoonerOrLater returns nil if it has put the command off.
func (f *fuzzer) applySoonerOrLater(command []byte) any {
	if f.IntN(30) == 0 {
		f.delayed = append(f.delayed, command)
		return nil
	}
	return f.apply(command)
}

// apply gives both machines a command, and checks all that it has changed.
func (f *fuzzer) apply(command []byte) any {
	result := f.live.Apply(command)
	twinResult := f.twin.Apply(command)
	f.check(errors.Join(f.live.Err(), f.twin.Err()))
	if live, twin := describeMachine(f.live, result), describeMachine(f.twin, twinResult); live != twin {
		f.fail("P8: the twin differs:\n%s\n%s", live, twin)
	}
	if f.live.Bridge().Head() != f.model.tip().block.Header {
		f.follow()
		f.checkAccounts()
		f.checkMandates()
	}
	f.waiting = slices.DeleteFunc(f.waiting, f.checkAnswered)
	return result
}

func describeMachine(in *machine.Inline, result any) string {
	tip := in.Bridge().Head()
	a := in.Machine().Agreement()
	return fmt.Sprintf("tip %v, %d waiting, agreed on %d and %d, result %v", tip.Hash(), in.Waiting(), a.Blocks(), a.Roots(), result)
}

// restoreTwin restarts the twin from its own snapshot or from the other's, which must be the same.
func (f *fuzzer) restoreTwin() {
	var saved, other bytes.Buffer
	f.check(f.twin.Snapshot()(&saved))
	if f.IntN(10) == 0 {
		f.check(f.live.Snapshot()(&other))
		if !bytes.Equal(saved.Bytes(), other.Bytes()) {
			f.fail("P8: the twin's snapshot differs")
		}
	}
	if f.IntN(20) == 0 {
		f.twin = machine.NewInline(f.model.genesis, f.twinArchive, slog.New(slog.DiscardHandler))
	}
	f.check(f.twin.Restore(&saved))
}

// follow brings the model and the follower to the machine's tip.
func (f *fuzzer) follow() {
	old := f.model.tip().block.Height
	shared := old
	for must(f.live.Header(shared))(f.t) != f.model.fork[shared].block.Header {
		shared--
	}
	if old-shared > protocol.MaxReorgDepth {
		f.fail("P4: block %d has been replaced", shared+1)
	}
	if shared < old {
		f.check(f.follower.Rewind(shared))
		f.model.rewind(shared)
	}
	for height := shared + 1; height <= f.live.Bridge().Head().Height; height++ {
		block := must(f.live.Block(height))(f.t)
		f.check(f.model.extend(block))
		f.check(f.follower.Extend(block))
	}
}

func (f *fuzzer) checkAccounts() {
	s := f.model.tip()
	for _, key := range s.BaseAccounts() {
		if balance, next := f.live.Bridge().Account(&key); balance != s.Balance(key) || next != s.NextNonce(key) {
			f.fail("%v has %d and nonce %d on the base chain, and should have %d and %d", key, balance, next, s.Balance(key), s.NextNonce(key))
		}
	}
	key := oneOf(f.Rand, f.riders...).Key()
	got := must(f.follower.Account(&key))(f.t)
	posted := s.Rollup.Balance(key)
	final := f.model.below(protocol.FinalityDepth).Rollup.Balance(key)
	incoming := s.incoming()[key]
	if got.GetPosted().GetBalance() != uint64(posted) || got.GetFinal().GetBalance() != uint64(final) || got.ObservedDeposits != uint64(incoming) {
		f.fail("the follower says %v, and not %d posted, %d final and %d incoming", got, posted, final, incoming)
	}
	if len(s.Rollup.IDs) == 0 {
		return
	}
	if id := oneOf(f.Rand, s.Rollup.IDs...); id != (protocol.Hash{}) {
		tookEffect := s.hasRun(id, func(o oracle.Outcome) bool { return o.Failure == "" })
		receipt := must(f.follower.Status([]protocol.Hash{id}, ""))(f.t).Receipts[0]
		if tookEffect != (receipt.Failure == "" && receipt.Position != nil) {
			f.fail("the follower says %v, and whether it took effect is %t", receipt, tookEffect)
		}
		f.checkReceipt(id, receipt)
	}
}

// submit checks the mempool's answer, and waits for a block's.
func (f *fuzzer) submit(tx *protocol.Tx) {
	var o waiters.Outcome
	if command, answer := f.live.SubmitCommand(tx); answer != nil {
		o.Result = *answer
	} else if outcomes, applied := f.applySoonerOrLater(command).([]waiters.Outcome); applied {
		o = outcomes[0]
	} else {
		return
	}
	at, included := f.model.included[tx.ID]
	switch {
	case included && (o.Err != nil || o.Waiting):
		f.fail("a %v is at %+v, and gets %+v", tx.Kind, at, o)
	case o.Waiting:
		call := waiters.NewCall(1, true)
		call.Results[0].ID = tx.ID
		f.live.Machine().Waiters().Note(call, []int{0}, []waiters.Outcome{o})
		f.live.Machine().Waiters().Finish(call)
		f.waiting = append(f.waiting, waitingCall{tx: tx, call: call})
	case o.Err == nil:
		f.checkIncluded(tx, o)
	}
}

// checkAnswered reports whether a call has its answer, which it must have once its transaction has left the mempool.
func (f *fuzzer) checkAnswered(w waitingCall) bool {
	pooled := f.live.Pooled(w.tx)
	if !await.IsClosed(w.call.Done) {
		if !pooled {
			f.fail("a %v has left the mempool with no answer", w.tx.Kind)
		}
		return false
	}
	result := w.call.Results[0]
	if result.Err == nil {
		f.checkIncluded(w.tx, waiters.Outcome{Result: result})
	} else if _, included := f.model.included[w.tx.ID]; pooled || included {
		f.fail("a %v was refused with %q, and is in the mempool (%t) or a block (%t)", w.tx.Kind, result.Err, pooled, included)
	}
	return true
}

func (f *fuzzer) checkIncluded(tx *protocol.Tx, o waiters.Outcome) {
	height := o.Inclusion.Height
	var isThere bool
	switch {
	case tx.Request != nil:
		isThere = f.model.included[tx.ID] == o.Inclusion
	case tx.Claim != nil:
		isThere = f.model.tip().paid[tx.Claim.Index] == height
	default:
		isThere = slices.ContainsFunc(f.model.fork[height].block.Txs, func(mined *protocol.Tx) bool { return mined.ID == tx.ID })
	}
	if height == 0 || !isThere {
		f.fail("a %v is said to be at %+v, and is not", tx.Kind, o.Inclusion)
	}
}

// claimEverything checks P5: every final burn can be claimed.
func (f *fuzzer) claimEverything() {
	final := f.model.below(protocol.FinalityDepth)
	for round := 0; ; round++ {
		unpaid := 0
		for i := range final.Rollup.Burns {
			if f.model.tip().paid[protocol.BurnIndex(i)] == 0 {
				unpaid++
				claim := final.proveBurn(i)
				f.submit(f.decode(claim.Encode(f.model.genesis.Chain)))
			}
		}
		if unpaid == 0 {
			return
		}
		if round > 2*len(final.Rollup.Burns)+50 {
			f.fail("P5: %d final burns cannot be claimed", unpaid)
		}
		f.mine()
	}
}

func (f *fuzzer) replay() {
	genesis := f.model.genesis
	blocks := func(yield func(replay.Load) bool) {
		for _, s := range f.model.fork[1:] {
			if !yield(func(context.Context) (*protocol.Block, error) {
				return protocol.DecodeBlock(genesis.Chain, s.block.Encode())
			}) {
				return
			}
		}
	}
	f.check(replay.New(genesis, 1).Run(f.t.Context(), blocks, func(*protocol.Block) error { return nil }))
}

// memoryArchive has only the methods that an Inline's commands use.
type memoryArchive struct {
	store.Archive
	blocks map[protocol.Height]*protocol.Block
}

func newMemoryArchive() *memoryArchive {
	return &memoryArchive{blocks: map[protocol.Height]*protocol.Block{}}
}

func (a *memoryArchive) Header(height protocol.Height) (protocol.Header, error) {
	if block := a.blocks[height]; block != nil {
		return block.Header, nil
	}
	return protocol.Header{}, archive.ErrMissing
}

func (a *memoryArchive) Block(height protocol.Height) ([]byte, error) {
	if block := a.blocks[height]; block != nil {
		return block.Encode(), nil
	}
	return nil, archive.ErrMissing
}

func (a *memoryArchive) Newest(top protocol.Height) (protocol.Height, error) {
	for top > 0 && a.blocks[top] == nil {
		top--
	}
	return top, nil
}

func (a *memoryArchive) Put(blocks ...*protocol.Block) error {
	for _, block := range blocks {
		a.blocks[block.Height] = block
	}
	return nil
}

func (a *memoryArchive) Sync() error { return nil }
