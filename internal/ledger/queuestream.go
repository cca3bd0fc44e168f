package ledger

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// queuePageEntries is the most entries in one message of SubscribeQueue, which makes it 1.3 MiB.
const queuePageEntries = 8 << 10

// SubscribeQueue implements kestrelv1.BaseServiceHandler. It sends only fixed blocks, so it has no
// reorg to report. It holds one page and the rest of a block, and reads on only once those are sent.
func (s *service) SubscribeQueue(
	ctx context.Context, request *kestrelv1.SubscribeQueueRequest, stream *connect.ServerStream[kestrelv1.SubscribeQueueResponse],
) error {
	seat, err := hold(ctx, &s.shares.subscriptions, 1, "subscribers")
	if err != nil {
		return err
	}
	defer seat.Release()
	_, err = s.current(ctx)
	through := protocol.Height(request.FromHeight).Minus(1) // block 0 has no entries
	sure := true                                            // as in Subscribe
	for err == nil {
		v := s.view.Load()
		switch {
		case through < v.fixed.Height:
			through, err = s.sendQueue(ctx, stream, through+1, protocol.QueueIndex(request.FromIndex))
			sure = false
		case sure:
			err = stream.Send(&kestrelv1.SubscribeQueueResponse{ThroughHeight: uint64(through)})
			sure = false
		default:
			sure, err = s.awaitNews(ctx, v.replaced)
		}
	}
	return err
}

// sendQueue sends the entries of some fixed blocks, and returns the height of the last.
func (s *service) sendQueue(
	ctx context.Context, stream *connect.ServerStream[kestrelv1.SubscribeQueueResponse], from protocol.Height, fromIndex protocol.QueueIndex,
) (protocol.Height, error) {
	err := takeTurn(ctx)
	if err != nil {
		return 0, err
	}
	pages, err := s.queuePages(s.view.Load(), from, fromIndex, queuePageEntries)
	if err != nil {
		return 0, err
	}
	if len(pages) > 1 { // the page that is being written is counted anyway
		defer node.Caller(ctx).Owed(len(pages) * queuePageEntries * protocol.EntrySize)()
	}
	for _, page := range pages {
		err = stream.Send(page)
		if err != nil {
			return 0, err
		}
	}
	return protocol.Height(pages[len(pages)-1].ThroughHeight), nil
}

// queuePages reads some fixed blocks, from one of them on. It returns their entries from
// an index on, in at least one page and with at most limit of them in each.
func (s *service) queuePages(v *view, from protocol.Height, fromIndex protocol.QueueIndex, limit int) ([]*kestrelv1.SubscribeQueueResponse, error) {
	before, err := s.history.header(v, from-1)
	if err != nil {
		return nil, err
	}
	read, err := s.readQueue(v, from, v.fixed.Height, limit)
	if err != nil {
		return nil, err
	}
	index := before.Queue.Length
	entries := read.Entries
	if fromIndex > index {
		skipped := min(fromIndex-index, protocol.QueueIndex(len(entries)/protocol.EntrySize))
		index += skipped
		entries = entries[int(skipped)*protocol.EntrySize:]
	}
	if len(entries) < len(read.Entries) {
		entries = slices.Clone(entries) // or a slow reader would pin what was left out
	}
	var pages []*kestrelv1.SubscribeQueueResponse
	for size := limit * protocol.EntrySize; len(entries) > size; entries = entries[size:] {
		next, err := protocol.DecodeEntries(entries[size : size+protocol.EntrySize])
		if err != nil {
			return nil, err
		}
		pages = append(pages, &kestrelv1.SubscribeQueueResponse{Entries: entries[:size], FirstIndex: uint64(index), ThroughHeight: uint64(next[0].Height - 1)})
		index += protocol.QueueIndex(limit)
	}
	return append(pages, &kestrelv1.SubscribeQueueResponse{Entries: entries, FirstIndex: uint64(index), ThroughHeight: read.ToHeight}), nil
}

// QueuePages returns the next messages that SubscribeQueue would send, with at most limit entries in each.
func (in *Inline) QueuePages(from protocol.Height, fromIndex protocol.QueueIndex, limit int) ([]*kestrelv1.SubscribeQueueResponse, error) {
	v := in.service.view.Load()
	if from > v.fixed.Height {
		return nil, nil
	}
	return in.service.queuePages(v, from, fromIndex, limit)
}
