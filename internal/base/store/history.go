package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// So many fixed blocks, or bytes of them, may wait for the disk before the chain does.
const (
	maxUnwritten      = 64
	maxUnwrittenBytes = 256 << 20
)

// Archive is where fixed blocks are kept. *archive.Archive provides it.
type Archive interface {
	Header(protocol.Height) (protocol.Header, error)
	Block(protocol.Height) ([]byte, error)
	Piece(height protocol.Height, offset, limit int) (piece []byte, size int, err error)
	Entries(height protocol.Height, offset, limit int) ([]byte, error)
	Holes(top protocol.Height) iter.Seq[protocol.Height]
	Newest(top protocol.Height) (protocol.Height, error)
	Put(...*protocol.Block) error
	Sync() error
}

// History holds the fixed blocks. It writes them to the archive on a goroutine of
// its own, and serves each from memory until then.
type History struct {
	chain   protocol.Hash
	origin  *protocol.Block // block 0, which follows from the genesis
	Archive Archive
	local   *archive.Archive // the same, but nil in a simulation, which shelves nothing
	seams   *seams
	writes  chan write
	room    *semaphore.Weighted  // for the bytes of the unwritten blocks
	newest  atomic.Pointer[Fork] // without its recent blocks
	repair  chan<- struct{}      // wakes the repairer
	doubted atomic.Bool          // the archive may have a hole that no search has found
	missing atomic.Int64         // the blocks that the backfiller has found to be lacking, and has yet to fetch

	restoredAt atomic.Uint64          // the fixed block of the last snapshot that was read
	searched   atomic.Pointer[search] // nil until a pass has found a hole, or that there is none

	results  *OwnResults
	finality protocol.Height // by so many blocks a header follows the result that it records

	archives  []cold.Archive // where pruned blocks are
	answering atomic.Int64   // the one that last gave a block, so that a silent one costs one wait
	thawed    thawed
	layouts   blockMemo[layout]
	queued    blockMemo[[]int32]

	mutex     sync.Mutex
	unwritten map[protocol.Height]*protocol.Block
}

// write is a block, or else a marker to close once all before it is synced.
type write struct {
	block  *protocol.Block
	synced chan struct{}
}

func newHistory(chain protocol.Hash, blocks Archive, repair chan<- struct{}) *History {
	return &History{
		chain:     chain,
		Archive:   blocks,
		seams:     &seams{},
		results:   &OwnResults{},
		room:      semaphore.NewWeighted(maxUnwrittenBytes),
		writes:    make(chan write, maxUnwritten),
		repair:    repair,
		thawed:    thawed{reading: make(chan struct{}, 1)},
		unwritten: map[protocol.Height]*protocol.Block{},
	}
}

// doubt has the archive searched for holes.
func (h *History) doubt() {
	h.doubted.Store(true)
	await.Wake(h.repair)
}

// drain does at once all that waits for Run, in a simulation.
func (h *History) drain() error {
	for len(h.writes) > 0 {
		var blocks []*protocol.Block
		next := <-h.writes
		if next.block != nil {
			blocks = append(blocks, next.block)
		}
		if err := h.store(blocks, next.synced); err != nil {
			return err
		}
	}
	return nil
}

// add takes the next fixed block, and waits if the disk is far behind.
func (h *History) add(ctx context.Context, block *protocol.Block) error {
	if err := h.room.Acquire(ctx, roomFor(block)); err != nil {
		return fmt.Errorf("waiting for room to archive block %d: %w", block.Height, err)
	}
	h.mutex.Lock()
	h.unwritten[block.Height] = block
	h.mutex.Unlock()
	return await.Send(ctx, h.writes, write{block: block})
}

// roomFor lets a block that is larger than all the room have it alone.
func roomFor(block *protocol.Block) int64 {
	var size int64
	for _, tx := range block.Txs {
		size += int64(len(tx.Encoded))
	}
	return min(size, maxUnwrittenBytes)
}

// Mark returns a channel that is closed once every block added so far is safe on disk.
func (h *History) Mark(ctx context.Context) (<-chan struct{}, error) {
	synced := make(chan struct{})
	return synced, await.Send(ctx, h.writes, write{synced: synced})
}

// Run writes the blocks that are added.
func (h *History) Run(ctx context.Context) error {
	for {
		next, stopped := await.Receive(ctx, h.writes)
		if stopped != nil {
			return nil
		}
		// Blocks that piled up share a sync, so a slow disk does not set the block time.
		var blocks []*protocol.Block
		for next.block != nil {
			blocks = append(blocks, next.block)
			next = write{}
			if len(h.writes) > 0 && len(blocks) < maxUnwritten {
				next = <-h.writes
			}
		}
		if err := h.store(blocks, next.synced); err != nil {
			return fmt.Errorf("archiving blocks: %w", err)
		}
	}
}

func (h *History) store(blocks []*protocol.Block, synced chan struct{}) error {
	if err := h.Archive.Put(blocks...); err != nil {
		return err
	}
	h.mutex.Lock()
	for _, block := range blocks {
		delete(h.unwritten, block.Height)
	}
	h.mutex.Unlock()
	for _, block := range blocks {
		h.room.Release(roomFor(block))
	}
	if synced == nil {
		return nil
	}
	if err := h.Archive.Sync(); err != nil {
		return fmt.Errorf("syncing: %w", err)
	}
	close(synced)
	return nil
}

// unarchived returns a fixed block, or nil if it has to come from the archive.
func (h *History) unarchived(height protocol.Height) *protocol.Block {
	if height == 0 {
		return h.origin
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.unwritten[height]
}

const notLinked = "checking its old blocks against the group's"

// whyNotReady is empty if the node has every block, for all that it knows. A receipt is
// read from its block, so without that it cannot be shown.
func (h *History) whyNotReady() string {
	if missing := h.missing.Load(); missing > 0 {
		return fmt.Sprintf("fetching old blocks, %d to go", missing)
	}
	if !h.isLinked() {
		return notLinked
	}
	return ""
}

// compare fails if this node has fixed another block at a height than the group has. It can have, if a
// reorg fixed the block as it made it, and a leader's snapshot then took the place of the votes on it.
func (h *History) compare(height protocol.Height, group protocol.Hash) (held bool, err error) {
	if height == 0 { // it follows from the genesis
		return true, nil
	}
	block := h.unarchived(height) // first, since it leaves memory for the archive
	own, err := h.Archive.Header(height)
	if block != nil {
		own = block.Header
	} else if errors.Is(err, archive.ErrMissing) {
		return false, nil // it has no such block, and will fetch the group's
	} else if err != nil {
		return false, fmt.Errorf("comparing block %d with the group's: %w", height, err)
	}
	if own.Hash() != group {
		return true, fmt.Errorf("%w: the group's block %d is %v, and this node has fixed %v", ErrDiverged, height, group, own.Hash())
	}
	return true, nil
}

// asUnavailable sends the caller to another node, whatever is wrong with this one's archive.
func (h *History) asUnavailable(height protocol.Height, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, archive.ErrPruned) {
		return protocol.Pruned.With("this node keeps only the header of block %d", height)
	}
	if errors.Is(err, archive.ErrMissing) {
		h.doubt()
	}
	return protocol.Unavailable.With("this node cannot read block %d now: %v", height, err)
}
