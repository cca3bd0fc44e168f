package client

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// QueueHandler takes the queue's next entries, which it may keep. With them it has had every
// entry up to the height through, and perhaps some of the next block's. There may be none.
type QueueHandler func(entries []protocol.Entry, through protocol.Height) error

// SubscribeQueue calls handle with the queue's entries in order, once no reorg can reach their blocks.
// It starts at the block from, leaves out the entries whose index is below next, and moves to another
// node whenever one fails. While handle waits, nothing is read. It returns handle's error or ctx's, or a refusal.
func (b *Base) SubscribeQueue(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle QueueHandler) error {
	return b.SubscribeQueuePages(ctx, from, next, func(page QueuePage) error { return handle(page.Entries, page.Through) })
}

// QueuePage is what a [QueueHandler] is given, with what else it takes to execute the entries.
type QueuePage struct {
	Entries []protocol.Entry
	Through protocol.Height
	// OrdersFrom is the first height at which orders run. It is [protocol.Never] until
	// the subscription has come through the block that turned them on.
	OrdersFrom protocol.Height
	// Version5From is the same for version 5.
	Version5From protocol.Height
}

// SubscribeQueuePages is [Base.SubscribeQueue] for a caller that executes the entries.
func (b *Base) SubscribeQueuePages(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle func(QueuePage) error) error {
	s := &queueStream{through: from.Minus(1), next: next, handle: handle}
	return b.keepFollowing(ctx, s.follow, func() error { return s.stopped })
}

// queueStream is a subscription that moves forward as pages arrive.
type queueStream struct {
	through protocol.Height
	next    protocol.QueueIndex
	handle  func(QueuePage) error
	stopped error // what handle returned
}

// follow reads from one node until it fails or handle stops.
func (s *queueStream) follow(ctx context.Context, stub baseStub) (progressed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := stub.SubscribeQueue(ctx, &kestrelv1.SubscribeQueueRequest{FromHeight: uint64(s.through + 1), FromIndex: uint64(s.next)})
	if err != nil {
		return false, fmt.Errorf("subscribing to the queue from block %d: %w", s.through+1, err)
	}
	defer func() {
		cancel() // first, or Close would wait to drain a stream that never ends
		_ = stream.Close()
	}()
	for s.stopped == nil && ctx.Err() == nil && stream.Receive() {
		page := stream.Msg()
		entries, err := protocol.DecodeEntries(page.Entries)
		if err != nil {
			return progressed, protocol.Unavailable.With("a base node broke the stream of entries: %v", err)
		}
		if len(entries) > 0 {
			if protocol.QueueIndex(page.FirstIndex) < s.next {
				return progressed, protocol.Unavailable.With("a base node sent entry %d again", page.FirstIndex)
			}
			s.next = protocol.QueueIndex(page.FirstIndex) + protocol.QueueIndex(len(entries))
		}
		s.through = max(s.through, protocol.Height(page.ThroughHeight))
		progressed = true
		s.stopped = s.handle(QueuePage{
			Entries:      entries,
			Through:      s.through,
			OrdersFrom:   rpc.ParseOrdersFrom(page.OrdersFrom),
			Version5From: rpc.ParseOrdersFrom(page.Version5From),
		})
	}
	if err := stream.Err(); err != nil {
		return progressed, fmt.Errorf("receiving the queue after block %d: %w", s.through, err)
	}
	return progressed, protocol.Unavailable.With("the stream of entries ended")
}
