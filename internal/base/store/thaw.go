package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// So many blocks from the archives, or bytes of them, are held for callers who read them piece by piece.
const (
	maxThawed      = 256
	maxThawedBytes = 128 << 20
)

// archivePatience is how long a read waits for one archive before it asks the next too.
const archivePatience = time.Second

// thawed is the pruned blocks that were last read back.
type thawed struct {
	reading chan struct{} // is held for each read, so that callers take one core and one block's memory between them

	mutex  sync.Mutex
	blocks []thawedBlock // oldest first
	bytes  int
}

type thawedBlock struct {
	height  protocol.Height
	encoded []byte // nil if there is no such block
	entries []byte
}

func (b *thawedBlock) size() int { return len(b.encoded) + len(b.entries) }

func (t *thawed) find(height protocol.Height) thawedBlock {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, block := range t.blocks {
		if block.height == height {
			return block
		}
	}
	return thawedBlock{}
}

func (t *thawed) add(block thawedBlock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bytes += block.size()
	for len(t.blocks) > 0 && (len(t.blocks) == maxThawed || t.bytes > maxThawedBytes) {
		t.bytes -= t.blocks[0].size()
		t.blocks = slices.Delete(t.blocks, 0, 1)
	}
	t.blocks = append(t.blocks, block)
}

// Thaw reads a pruned block back from an archive, so that ReadPiece and AppendEntries have it for a while. It may wait for long.
func (h *History) Thaw(ctx context.Context, height protocol.Height) error {
	if await.Send(ctx, h.thawed.reading, struct{}{}) != nil {
		return protocol.Busy.With("others are reading the archive")
	}
	defer func() { <-h.thawed.reading }()
	if h.thawed.find(height).encoded != nil {
		return nil
	}
	block, err := h.coldBlock(height)
	if err == nil {
		h.thawed.add(thawedBlock{height: height, encoded: block.Encode(), entries: archive.EncodeEntries(block)})
	}
	return err
}

// coldBlock returns a pruned block from any archive whose copy has this node's header.
func (h *History) coldBlock(height protocol.Height) (*protocol.Block, error) {
	header, headerErr := h.Archive.Header(height)
	copies, err := h.copiesOf(height)
	if err := cmp.Or(h.asUnavailable(height, headerErr), err); err != nil {
		return nil, err
	}
	type reply struct {
		place int
		block *protocol.Block
		err   error
	}
	replies := make(chan reply, len(copies))
	failure := archive.ErrPruned
	first := int(h.answering.Load())
	for asked, failed := 0, 0; failed < len(copies); {
		var impatient <-chan time.Time
		if place := (first + asked) % len(copies); asked < len(copies) {
			asked++
			impatient = time.After(archivePatience)
			go func() {
				block, err := copies[place].Block(&header)
				replies <- reply{place: place, block: block, err: err}
			}()
		}
		select {
		case <-impatient:
		case r := <-replies:
			if r.err == nil {
				h.answering.Store(int64(r.place))
				return r.block, nil
			} else if !errors.Is(r.err, cold.ErrMissing) {
				failure = r.err
			}
			failed++
		}
	}
	return nil, h.asUnavailable(height, failure)
}

// copiesOf returns a height's segment in each archive.
func (h *History) copiesOf(height protocol.Height) (copies []*cold.Segment, err error) {
	end := height - height%archive.SegmentBlocks + archive.SegmentBlocks - 1
	last, err := h.Archive.Header(end)
	for _, each := range h.archives {
		copies = append(copies, &cold.Segment{Archive: each, Chain: h.chain, Last: last})
	}
	return copies, h.asUnavailable(end, err)
}
