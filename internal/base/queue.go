package base

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// queuePageEntries is the most entries in one message, which keeps it within pieceSize.
	queuePageEntries = 1600
	// maxQueueBlocks is the most blocks with entries that are read for one message.
	maxQueueBlocks = 256
)

// queueRoomFor returns how many entries a call's next message may have.
func queueRoomFor(ctx context.Context) int {
	return min(queuePageEntries, pieceSizeFor(ctx)/protocol.EntrySize)
}

// GetQueue implements kestrelv1.BaseServiceHandler.
func (s *service) GetQueue(ctx context.Context, request *kestrelv1.GetQueueRequest) (*kestrelv1.GetQueueResponse, error) {
	from := protocol.Height(request.FromHeight)
	to := protocol.Height(request.ToHeight)
	if from > to {
		return &kestrelv1.GetQueueResponse{ToHeight: request.ToHeight}, nil
	}
	v, err := s.viewInTurn(ctx, to)
	if err != nil {
		return nil, err
	}
	if from > v.tip.Height {
		return nil, protocol.NotFound.With("the tip is block %d", v.tip.Height)
	}
	if request.Resume != nil {
		if err := s.checkCut(v, from, request.Resume); err != nil {
			return nil, err
		}
	}
	page, err := s.readQueue(v, queueRange{
		from:      from,
		to:        min(to, v.tip.Height),
		fromIndex: protocol.QueueIndex(request.Resume.GetNextIndex()),
		enough:    int(min(cmp.Or(request.Limit, math.MaxInt32), math.MaxInt32)),
		room:      queueRoomFor(ctx),
	})
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetQueueResponse{Entries: page.entries, ToHeight: uint64(page.through)}
	if page.cutIn != nil {
		response.Cut = &kestrelv1.QueueCut{BlockHash: page.cutIn.Hash().String(), NextIndex: uint64(page.next())}
	}
	return response, nil
}

// checkCut makes sure that v has the block in which an earlier answer ended, and so all that it held.
func (s *service) checkCut(v *view, height protocol.Height, cut *kestrelv1.QueueCut) error {
	hash, err := protocol.ParseHash(cut.BlockHash)
	if err != nil {
		return err
	}
	header, err := s.history.header(v, height)
	if err != nil {
		return err
	}
	if header.Hash() != hash {
		return protocol.NotFound.With("a reorg has replaced block %d", height)
	}
	return nil
}

// queueRange says which entries to read.
type queueRange struct {
	from, to  protocol.Height
	fromIndex protocol.QueueIndex // those before it are left out
	enough    int                 // stop after the block that brings the count to this
	room      int                 // stop at this count, even inside a block
}

// queuePage is some consecutive entries.
type queuePage struct {
	entries []byte
	first   protocol.QueueIndex
	through protocol.Height  // the last block that has no entries after these
	cutIn   *protocol.Header // the block after that, if the room ran out there
}

func (p *queuePage) count() int { return len(p.entries) / protocol.EntrySize }

func (p *queuePage) next() protocol.QueueIndex { return p.first + protocol.QueueIndex(p.count()) }

// readQueue costs what it returns: it reads no other transactions, and few headers.
func (s *service) readQueue(v *view, r queueRange) (*queuePage, error) {
	last, err := s.history.header(v, r.from.Minus(1))
	if err != nil {
		return nil, err
	}
	page := &queuePage{first: max(last.Queue.Length, r.fromIndex)}
	for blocks := 0; last.Height < r.to && blocks < maxQueueBlocks && page.count() < r.enough; blocks++ {
		start := last.Queue.Length
		last, err = s.findQueueGrowth(v, last, r.to)
		if err != nil {
			return nil, err
		}
		if last.Queue.Length <= page.next() {
			continue
		}
		count := min(int(last.Queue.Length-page.next()), r.room-page.count())
		page.entries, err = s.appendEntries(page.entries, v, last.Height, int(page.next()-start), count)
		if err != nil {
			return nil, err
		}
		if page.next() < last.Queue.Length {
			page.through = last.Height - 1
			page.cutIn = &last
			return page, nil
		}
	}
	page.through = last.Height
	return page, nil
}

// findQueueGrowth returns the header of the first block above after that added to the
// queue, or else that of block to. It is an exponential search, since the queue never shrinks.
func (s *service) findQueueGrowth(v *view, after protocol.Header, to protocol.Height) (protocol.Header, error) {
	unchanged := after.Height // the highest block that is known to have added nothing
	var grown *protocol.Header
	for stride := protocol.Height(1); grown == nil || grown.Height > unchanged+1; stride *= 2 {
		probe := min(unchanged+stride, to)
		if grown != nil {
			probe = unchanged + (grown.Height-unchanged)/2
		}
		header, err := s.history.header(v, probe)
		switch {
		case err != nil:
			return header, err
		case header.Queue.Length > after.Queue.Length:
			grown = &header
		case probe == to:
			return header, nil
		default:
			unchanged = probe
		}
	}
	return *grown, nil
}

// appendEntries appends count of the entries of a block up to v's tip, after skipping some.
func (s *service) appendEntries(encoded []byte, v *view, height protocol.Height, skip, count int) ([]byte, error) {
	if err := s.history.checkLinked(height); err != nil {
		return nil, err
	}
	block := s.history.inMemory(v, height)
	if block == nil {
		entries, err := s.history.archive.Entries(height, skip*protocol.EntrySize, count*protocol.EntrySize)
		return append(encoded, entries...), s.history.asUnavailable(height, err)
	}
	encoded = slices.Grow(encoded, count*protocol.EntrySize)
	for _, place := range s.queued.get(block, blocksInMemory, queuedPlaces)[skip:][:count] {
		entry := protocol.Entry{Height: height, Request: *block.Txs[place].Request}
		encoded = entry.Append(encoded)
	}
	return encoded, nil
}

// blocksInMemory is the recent blocks, and those on their way to the archive.
const blocksInMemory = int(protocol.MaxReorgDepth) + maxUnwritten

// queuedPlaces returns where a block's entries are among its transactions.
func queuedPlaces(block *protocol.Block) (places []int32) {
	for i, tx := range block.Txs {
		if tx.Kind.Queued() {
			places = append(places, int32(i))
		}
	}
	return places
}

// blockMemo keeps a value that is worked out from a block, for a few consecutive heights.
type blockMemo[T any] struct {
	mutex sync.Mutex
	slots map[int]memoSlot[T]
}

type memoSlot[T any] struct {
	block protocol.Hash
	value func() T
}

// get calls compute once for all the callers of a block. heights must always be the same.
func (m *blockMemo[T]) get(block *protocol.Block, heights int, compute func(*protocol.Block) T) T {
	hash := block.Hash()
	index := int(block.Height % protocol.Height(heights))
	m.mutex.Lock()
	if m.slots == nil {
		m.slots = map[int]memoSlot[T]{}
	}
	slot := m.slots[index]
	if slot.block != hash {
		slot = memoSlot[T]{block: hash, value: sync.OnceValue(func() T { return compute(block) })}
		m.slots[index] = slot
	}
	m.mutex.Unlock()
	return slot.value()
}
