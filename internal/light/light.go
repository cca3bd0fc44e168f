// Package light answers a rider's questions from the base chain alone, with no
// operator, no follower and no replay. Headers say how far the queue and the
// batches have got, and base nodes prove what one key holds.
package light

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Base is what anyone may ask of the base chain. [client.Base] implements it.
type Base interface {
	Chain(context.Context) (protocol.Params, protocol.Header, error)
	State(context.Context) (client.ChainState, error)
	Genesis(context.Context) (*protocol.Genesis, error)
	Header(context.Context, protocol.Height) (protocol.Header, error)
	Block(context.Context, protocol.Height) (*protocol.Block, error)
	Queue(ctx context.Context, from, to protocol.Height, limit int) ([]protocol.Entry, protocol.Height, error)
	Accounts(context.Context, ...protocol.Key) ([]client.BaseAccount, error)
	Payouts(context.Context, ...protocol.BurnIndex) ([]protocol.Height, error)
	Exit(context.Context, protocol.Key) (client.ExitStatus, error)
	RollupAccount(context.Context, protocol.Key) (client.RollupAccount, error)
	Burns(ctx context.Context, recipient protocol.Key, from protocol.BurnIndex, limit int) (client.BurnPage, error)
	BurnsBy(ctx context.Context, sender protocol.AccountIndex, recipient protocol.Key, from protocol.BurnIndex, limit int) (client.BurnPage, error)
	Submit(context.Context, ...[]byte) []client.Result
}

// Pause waits about as long as it is worth between two looks at a chain.
func Pause(ctx context.Context, blockTime time.Duration) error {
	await.Sleep(ctx, min(blockTime/2, time.Second))
	return ctx.Err()
}

// firstHeader finds the lowest header, from a height up to last, for which
// reached is true. It must be true of last, and stay true once it is.
func firstHeader(ctx context.Context, base Base, from protocol.Height, last protocol.Header, reached func(*protocol.Header) bool) (protocol.Header, error) {
	for from < last.Height {
		header, err := base.Header(ctx, from+(last.Height-from)/2)
		if err != nil {
			return protocol.Header{}, err
		}
		if reached(&header) {
			last = header
		} else {
			from = header.Height + 1
		}
	}
	return last, nil
}

// ProcessedAt returns the block whose batch processed the queue entries of a
// height, which tip's clock must have reached.
func ProcessedAt(ctx context.Context, base Base, tip *protocol.Header, entry protocol.Height) (protocol.Height, error) {
	header, err := firstHeader(ctx, base, entry, *tip, func(h *protocol.Header) bool { return h.Inbox.Clock >= entry })
	return header.Height, err
}

// DueFallback returns the clock of the fallback batch that processes everything
// overdue in the block after tip, or a refusal that says why there is none.
func DueFallback(ctx context.Context, base Base, params *protocol.Params, tip *protocol.Header) (protocol.Height, error) {
	if tip.Queue.Length == tip.Inbox.Processed {
		return 0, protocol.NothingToProcess.With("no entry is waiting in the queue")
	}
	overdue, err := base.Header(ctx, params.FallbackLimit(tip.Height))
	if err != nil {
		return 0, err
	}
	// The entry with a given index is in the first block whose queue is longer.
	heightOf := func(index protocol.QueueIndex) (protocol.Height, error) {
		header, err := firstHeader(ctx, base, tip.Inbox.Clock, *tip, func(h *protocol.Header) bool { return h.Queue.Length > index })
		return header.Height, err
	}
	if overdue.Queue.Length > tip.Inbox.Processed {
		return heightOf(overdue.Queue.Length - 1)
	}
	oldest, err := heightOf(tip.Inbox.Processed)
	if err != nil {
		return 0, err
	}
	due := params.OverdueAt(oldest)
	return 0, protocol.NotOverdue.With("the oldest waiting entry is overdue from block %d, in %d blocks", due, due.Minus(tip.Height))
}
