package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxHeldBurnBlocks is how many blocks' burns wait in memory for a gap below them to be
// filled. Without them a fetch would never close it, on a chain that burns in every block.
const maxHeldBurnBlocks = 8

// burnsPerSync keeps a large sync from holding up a log on the same disk, and spares
// a quiet chain any but those of its snapshots.
const burnsPerSync = 2048

// ErrBurnLogBehind sends a caller to another node.
var ErrBurnLogBehind = protocol.Unavailable.With("this node is still fetching old burns")

// BurnKeeper keeps the burn log in step with settlement. No rule depends on the log:
// settlement has only its root, and that is what every burn here is checked against.
//
// Invariant: the first verified burns of the log lead to a root that settlement found, and
// verified falls only when a damaged log is discarded, or a snapshot brings another root.
type BurnKeeper struct {
	burns  *burnlog.Log
	log    *slog.Logger
	grown  chan<- struct{} // wakes the indexer
	repair chan<- struct{} // wakes the repairer
	harmed chan struct{}   // wakes the fetcher, whatever the repairer is waiting for

	// verified is how many burns are known to lead to a root that settlement found.
	// Only they are served. It starts at 0, since a crash may have cut a fetch short.
	verified atomic.Uint64
	damaged  atomic.Bool

	synced protocol.BurnIndex // as far as syncIfDue knows

	mutex sync.Mutex // is held to change the log
	want  burnMark   // where settlement is
	held  []burnRun  // settled, but not yet in the log; consecutive
}

// burnMark is the burn log after a block.
type burnMark struct {
	size protocol.BurnIndex
	root protocol.Hash
}

// burnRun is the burns of one block.
type burnRun struct {
	first protocol.BurnIndex
	burns []protocol.Burn
}

func newBurnKeeper(burns *burnlog.Log, grown chan<- struct{}, log *slog.Logger) *BurnKeeper {
	return &BurnKeeper{burns: burns, log: log, grown: grown, harmed: make(chan struct{}, 1)}
}

// Size returns how many burns can be read and proved.
func (k *BurnKeeper) Size() protocol.BurnIndex { return protocol.BurnIndex(k.verified.Load()) }

// expect takes a snapshot's result. The burns that the log has are believed again once they have led to its root.
func (k *BurnKeeper) expect(settled *protocol.Commitment) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.verified.Store(0)
	k.held = nil
	k.want = burnMark{size: settled.Burns, root: settled.BurnRoot}
	defer await.Wake(k.repair)
	return k.tolerateDamage(k.join())
}

// add takes the burns of a block that has just been settled.
func (k *BurnKeeper) add(settled *protocol.Commitment, burns []protocol.Burn) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	first := settled.Burns - protocol.BurnIndex(len(burns))
	if first != k.want.size { // a snapshot came between
		k.held = nil
	}
	k.want = burnMark{size: settled.Burns, root: settled.BurnRoot}
	if settled.Burns == k.Size() {
		return nil
	}
	if len(burns) > 0 {
		k.held = slices.Delete(k.held, 0, max(0, len(k.held)+1-maxHeldBurnBlocks))
		k.held = append(k.held, burnRun{first: first, burns: burns})
	}
	defer await.Wake(k.repair)
	return k.tolerateDamage(k.join())
}

// gap returns the burns that the log lacks and that settlement will not bring.
func (k *BurnKeeper) gap() (from, to protocol.BurnIndex) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	to = k.want.size
	if len(k.held) > 0 {
		to = k.held[0].first
	}
	return min(k.burns.Len(), to), to
}

// fill takes burns from elsewhere. They are not believed until they have led to settlement's root.
func (k *BurnKeeper) fill(first protocol.BurnIndex, burns []protocol.Burn) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if first > k.burns.Len() { // it has been cut short since
		return nil
	}
	defer await.Wake(k.grown) // the indexer syncs the log
	if err := k.burns.Append(first, burns); err != nil {
		return k.tolerateDamage(err)
	}
	return k.tolerateDamage(k.join())
}

// join appends the held burns if no gap is left, and then checks the log.
func (k *BurnKeeper) join() error {
	for len(k.held) > 0 && k.held[0].first <= k.burns.Len() {
		if err := k.burns.Append(k.held[0].first, k.held[0].burns); err != nil {
			return fmt.Errorf("appending the burns from %d: %w", k.held[0].first, err)
		}
		k.held = slices.Delete(k.held, 0, 1)
	}
	if k.burns.Len() < k.want.size || k.want.size <= k.Size() {
		return nil
	}
	root, err := k.burns.Root(k.want.size)
	if err != nil {
		return fmt.Errorf("finding the root of %d burns: %w", k.want.size, err)
	}
	if root != k.want.root {
		k.log.Warn("the burn log does not have settlement's root, and will be fetched again", "from", k.Size(), "to", k.want.size)
		return k.burns.Truncate(k.Size())
	}
	k.verified.Store(uint64(k.want.size))
	await.Wake(k.grown)
	return nil
}

// tolerateDamage leaves damage to the repairer, and returns any other failure of the disk.
func (k *BurnKeeper) tolerateDamage(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, burnlog.ErrDamaged) {
		return fmt.Errorf("keeping the burn log: %w", err)
	}
	if !k.damaged.Swap(true) {
		k.log.Warn("the burn log is damaged, and will be made again", "error", err)
	}
	await.Wake(k.harmed)
	await.Wake(k.repair)
	return nil
}

// discardIfDamaged starts the log again, since there is no telling how far the damage goes.
func (k *BurnKeeper) discardIfDamaged() error {
	if !k.damaged.Load() {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.verified.Store(0)
	if err := k.burns.Truncate(0); err != nil {
		return fmt.Errorf("discarding the damaged burn log: %w", err)
	}
	k.damaged.Store(false)
	return k.tolerateDamage(k.join())
}

// sync makes the log survive a power cut.
func (k *BurnKeeper) sync() error { return k.tolerateDamage(k.burns.Sync()) }

// syncIfDue has one caller at a time.
func (k *BurnKeeper) syncIfDue() error {
	size := k.burns.Len()
	k.synced = min(k.synced, size)
	if size < k.synced+burnsPerSync {
		return nil
	}
	k.synced = size
	return k.sync()
}

// Read returns up to count burns, and none beyond size.
func (k *BurnKeeper) Read(from protocol.BurnIndex, count int) ([]protocol.Burn, error) {
	size := k.Size()
	if from >= size {
		return nil, nil
	}
	burns, err := k.burns.Read(from, int(min(protocol.BurnIndex(count), size-from)))
	if err != nil || k.Size() < size { // it may have been discarded, and partly fetched again
		return nil, k.asUnavailable(err)
	}
	return burns, nil
}

// Prove returns the claim of a burn that a header has made final.
func (k *BurnKeeper) Prove(index protocol.BurnIndex, final *protocol.Commitment) (protocol.Claim, error) {
	if k.Size() < final.Burns {
		return protocol.Claim{}, ErrBurnLogBehind
	}
	claim, err := k.burns.Prove(index, final.Burns)
	if err != nil || k.Size() < final.Burns {
		return protocol.Claim{}, k.asUnavailable(err)
	}
	return claim, nil
}

// asUnavailable sends the caller to another node, whatever is wrong with this one's log.
func (k *BurnKeeper) asUnavailable(err error) error {
	if err == nil || k.tolerateDamage(err) == nil {
		return ErrBurnLogBehind
	}
	return protocol.Unavailable.With("this node cannot read its burn log now: %v", err)
}
