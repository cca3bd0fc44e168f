package ledger

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mineLarge makes a block of about a size, and returns its height.
func (n *network) mineLarge(size int) protocol.Height {
	const batchSize = 512 << 10
	parent := n.tip().Inbox.Batch
	for range size / batchSize {
		batch := batchOf(n.genesis.Chain, parent, protocol.Advance(0), batchSize)
		parent = batch.BatchRef()
		n.check(n.base.Post(n.ctx, batch.Encoded)[0].Err)
	}
	tip := n.reach(n.tip().Height + 1)
	if tip.Inbox.Batch != parent {
		n.Fatal("the block did not take every batch")
	}
	return tip.Height
}

// The strangers ask for more than there is room for. An equal share of that room is far less than
// the honest reader's block, so a node that counts the block whole hangs up on it whenever a stranger
// calls again. The share must hold one piece, which is counted twice: as a message and encoded.
func TestThoseWhoNeverReadKeepNobodyFromALargeBlock(t *testing.T) {
	const (
		strangers = 48
		callsEach = 3
		patience  = time.Second // of a stranger
	)
	n := startStill(t, 1, 0)
	n.stop(0)
	n.unread = strangers * (768 << 10)
	n.start(0)
	n.reach(1)
	bait := n.mineLarge(512 << 10)
	n.mineLarge(8 << 20)
	archived := n.fixedNow()
	n.eventually("the block is only on disk", func() bool {
		m := n.inside(0)
		return m.history.inMemory(m.view.Load(), archived.Height) == nil
	})
	n.mineLarge(8 << 20)
	recent := n.tip()

	ctx, cancel := context.WithCancel(n.ctx)
	var flood, begun sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	begun.Add(strangers * callsEach)
	for call := range byte(strangers * callsEach) {
		deaf := n.deaf(call % strangers)
		flood.Go(func() {
			calledOnce := sync.OnceFunc(begun.Done)
			defer calledOnce()
			for ctx.Err() == nil {
				// It hangs up and calls again, so that the node keeps having to make room.
				brief, hangUp := context.WithTimeout(ctx, patience)
				stream, err := deaf.Subscribe(brief, &kestrelv1.SubscribeRequest{NextHeight: new(uint64(bait))})
				<-brief.Done()
				hangUp()
				if err == nil {
					_ = stream.Close()
				}
				calledOnce()
			}
		})
		time.Sleep(patience / (strangers * callsEach))
	}
	begun.Wait()

	host := byte(strangers)
	for age, want := range map[string]protocol.Header{"archived": archived, "recent": recent} {
		for name, download := range downloads {
			host++
			dial := n.throttled(host)
			var dials atomic.Int32
			honest := client.NewBase(n.apis, client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
				if dials.Add(1) > 1 {
					cancel()
				}
				return dial(ctx, address)
			}))
			defer honest.Close()
			block, err := download(ctx, honest, want.Height)
			if dials.Load() > 1 {
				t.Fatalf("the node hung up on the reader that %s the %s block", name, age)
			}
			if err != nil || block.Header != want {
				t.Fatalf("the %s block that was %s did not come: %v", age, name, err)
			}
		}
	}
}

// throttled dials like from, over a link of at most 32 MB a second.
func (n *network) throttled(host byte) api.Dial {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := n.from(host)(ctx, address)
		return throttledConn{conn}, err
	}
}

type throttledConn struct{ net.Conn }

func (c throttledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 32e6)
	return n, err
}
