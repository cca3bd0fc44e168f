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
	"github.com/kestrel-transit/kestrel/internal/kit/datadir"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A follower with a long way to go raises a stand-in: a second Core, which starts
// from a base node's checkpoint and answers until the first has caught up. It has
// every balance and every burn, but no receipts from before the checkpoint, and
// refuses any question that those could change the answer to. It is saved like the
// first, from when it begins to answer until it is relieved, so a restart costs no new wait.
const (
	standInDir = "stand-in"
	// replayPerWorker is about what a core replays in the minute that a stand-in
	// needs, most of it waiting for the header that vouches for its checkpoint.
	replayPerWorker = 2_000_000
	// blockWeight is how many requests an empty block counts as.
	blockWeight = 10
)

var errRelieved = errors.New("the follower has caught up with its stand-in")

// origin is where a stand-in's history begins: the rollup after that block.
type origin struct {
	Height   protocol.Height
	Position protocol.Position
	Accounts uint64
}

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
	for entry := range state.Waiting() {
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
	for i, burn := range from.snapshot.Burns() {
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
	c.final, c.settled, c.anchor = from.snapshot.Engine, settled, from.anchor
	c.inherited = &origin{settled.Height, settled.Position, settled.Accounts}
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
	standIn, err := f.keptStandIn(core, dir)
	if standIn != nil {
		err = f.runStandIn(ctx, core, standIn)
	}
	if err != nil && ctx.Err() == nil {
		f.log.Error("giving up the checkpoint that it had answered from", "error", err)
	}
	if ctx.Err() != nil {
		return // what is saved stays for the next start
	}
	if err = os.RemoveAll(dir); err == nil && f.isFarBehind(core) {
		f.log.Info("fetching a checkpoint, to answer from while the history is filled in")
		if standIn, err = f.fetchStandIn(ctx, dir); err == nil {
			err = f.runStandIn(ctx, core, standIn)
		}
	}
	if ctx.Err() != nil {
		return
	}
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		f.log.Error("going on without a checkpoint", "error", err)
	}
}

// keptStandIn loads the stand-in of an earlier run. It returns nil if there is none worth having.
func (f *follower) keptStandIn(core *Core, dir string) (*store, error) {
	if _, err := os.Stat(filepath.Join(dir, checkpointFile)); err != nil {
		return nil, nil
	}
	kept, err := openStore(dir, f.Genesis, false, parallel.Workers(f.Workers), f.log)
	if err != nil {
		return nil, err
	}
	if kept.core.inherited == nil || kept.core.Progress().Tip.Height <= core.Progress().Tip.Height || f.isFarBehind(kept.core) {
		return nil, kept.close()
	}
	f.log.Info("going on with the checkpoint that it had answered from", "from", kept.core.tip.Height+1)
	return kept, nil
}

// fetchStandIn makes a new stand-in, in a directory that does not exist yet.
func (f *follower) fetchStandIn(ctx context.Context, dir string) (*store, error) {
	run := parallel.Workers(f.Workers)
	from, err := fetchInheritance(ctx, f.base, f.Genesis, run)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Mkdir(dir, 0o700), datadir.Sync(f.Dir)); err != nil {
		return nil, err
	}
	fresh := newStore(dir, f.log)
	if fresh.history, err = history.Open(vfs.Default, dir, nil); err != nil {
		return nil, err
	}
	if fresh.core, err = newStandIn(f.Genesis, from, fresh.history, run); err != nil {
		return nil, errors.Join(err, fresh.history.Close())
	}
	return fresh, nil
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

// isFarBehind reports whether a checkpoint would spare a Core enough requests to be worth the wait.
func (f *follower) isFarBehind(core *Core) bool {
	progress, settled := core.Progress(), f.freshness.baseTip().Settled
	if settled.Height <= progress.Tip.Height {
		return false
	}
	spared := uint64(settled.Position-min(settled.Position, progress.Position)) + blockWeight*uint64(settled.Height-progress.Tip.Height)
	return spared > cmp.Or(f.MaxReplay, uint64(f.Workers)*replayPerWorker)
}

// runStandIn feeds a stand-in until core has caught up with it or ctx ends, and then closes it.
func (f *follower) runStandIn(ctx context.Context, core *Core, standIn *store) (err error) {
	defer func() { err = errors.Join(err, standIn.close()) }()
	feeder := f.newFeeder(standIn.core, overview.New(f.Genesis.Params))
	f.standIn.Store(feeder)
	defer f.standIn.Store(nil)

	// Who answers changes only while the stand-in is still, so no answer is from below an earlier one.
	err = feeder.run(ctx, func() error {
		own := standIn.core.Progress()
		// Nothing is saved that a header has not vouched for, and nothing answers that is not saved.
		if !own.Replaying && !standIn.restorable {
			if err := standIn.saveNow(); err != nil {
				return err
			}
		}
		other := core.Progress()
		if !feeder.answers.Load() && f.freshness.Behind(other, time.Now()) == "" ||
			!other.Replaying && other.Tip.Height >= own.Tip.Height && other.Tip.Fork >= own.Tip.Fork {
			return errRelieved
		}
		if own.Replaying {
			return nil
		}
		if own.Tip.Height > other.Tip.Height && !feeder.answers.Swap(true) {
			f.log.Warn("answering from a checkpoint: the history is incomplete", "up_to", standIn.core.inherited.Height)
		}
		return f.saveIfDue(standIn)
	})
	switch {
	case errors.Is(err, errRelieved):
		f.log.Info("the history is complete")
		return nil
	case err == nil && standIn.restorable:
		return standIn.saveNow()
	}
	return err
}
