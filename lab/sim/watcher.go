package sim

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/follower"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// watcher is a follower.
type watcher struct {
	*host
	postsFallbacks bool
	disk, backup   watcherDisk

	core      *follower.Core // nil while it is down
	history   *history.History
	freshness *follower.Freshness
	bornAt    protocol.Height
}

type watcherDisk struct {
	files      *disktest.Disk
	checkpoint []byte // which the real follower replaces atomically
}

// synced returns what would survive a power cut. The zero disk gives an empty one.
func (d watcherDisk) synced() watcherDisk {
	if d.files == nil {
		return watcherDisk{files: new(disktest.Disk)}
	}
	return watcherDisk{d.files.Synced(), d.checkpoint}
}

func (w *world) newWatcher(number int) *watcher {
	f := &watcher{postsFallbacks: w.chance(0.5), disk: watcherDisk{}.synced()}
	f.host = w.newHost(fmt.Sprint("follower", number+1), f.boot, f.crash)
	return f
}

func (f *watcher) boot() {
	var from *follower.Checkpoint
	var snapshot *history.Snapshot
	var err error
	if f.disk.checkpoint != nil {
		from, err = follower.DecodeCheckpoint(f.disk.checkpoint, f.genesis)
		f.must(err)
		snapshot = from.History
		f.reach("follower resumed from a checkpoint")
	}
	f.history, err = history.Open(f.disk.files, snapshot)
	f.must(err)
	f.core, err = follower.NewCore(f.genesis, from, f.history, parallel.Serial)
	f.must(err)
	f.freshness = follower.NewFreshness(blockTime)
	f.bornAt = f.fork.height()
	f.spawn(f.follow)
	f.spawn(f.poll)
}

func (f *watcher) crash(powerCut bool) {
	left := f.disk
	if powerCut {
		left = f.disk.synced()
	}
	if f.history != nil {
		_ = f.history.Close() // it syncs nothing, and only lets go of the index's memory
	}
	f.core = nil
	f.history = nil
	f.disk = left
}

func (f *watcher) follow() {
	next, known := f.core.Resume()
	err := f.newClient().Subscribe(context.Background(), client.Subscription{Next: next, Known: known}, func(event client.Event) error {
		if event.Reorg {
			return f.core.Rewind(event.ReorgTo)
		}
		if err := f.core.Extend(event.Block); err != nil {
			return fmt.Errorf("following block %d: %w", event.Block.Height, err)
		}
		f.check()
		return f.saveSometimes()
	})
	f.must(fmt.Errorf("P6: %s halts: %w", f.name, err))
}

func (f *watcher) saveSometimes() error {
	if !f.chance(1 / float64(f.params.Deadline)) {
		return nil
	}
	var encoded bytes.Buffer
	if err := f.core.Checkpoint().Write(&encoded); err != nil {
		return fmt.Errorf("writing a checkpoint: %w", err)
	}
	f.disk.checkpoint = encoded.Bytes()
	return f.history.Sync()
}

// poll keeps up the follower's idea of whether it is behind, and posts what fallback is due.
func (f *watcher) poll() {
	for base := f.newClient(); ; f.sleep(blockTime) {
		asked := f.wallClock()
		_, tip, err := base.Chain(context.Background())
		f.must(err)
		f.freshness.RecordTip(&tip, asked)
		if fallback := f.core.Fallback(); f.current() && f.postsFallbacks && fallback != nil {
			f.spawn(func() { base.Post(f.within(callTimeout), fallback.Encoded) })
		}
	}
}

func (f *watcher) wallClock() time.Time { return time.Unix(0, 0).Add(f.now) }

// current reports whether the follower would answer, which it must not from below where the chain was at its start.
func (f *watcher) current() bool {
	progress := f.core.Progress()
	if f.freshness.Behind(progress, f.wallClock()) != "" {
		return false
	}
	f.require(progress.Tip.Height >= f.bornAt, "P8: %s answers from block %d, and started at block %d", f.name, progress.Tip.Height, f.bornAt)
	return true
}

// check compares one balance, its proof and one status with the observer's books.
func (f *watcher) check() {
	f.current()
	tip := f.core.Progress().Tip
	r := pick(f.world, f.riders...)
	posted := f.fork.known[tip.Hash()]
	f.require(posted != nil, "P8: %s is at a block %d that was never mined", f.name, tip.Height)
	account, err := f.core.Account(&r.key)
	if f.core.Progress().Replaying {
		f.require(err != nil, "P8: %s answers while it replays", f.name)
		return
	}
	f.must(err)
	final := f.fork.frames[tip.Settled.Height]
	f.require(account.GetPosted().GetBalance() == uint64(posted.balances[r.key]) && account.GetFinal().GetBalance() == uint64(final.balances[r.key]),
		"P6: %s has the wrong balances for %s at block %d", f.name, r.name, tip.Height)
	if state := account.GetFinal(); state != nil {
		leaf := protocol.AccountLeaf{Key: r.key, Balance: protocol.Amount(state.Balance), NextNonce: protocol.Nonce(state.NextNonce)}
		leaf.GapsHash, err = protocol.ParseHash(state.GapsHash)
		f.must(err)
		proof, err := rpc.ParseProof(account.Proof)
		f.must(err)
		f.must(leaf.Verify(proof, &tip.Settled))
	}
	if len(r.signed) > 0 && f.fork.holds(&tip) {
		f.checkStatus(pick(f.world, r.signed[max(0, len(r.signed)-8):]...), tip.Height)
	}
}

func (f *watcher) checkStatus(request *protocol.Request, tip protocol.Height) {
	id := request.ID(f.genesis.Chain)
	status, err := f.core.Status([]protocol.Hash{id}, "")
	f.must(err)
	receipt := status.Receipts[0]
	final := receipt.Stage == kestrelv1.Stage_STAGE_FINAL || receipt.Stage == kestrelv1.Stage_STAGE_CLAIMED
	says := receipt.Failure == "" && (final || receipt.Stage == kestrelv1.Stage_STAGE_POSTED)
	effect, took := f.fork.effects[request.Signature]
	took = took && effect.height <= tip
	f.require(says == took && (!took || receipt.GetPosition() == uint64(effect.position) && final == (effect.height <= f.params.Eligible(tip))),
		"P4: at block %d %s says that %v is %v (%s), and the books have %v, %+v", tip, f.name, id, receipt.Stage, receipt.Failure, took, effect)
}
