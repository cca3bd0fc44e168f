package ledger

import (
	"cmp"
	"context"
	"sync"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One GetQueue stops after the block that takes it to either of these.
const (
	maxQueueEntries = 128 << 10
	maxQueueBlocks  = 256 // that have entries
)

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
	limit := min(cmp.Or(request.Limit, maxQueueEntries), maxQueueEntries)
	return s.readQueue(v, from, min(to, v.tip.Height), int(limit))
}

// readQueue costs what it returns: it reads no other transactions, and few headers.
func (s *service) readQueue(v *view, from, to protocol.Height, limit int) (*kestrelv1.GetQueueResponse, error) {
	last, err := s.history.header(v, from.Minus(1))
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetQueueResponse{}
	for blocks := 0; last.Height < to && blocks < maxQueueBlocks && len(response.Entries) < limit*protocol.EntrySize; blocks++ {
		length := last.Queue.Length
		last, err = s.findQueueGrowth(v, last, to)
		if err != nil {
			return nil, err
		}
		if last.Queue.Length > length {
			response.Entries, err = s.appendEntries(response.Entries, v, last.Height)
			if err != nil {
				return nil, err
			}
		}
	}
	response.ToHeight = uint64(last.Height)
	return response, nil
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

// appendEntries appends the encoded entries of a block up to v's tip.
func (s *service) appendEntries(encoded []byte, v *view, height protocol.Height) ([]byte, error) {
	block := s.history.inMemory(v, height)
	if block == nil {
		entries, err := s.history.archive.Entries(height)
		return append(encoded, entries...), s.history.explain(height, err)
	}
	for _, place := range s.queued.get(block, blocksInMemory, queuedPlaces) {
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
