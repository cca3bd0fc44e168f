package sequencer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// endlessQueue has a page of entries in every block.
type endlessQueue struct{ Base }

const endlessPage = 8 << 10

func (endlessQueue) SubscribeQueuePages(_ context.Context, from protocol.Height, _ protocol.QueueIndex, handle func(client.QueuePage) error) error {
	for height := from; height < from+100; height++ {
		page := make([]protocol.Entry, endlessPage)
		for i := range page {
			page[i].Height = height
		}
		err := handle(client.QueuePage{Entries: page, Through: height, OrdersFrom: protocol.Never})
		if err != nil {
			return err
		}
	}
	return errors.New("the subscriber takes whatever it is sent")
}

func TestTheFeedReadsOnlySoFarAheadAndFollowsTheMachine(t *testing.T) {
	s := &replica{base: endlessQueue{}}
	moves := []machine.Cursor{
		{Through: 1, Next: endlessPage + 5}, // inside a block
		{Through: 4, Next: 4 * endlessPage},
		{Through: 2, Next: 2 * endlessPage}, // back, as to a checkpoint
	}
	var at machine.Cursor
	s.await = func(context.Context, <-chan struct{}) {
		entries, through := s.feed.peek(at, 1000, 1<<30)
		if len(entries) < feedEntries || len(entries) >= feedEntries+endlessPage || entries[0].Height != at.Through+1 {
			t.Fatalf("after %+v it waits with %d entries, through block %d", at, len(entries), through)
		}
		at = moves[0]
		moves = moves[1:]
		s.feed.follow(at)
	}
	err := s.readQueue(t.Context())
	if end, _ := s.feed.place(); err != errFeedMoved || len(moves) > 0 || end != at {
		t.Fatalf("the subscription ended with %v, and the next would start at %+v", err, end)
	}
}

func TestTheFeedCopiesNoPageAndAnswersAcrossThem(t *testing.T) {
	var f feed
	var queue []protocol.Entry
	for i, height := range []protocol.Height{1, 1, 2, 2, 2, 4, 5, 5} {
		queue = append(queue, protocol.Entry{Height: height, Request: protocol.Request{Nonce: protocol.Nonce(i)}})
	}
	for _, page := range []client.QueuePage{{Entries: queue[:3], Through: 1}, {Entries: queue[3:5], Through: 2}, {Through: 3}, {Entries: queue[5:], Through: 6}} {
		if taken, err := f.add(0, page); !taken || &f.pages[0][0] != &queue[0] {
			t.Fatalf("a page was copied, or not taken: %v", err)
		}
	}
	for _, c := range []struct {
		from, to, limit int
		upTo, through   protocol.Height
	}{
		{from: 0, to: 8, limit: 9, upTo: 9, through: 6},
		{from: 0, to: 3, limit: 3, upTo: 9, through: 1},
		{from: 1, to: 5, limit: 4, upTo: 9, through: 3},
		{from: 4, to: 6, limit: 9, upTo: 4, through: 4},
		{from: 5, to: 5, limit: 9, upTo: 3, through: 3},
		{from: 8, to: 8, limit: 9, upTo: 9, through: 6},
	} {
		at := machine.Cursor{Next: protocol.QueueIndex(c.from)}
		f.follow(at)
		if entries, through := f.peek(at, c.upTo, c.limit); !slices.Equal(entries, queue[c.from:c.to]) || through != c.through {
			t.Errorf("%+v gives %d entries, through block %d", c, len(entries), through)
		}
	}
}

// lackingQueue is base nodes that are still fetching their oldest blocks, for which the client waits.
type lackingQueue struct {
	Base
	meanwhile func()
}

func (q lackingQueue) SubscribeQueuePages(ctx context.Context, _ protocol.Height, _ protocol.QueueIndex, _ func(client.QueuePage) error) error {
	q.meanwhile()
	return cmp.Or(ctx.Err(), errors.New("it goes on waiting"))
}

func TestASkipToACheckpointEndsTheWaitForOlderEntries(t *testing.T) {
	s := new(replica)
	s.base = lackingQueue{meanwhile: func() { s.feed.follow(machine.Cursor{Through: 1000}) }}
	if err := s.readQueue(t.Context()); err != errFeedMoved {
		t.Fatal(err)
	}
}
