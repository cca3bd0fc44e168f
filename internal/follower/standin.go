package follower

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A follower with a long way to go raises a stand-in: a second Core, which starts
// from a base node's checkpoint and answers until the first has caught up. It has
// every balance and every burn, but no receipts from before the checkpoint, and
// refuses any question that those could change the answer to. Nothing of it is kept.
const (
	standInDir = "stand-in"
	// replayPerWorker is about what a core replays in the minute that a stand-in
	// needs, most of it waiting for the header that vouches for its checkpoint.
	replayPerWorker = 2_000_000
	// blockWeight is how many requests an empty block counts as.
	blockWeight = 10
)

var errRelieved = errors.New("the follower has caught up with its stand-in")

// inheritance is what a stand-in takes from the base chain in place of its past.
type inheritance struct {
	snapshot *light.Snapshot
	anchor   protocol.Header   // of the snapshot's block
	payouts  []protocol.Height // for each of its burns
}

func fetchInheritance(ctx context.Context, base light.Base, genesis *account.Genesis, run parallel.Runner) (from inheritance, err error) {
	if from.snapshot, err = light.FetchSnapshot(ctx, base, genesis, run); err != nil {
		return from, err
	}
	if from.anchor, err = base.Header(ctx, from.snapshot.Height); err != nil {
		return from, err
	}
	burns := make([]protocol.BurnIndex, from.snapshot.Commitment.Burns)
	for i := range burns {
		burns[i] = protocol.BurnIndex(i)
	}
	from.payouts, err = base.Payouts(ctx, burns...)
	return from, err
}

// newStandIn returns a Core that starts from a checkpoint, with an empty history.
// It counts as replaying, and so answers nothing, until it has come to the header
// that records the checkpoint's roots. There it halts unless they are the same.
func newStandIn(genesis *account.Genesis, from inheritance, past *history.History, run parallel.Runner) (*Core, error) {
	state, settled := from.snapshot.State, from.snapshot.Commitment
	// No root covers the entries that are waiting, but the queue's own hash does.
	queue := state.Processed()
	for _, entry := range state.Waiting() {
		queue = queue.Extend(entry.Height, entry.Request.ID(genesis.Chain))
	}
	if queue != from.anchor.Queue || state.Processed().Length != from.anchor.Inbox.Processed {
		return nil, protocol.BadProof.With("the checkpoint of block %d does not hold that block's queue", settled.Height)
	}
	past.StartAt(settled.Height, settled.Position)
	draft, err := past.Begin(&from.anchor)
	if err != nil {
		return nil, err
	}
	for i, burn := range state.Burns() {
		record := history.Record{Step: history.Inherited, ID: burn.Request, Kind: protocol.KindBurn, To: burn.Recipient, Amount: burn.Amount, Burn: protocol.BurnIndex(i)}
		draft.Add(record)
		if paid := from.payouts[i]; paid != 0 && paid <= settled.Height { // later ones will be replayed, and may be reorged
			record.Step = history.Claimed
			draft.Add(record)
		}
	}
	if err := draft.Commit(); err != nil {
		return nil, err
	}
	c := emptyCore(genesis, past, run)
	c.final, c.settled, c.anchor, c.inherited = from.snapshot.Engine, settled, from.anchor, &settled
	return c, c.start(protocol.Header{Height: settled.Height + genesis.Params.Depths.Finality}, settled.Position)
}

// incomplete is a stand-in's answer to what only older receipts could tell.
func (c *Core) incomplete() error {
	return protocol.Unavailable.With("the history is incomplete: this follower started from a checkpoint, and is still filling in the receipts up to block %d", c.inherited.Height)
}

// mayPredate reports whether a stand-in could lack the record that says how a
// request stands. A request takes effect only once, and a deposit is mined only once.
func mayPredate(trace history.Trace) bool {
	if found := trace.Standing; found != nil {
		return !found.TookEffect() && found.Kind != protocol.KindDeposit
	}
	return trace.Orphaned == nil || trace.Orphaned.Kind != protocol.KindDeposit
}

// cover runs a stand-in for as long as core needs one, if it does. A failure
// costs only the stand-in: whatever is wrong with the chain, core will find too.
func (f *follower) cover(ctx context.Context, core *Core) {
	dir := filepath.Join(f.Dir, standInDir)
	err := os.RemoveAll(dir)
	if err == nil && f.toReplay(core.Progress()) > cmp.Or(f.MaxReplay, uint64(f.Workers)*replayPerWorker) {
		f.log.Info("fetching a checkpoint, to answer from while the history is filled in")
		err = f.runStandIn(ctx, core, dir)
	}
	if err != nil && ctx.Err() == nil {
		f.log.Error("going on without a checkpoint", "error", err)
	}
}

// giveWay leaves the cores to a stand-in for as long as it is behind and getting on.
func (f *feeder) giveWay(ctx context.Context) {
	for standIn := f.standIn.Load(); standIn != nil; {
		progress, at := standIn.core.Progress(), standIn.executed()
		if progress.Closed || standIn.lag() < lagBlocks || at < f.executed() {
			return
		}
		if pause(ctx, progress.Outdated, silenceLimit); standIn.executed() == at {
			return
		}
	}
}

// toReplay counts the requests that a checkpoint would spare a follower.
func (f *follower) toReplay(progress *Progress) uint64 {
	settled := f.freshness.baseTip().Settled
	if settled.Height <= progress.Tip.Height {
		return 0
	}
	return uint64(settled.Position-min(settled.Position, progress.Position)) + blockWeight*uint64(settled.Height-progress.Tip.Height)
}

func (f *follower) runStandIn(ctx context.Context, core *Core, dir string) (err error) {
	run := parallel.Workers(f.Workers)
	from, err := fetchInheritance(ctx, f.base, f.Genesis, run)
	if err == nil {
		err = os.Mkdir(dir, 0o700)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	past, err := history.Open(vfs.Default, dir, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, past.Close()) }()
	standIn, err := newStandIn(f.Genesis, from, past, run)
	if err != nil {
		return err
	}
	defer standIn.Close()
	feeder := f.newFeeder(standIn, overview.New(f.Genesis.Params))
	f.standIn.Store(feeder)
	defer f.standIn.Store(nil)

	// Who answers changes only while the stand-in is still, so no answer is from below an earlier one.
	err = feeder.run(ctx, func() error {
		own, other := standIn.Progress(), core.Progress()
		if !feeder.answers.Load() && f.freshness.Behind(other, time.Now()) == "" ||
			!other.Replaying && other.Tip.Height >= own.Tip.Height && other.Tip.Fork >= own.Tip.Fork {
			return errRelieved
		}
		if !own.Replaying && own.Tip.Height > other.Tip.Height && !feeder.answers.Swap(true) {
			f.log.Warn("answering from a checkpoint: the history is incomplete", "up_to", standIn.inherited.Height)
		}
		return nil
	})
	if errors.Is(err, errRelieved) {
		f.log.Info("the history is complete")
		return nil
	}
	return err
}
