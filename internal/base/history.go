package base

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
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
	Newest(top protocol.Height) protocol.Height
	Put(...*protocol.Block) error
	Sync() error
}

// history holds the fixed blocks. It writes them to the archive on a goroutine of
// its own, and serves each from memory until then.
type history struct {
	chain   protocol.Hash
	origin  *protocol.Block // block 0, which follows from the genesis
	archive Archive
	seams   *seams
	writes  chan write
	room    *semaphore.Weighted // for the bytes of the unwritten blocks
	damaged chan struct{}       // wakes the backfiller
	missing atomic.Int64        // the blocks that the backfiller has found to be lacking, and has yet to fetch

	mutex     sync.Mutex
	unwritten map[protocol.Height]*protocol.Block
}

// write is a block, or else a marker to close once all before it is synced.
type write struct {
	block  *protocol.Block
	synced chan struct{}
}

func newHistory(chain protocol.Hash, origin protocol.Header, blocks Archive) *history {
	return &history{
		chain:     chain,
		origin:    &protocol.Block{Header: origin},
		archive:   blocks,
		seams:     &seams{},
		room:      semaphore.NewWeighted(maxUnwrittenBytes),
		writes:    make(chan write, maxUnwritten),
		damaged:   make(chan struct{}, 1),
		unwritten: map[protocol.Height]*protocol.Block{},
	}
}

func (h *history) add(ctx context.Context, block *protocol.Block) error {
	if err := h.room.Acquire(ctx, roomFor(block)); err != nil {
		return fmt.Errorf("waiting for room to archive block %d: %w", block.Height, err)
	}
	h.mutex.Lock()
	h.unwritten[block.Height] = block
	h.mutex.Unlock()
	return send(ctx, h.writes, write{block: block})
}

// roomFor lets a block that is larger than all the room have it alone.
func roomFor(block *protocol.Block) int64 {
	var size int64
	for _, tx := range block.Txs {
		size += int64(len(tx.Encoded))
	}
	return min(size, maxUnwrittenBytes)
}

// mark returns a channel that is closed once every block added so far is safe on disk.
func (h *history) mark(ctx context.Context) (<-chan struct{}, error) {
	synced := make(chan struct{})
	return synced, send(ctx, h.writes, write{synced: synced})
}

func (h *history) run(ctx context.Context) error {
	for {
		next, stopped := receive(ctx, h.writes)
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

func (h *history) store(blocks []*protocol.Block, synced chan struct{}) error {
	if err := h.archive.Put(blocks...); err != nil {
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
	if err := h.archive.Sync(); err != nil {
		return fmt.Errorf("syncing: %w", err)
	}
	close(synced)
	return nil
}

// inMemory returns a block up to v's tip, or nil if it has to come from the archive.
func (h *history) inMemory(v *view, height protocol.Height) *protocol.Block {
	switch {
	case height > v.fixed.Height:
		return v.recent[height-v.fixed.Height-1]
	case height == 0:
		return h.origin
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.unwritten[height]
}

// header returns the header of a block up to v's tip.
func (h *history) header(v *view, height protocol.Height) (protocol.Header, error) {
	if height == v.fixed.Height { // known even while the archive lacks the block
		return v.fixed, nil
	}
	if err := h.checkLinked(height); err != nil {
		return protocol.Header{}, err
	}
	if block := h.inMemory(v, height); block != nil {
		return block.Header, nil
	}
	header, err := h.archive.Header(height)
	return header, h.asUnavailable(height, err)
}

// block returns a block up to v's tip.
func (h *history) block(v *view, height protocol.Height) (*protocol.Block, error) {
	if err := h.checkLinked(height); err != nil {
		return nil, err
	}
	if block := h.inMemory(v, height); block != nil {
		return block, nil
	}
	encoded, err := h.archive.Block(height)
	if err != nil {
		return nil, h.asUnavailable(height, err)
	}
	block, err := protocol.DecodeBlock(h.chain, encoded)
	return block, h.asUnavailable(height, err)
}

// whyNotReady is empty if the node has every block, for all that it knows. A receipt is
// read from its block, so without that it cannot be shown.
func (h *history) whyNotReady() string {
	if missing := h.missing.Load(); missing > 0 {
		return fmt.Sprintf("fetching old blocks, %d to go", missing)
	}
	if !h.isLinked() {
		return "checking its old blocks against the group's"
	}
	return ""
}

// compare fails if this node has fixed another block at a height than the group has. It can have, if a
// reorg fixed the block as it made it, and a leader's snapshot then took the place of the votes on it.
func (h *history) compare(height protocol.Height, group protocol.Hash) (held bool, err error) {
	if height == 0 { // it follows from the genesis
		return true, nil
	}
	block := h.inMemory(&view{fixed: protocol.Header{Height: height}}, height) // first, since it leaves memory for the archive
	own, err := h.archive.Header(height)
	if block != nil {
		own = block.Header
	} else if err != nil {
		return false, nil // it has no such block, and will fetch the group's
	}
	if own.Hash() != group {
		return true, fmt.Errorf("%w: the group's block %d is %v, and this node has fixed %v", ErrDiverged, height, group, own.Hash())
	}
	return true, nil
}

// asUnavailable sends the caller to another node, whatever is wrong with this one's archive.
func (h *history) asUnavailable(height protocol.Height, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, archive.ErrMissing) {
		await.Wake(h.damaged)
	}
	return protocol.Unavailable.With("this node cannot read block %d now: %v", height, err)
}
