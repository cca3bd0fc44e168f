package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// SubscribeQueue implements kestrelv1.BaseServiceHandler. It sends only fixed blocks, so it has no
// reorg to report. It holds one page, and reads on only once that is sent.
func (s *Service) SubscribeQueue(
	ctx context.Context, request *kestrelv1.SubscribeQueueRequest, stream *connect.ServerStream[kestrelv1.SubscribeQueueResponse],
) error {
	slot, err := hold(ctx, &s.shares.Subscriptions, 1, "subscribers")
	if err != nil {
		return err
	}
	defer slot.Release()
	_, err = s.current(ctx)
	through := protocol.Height(request.FromHeight).Minus(1) // block 0 has no entries
	next := protocol.QueueIndex(request.FromIndex)
	sure := true // as in Subscribe
	for err == nil {
		v := s.machine.View()
		switch {
		case through < v.Fixed.Height:
			through, next, err = s.sendQueue(ctx, stream, through+1, next)
			sure = false
		case sure:
			err = stream.Send((&QueuePage{Through: through}).Message(v))
			sure = false
		default:
			sure, err = s.awaitNewView(ctx, v.Replaced)
		}
	}
	return err
}

// sendQueue sends a page of the entries of fixed blocks, and returns where it ends.
func (s *Service) sendQueue(
	ctx context.Context, stream *connect.ServerStream[kestrelv1.SubscribeQueueResponse], from protocol.Height, fromIndex protocol.QueueIndex,
) (through protocol.Height, next protocol.QueueIndex, err error) {
	if err := takeTurn(ctx); err != nil {
		return 0, 0, err
	}
	v, err := s.agreed(ctx)
	if err != nil {
		return 0, 0, err
	}
	room := queueRoomFor(ctx)
	page, err := s.readQueueOfAnyAge(ctx, v, queueRange{from: from, to: v.Fixed.Height, fromIndex: fromIndex, enough: room, room: room})
	if err != nil {
		return 0, 0, err
	}
	return page.Through, page.next(), stream.Send(page.Message(s.machine.View()))
}

// Message tells of orders, or of version 5, only once the block that turned that on is fixed, and has been sent.
func (p *QueuePage) Message(v *machine.View) *kestrelv1.SubscribeQueueResponse {
	message := &kestrelv1.SubscribeQueueResponse{Entries: p.entries, FirstIndex: uint64(p.first), ThroughHeight: uint64(p.Through)}
	mandate := v.Mandates.Tip()
	told := min(p.Through, v.Fixed.Height) + 1
	if mandate.OrdersFrom <= told {
		message.OrdersFrom = rpc.OrdersFrom(mandate.OrdersFrom)
	}
	if mandate.Version5From <= told {
		message.Version5From = rpc.OrdersFrom(mandate.Version5From)
	}
	return message
}
