package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base/api"
	basemachine "github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	retryPause = 300 * time.Millisecond
	// pollPause and eventsPerPoll make a subscription out of calls.
	pollPause     = blockTime / 2
	eventsPerPoll = 16
	// current, as the height that a read reaches, calls for a read index.
	current protocol.Height = math.MaxUint64
)

// baseClient stands in for client.Base, and implements replica.Base. Like the
// real one it tries node after node until it is answered or refused, or ctx ends.
type baseClient struct {
	*world
	node int
}

func (w *world) newClient() *baseClient { return &baseClient{w, w.random.IntN(len(w.base.members))} }

func ask[T any](ctx context.Context, c *baseClient, serve func(*baseNode) (T, error)) (answer T, err error) {
	for {
		n := c.bases[c.node]
		answer, err = call(n.host, func() (T, error) { return serve(n) })
		if err == nil || protocol.CodeOf(err).Class() == protocol.Refused {
			return answer, err
		}
		c.node = (c.node + 1) % len(c.bases)
		if ctx.Err() != nil {
			return answer, errors.Join(err, ctx.Err())
		}
		c.sleep(retryPause)
	}
}

// read asks about the blocks up to a height. It takes a read index unless they are fixed, as a base node does for a peer.
func read[T any](ctx context.Context, c *baseClient, height protocol.Height, serve func(*baseNode) (T, error)) (T, error) {
	return ask(ctx, c, func(n *baseNode) (answer T, err error) {
		if height > n.inline.Fixed() {
			if err := n.ReadIndex(ctx); err != nil {
				return answer, membership.Err(err)
			}
		}
		if height != current && height > n.tip().Height {
			return answer, protocol.NotFound
		}
		return serve(n)
	})
}

// within returns a context that ends after some simulated time.
func (h *host) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	h.after(limit, cancel)
	return ctx
}

func (c *baseClient) Chain(ctx context.Context) (protocol.Params, protocol.Header, error) {
	tip, err := read(ctx, c, current, func(n *baseNode) (protocol.Header, error) { return n.tip(), nil })
	return *c.params, tip, err
}

func (c *baseClient) State(ctx context.Context) (client.ChainState, error) {
	return read(ctx, c, current, func(n *baseNode) (client.ChainState, error) {
		return client.ChainState{Params: *c.params, Tip: n.tip(), Mandate: n.inline.Bridge().Mandate()}, nil
	})
}

func (c *baseClient) Header(ctx context.Context, height protocol.Height) (protocol.Header, error) {
	return read(ctx, c, height, func(n *baseNode) (protocol.Header, error) { return n.inline.Header(height) })
}

func (c *baseClient) Block(ctx context.Context, height protocol.Height) (*protocol.Block, error) {
	return read(ctx, c, height, func(n *baseNode) (*protocol.Block, error) {
		block, err := n.inline.Block(height)
		if err != nil {
			return nil, fmt.Errorf("reading block %d: %w", height, err)
		}
		c.require(c.fork.known[block.Hash()] != nil, "P8: %s serves a block %d that was never mined", n.name, height)
		return protocol.DecodeBlock(c.genesis.Chain, block.Encode())
	})
}

func (c *baseClient) Queue(ctx context.Context, from, to protocol.Height, _ int) ([]protocol.Entry, protocol.Height, error) {
	to = min(to, from+eventsPerPoll)
	entries, err := read(ctx, c, to, func(n *baseNode) (entries []protocol.Entry, _ error) {
		for height := from; height <= to; height++ {
			block, err := n.inline.Block(height)
			if err != nil {
				return nil, fmt.Errorf("reading block %d: %w", height, err)
			}
			entries = append(entries, block.Entries()...)
		}
		return entries, nil
	})
	return entries, to, err
}

// SubscribeQueuePages polls as Subscribe does, for pages so small that they split blocks.
func (c *baseClient) SubscribeQueuePages(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle func(client.QueuePage) error) error {
	for {
		askFrom := from
		askNext := next // a call that has timed out may still be served
		pages, err := read(ctx, c, current, func(n *baseNode) ([]*kestrelv1.SubscribeQueueResponse, error) {
			if c.queueIsBusy {
				return nil, protocol.Busy
			}
			return api.QueuePages(n.inline.Machine().View(), askFrom, askNext, pick(c.world, 1, 4, 100, 100))
		})
		if err != nil {
			return err
		}
		caughtUp := true
		for _, page := range pages {
			entries, err := protocol.DecodeEntries(page.Entries)
			c.must(err)
			c.require(len(entries) == 0 || protocol.QueueIndex(page.FirstIndex) == next, "P8: entry %d is sent in place of %d", page.FirstIndex, next)
			from = protocol.Height(page.ThroughHeight) + 1
			next += protocol.QueueIndex(len(entries))
			caughtUp = caughtUp && len(entries) == 0
			err = handle(client.QueuePage{Entries: entries, Through: from - 1, OrdersFrom: rpc.ParseOrdersFrom(page.OrdersFrom), Version5From: rpc.ParseOrdersFrom(page.Version5From)})
			if err != nil {
				return err
			}
		}
		if caughtUp {
			c.sleep(pollPause)
		}
	}
}

func (c *baseClient) CheckpointWithoutQueue(ctx context.Context, accept func(client.AgreedCheckpoint) error) error {
	c.reach("checkpoint fetched")
	offered, err := read(ctx, c, current, func(n *baseNode) (client.AgreedCheckpoint, error) {
		encoded, hash := n.inline.Checkpoint()
		return client.AgreedCheckpoint{Body: bytes.NewReader(encoded), CommitmentHash: hash}, nil
	})
	if err != nil {
		return err
	}
	return accept(offered)
}

// Post leaves out the check of signatures, since nobody here forges one on a base transaction.
func (c *baseClient) Post(ctx context.Context, txs ...[]byte) (results []client.Result) {
	for _, encoded := range txs {
		tx, err := protocol.DecodeTx(c.genesis.Chain, encoded)
		c.must(err)
		if tx.Batch != nil {
			c.fork.everPosted = append(c.fork.everPosted, tx)
		}
		_, err = ask(ctx, c, func(n *baseNode) (any, error) {
			if tx.Batch != nil && c.inboxIsBusy {
				return nil, protocol.Busy
			}
			command, answer := n.inline.SubmitCommand(tx)
			if answer != nil {
				return nil, answer.Err
			}
			c.submissions[string(command)] = tx
			result, err := n.Commit(ctx, command)
			if err != nil {
				return nil, membership.Err(err)
			}
			return nil, basemachine.Refusal(result)
		})
		results = append(results, client.Result{ID: tx.ID, Err: err})
	}
	return results
}

// Subscribe polls, since what a base node sends depends only on the subscriber's cursor.
func (c *baseClient) Subscribe(ctx context.Context, cursor client.Subscription, handle func(client.Event) error) error {
	type page struct {
		messages []*kestrelv1.SubscribeResponse
		after    client.Subscription
		ended    []*kestrelv1.EndedFork
	}
	withEndedForks := cursor.WithEndedForks
	for {
		from := cursor
		got, err := read(ctx, c, current, func(n *baseNode) (p page, err error) {
			next := from.Next
			if from.FromTip {
				next = n.tip().Height
			}
			p.messages, p.after.Next, p.after.Known, err = api.Catchup(n.inline.Machine().View(), next, from.Known, eventsPerPoll)
			if withEndedForks && len(p.messages) > 0 {
				p.ended = api.EndedForks(n.inline.Machine().View())
			}
			return p, err // as it is: the simulated transport passes it on unchanged
		})
		for i := 0; i < len(got.messages) && err == nil; i++ {
			event := c.event(got.messages[i])
			for _, ended := range got.ended {
				last := protocol.BatchRef{Number: ended.BatchNumber, ID: protocol.Hash(ended.BatchId)}
				event.EndedForks = append(event.EndedForks, client.EndedFork{Fork: ended.Fork, LastBatch: last})
			}
			err = handle(event)
		}
		if err != nil {
			return err
		}
		if cursor = got.after; len(got.messages) < eventsPerPoll {
			c.sleep(pollPause)
		}
	}
}

func (c *baseClient) event(message *kestrelv1.SubscribeResponse) client.Event {
	if message.GetBlock() == nil {
		return client.Event{Reorg: true, ReorgTo: protocol.Height(message.GetReorgTo())}
	}
	block, err := protocol.DecodeBlock(c.genesis.Chain, message.GetBlock().GetBlock())
	c.must(err)
	return client.Event{Block: block}
}

// deadlineClient gives up by the simulated clock, whatever deadline it is handed.
type deadlineClient struct{ *baseClient }

func (c deadlineClient) Block(_ context.Context, height protocol.Height) (*protocol.Block, error) {
	return c.baseClient.Block(c.running.host.within(blocks(3)), height)
}
