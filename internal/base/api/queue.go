package api

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// QueuePageEntries is the most entries in one message, which keeps it within PieceSize.
	QueuePageEntries = 1600
	// maxQueueBlocks is the most blocks with entries that are read for one message.
	maxQueueBlocks = 256
)

// queueRoomFor returns how many entries a call's next message may have.
func queueRoomFor(ctx context.Context) int {
	return min(QueuePageEntries, pieceSizeFor(ctx)/protocol.EntrySize)
}

// GetQueue implements kestrelv1.BaseServiceHandler.
func (s *Service) GetQueue(ctx context.Context, request *kestrelv1.GetQueueRequest) (*kestrelv1.GetQueueResponse, error) {
	from := protocol.Height(request.FromHeight)
	to := protocol.Height(request.ToHeight)
	if from > to {
		return &kestrelv1.GetQueueResponse{ToHeight: request.ToHeight}, nil
	}
	v, err := s.viewInTurn(ctx, to)
	if err != nil {
		return nil, err
	}
	if from > v.Tip.Height {
		return nil, protocol.NotFound.With("the tip is block %d", v.Tip.Height)
	}
	if request.Resume != nil {
		if err := checkCut(v, from, request.Resume); err != nil {
			return nil, err
		}
	}
	page, err := s.readQueueOfAnyAge(ctx, v, queueRange{
		from:      from,
		to:        min(to, v.Tip.Height),
		fromIndex: protocol.QueueIndex(request.Resume.GetNextIndex()),
		enough:    int(min(cmp.Or(request.Limit, math.MaxInt32), math.MaxInt32)),
		room:      queueRoomFor(ctx),
	})
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetQueueResponse{Entries: page.entries, ToHeight: uint64(page.Through)}
	if page.cutIn != nil {
		response.Cut = &kestrelv1.QueueCut{BlockHash: page.cutIn.Hash().String(), NextIndex: uint64(page.next())}
	}
	if request.Key != "" {
		response.Entries, err = entriesOf(request.Key, page.entries)
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// entriesOf returns those of some encoded entries that are from or to a key.
func entriesOf(address string, encoded []byte) ([]byte, error) {
	key, err := rpc.ParseKey(address)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	entries, err := protocol.DecodeEntries(encoded)
	if err != nil {
		return nil, err
	}
	var kept []byte
	for i := range entries {
		if request := &entries[i].Request; request.From == key || request.To == key {
			kept = entries[i].Append(kept)
		}
	}
	return kept, nil
}

// checkCut makes sure that v has the block in which an earlier answer ended, and so all that it held.
func checkCut(v *machine.View, height protocol.Height, cut *kestrelv1.QueueCut) error {
	hash, err := protocol.ParseHash(cut.BlockHash)
	if err != nil {
		return err
	}
	header, err := v.Header(height)
	if err != nil {
		return err // as it is: its text is the answer to the client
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

// QueuePage is some consecutive entries.
type QueuePage struct {
	entries []byte
	first   protocol.QueueIndex
	Through protocol.Height  // the last block that has no entries after these
	cutIn   *protocol.Header // the block after that, if the room ran out there
}

func (p *QueuePage) count() int { return len(p.entries) / protocol.EntrySize }

func (p *QueuePage) next() protocol.QueueIndex { return p.first + protocol.QueueIndex(p.count()) }

// prunedBlock is the error of a page whose first entries have gone to the archives.
type prunedBlock struct {
	error
	height protocol.Height
}

func (p prunedBlock) Unwrap() error { return p.error }

// readQueueOfAnyAge is readQueue, but reads a pruned block back from an archive, and then ends the page with it.
// An operator needs that after an outage of any length. Nobody's turn waits for the archive.
func (s *Service) readQueueOfAnyAge(ctx context.Context, v *machine.View, r queueRange) (*QueuePage, error) {
	for {
		page, err := readQueue(v, r)
		pruned, found := errors.AsType[prunedBlock](err)
		if !found {
			return page, err
		}
		endTurn(ctx)
		if err := s.thaw(ctx, pruned.height); err != nil {
			return nil, err
		}
		v = s.machine.View() // a wait must not pin a view's blocks, and all views have the same old ones
		r.to = pruned.height
	}
}

// readQueue costs what it returns: it reads no other transactions, and few headers.
func readQueue(v *machine.View, r queueRange) (*QueuePage, error) {
	last, err := v.Header(r.from.Minus(1))
	if err != nil {
		return nil, err // as it is: its text is the answer to the client
	}
	page := &QueuePage{first: max(last.Queue.Length, r.fromIndex)}
	for blocks := 0; last.Height < r.to && blocks < maxQueueBlocks && page.count() < r.enough; blocks++ {
		start := last.Queue.Length
		last, err = findQueueGrowth(v, last, r.to)
		if err != nil {
			return nil, err
		}
		if last.Queue.Length <= page.next() {
			continue
		}
		count := min(int(last.Queue.Length-page.next()), r.room-page.count())
		page.entries, err = v.AppendEntries(page.entries, last.Height, int(page.next()-start), count)
		switch pruned := errors.Is(err, protocol.Pruned); {
		case pruned && page.count() > 0:
			page.Through = last.Height - 1
			return page, nil
		case pruned:
			return nil, prunedBlock{error: err, height: last.Height}
		case err != nil:
			return nil, err // as it is: its text is the answer to the client
		}
		if page.next() < last.Queue.Length {
			page.Through = last.Height - 1
			page.cutIn = &last
			return page, nil
		}
	}
	page.Through = last.Height
	return page, nil
}

// findQueueGrowth returns the header of the first block above after that added to the
// queue, or else that of block to. It is an exponential search, since the queue never shrinks.
func findQueueGrowth(v *machine.View, after protocol.Header, to protocol.Height) (protocol.Header, error) {
	unchanged := after.Height // the highest block that is known to have added nothing
	var grown *protocol.Header
	for stride := protocol.Height(1); grown == nil || grown.Height > unchanged+1; stride *= 2 {
		probe := min(unchanged+stride, to)
		if grown != nil {
			probe = unchanged + (grown.Height-unchanged)/2
		}
		header, err := v.Header(probe)
		switch {
		case err != nil:
			return header, err // as it is: its text is the answer to the client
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
