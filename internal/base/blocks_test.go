package base

import (
	"bytes"
	"context"
	"math"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAPieceIsThatRangeOfTheEncoding(t *testing.T) {
	for _, txs := range []int{0, 1, txsPerMark, 3*txsPerMark + 1} {
		block := &protocol.Block{Header: protocol.Header{Height: 7}}
		for i := range txs {
			block.Txs = append(block.Txs, &protocol.Tx{Encoded: bytes.Repeat([]byte{byte(i)}, 1+i%9)})
		}
		whole := block.Encode()
		l := layoutOf(block)
		for offset := range len(whole) + 2 {
			for _, limit := range []int{1, 5, 700, pieceSize} {
				want := whole[min(offset, len(whole)):min(offset+limit, len(whole))]
				if got := l.encodeRange(block, offset, limit); !bytes.Equal(got, want) || l.size != len(whole) {
					t.Fatalf("with %d transactions, %d bytes from %d differ", txs, limit, offset)
				}
			}
		}
	}
}

// interrupted returns a client of node 0 whose connections call interrupt as bytes arrive,
// with their total so far. The connection breaks if that returns false.
func (n *network) interrupted(interrupt func(before, after int64) bool) *client.Base {
	var total atomic.Int64
	base := client.NewBase(n.apis[:1], client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := n.dialer(outside)(ctx, address)
		return interruptedConn{Conn: conn, total: &total, interrupt: interrupt}, err
	}))
	n.Cleanup(base.Close)
	return base
}

type interruptedConn struct {
	net.Conn
	total     *atomic.Int64
	interrupt func(before, after int64) bool
}

func (c interruptedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	after := c.total.Add(int64(n))
	if !c.interrupt(after-int64(n), after) {
		return 0, net.ErrClosed
	}
	return n, err
}

// downloads are the two ways to get a block.
var downloads = map[string]func(context.Context, *client.Base, protocol.Height) (*protocol.Block, error){
	"asked for": func(ctx context.Context, base *client.Base, height protocol.Height) (*protocol.Block, error) {
		return base.Block(ctx, height)
	},
	"subscribed to": func(ctx context.Context, base *client.Base, height protocol.Height) (block *protocol.Block, err error) {
		err = base.Subscribe(ctx, client.Subscription{Next: height}, func(event client.Event) error {
			if event.Block == nil {
				return nil
			}
			block = event.Block
			return context.Canceled
		})
		if block != nil {
			return block, nil
		}
		return nil, err
	},
}

func TestADownloadGoesOnWhereItsConnectionBroke(t *testing.T) {
	const lifetime = 3 * pieceSize // of a connection, in bytes
	n := startStill(t, 1, 0)
	n.reach(1)
	height := n.mineLarge(2 << 20)
	base := n.interrupted(func(before, after int64) bool { return before/lifetime == after/lifetime })
	for name, download := range downloads {
		if block := must(download(n.ctx, base, height))(t); block.Header != n.tip() {
			t.Errorf("the block that was %s is another", name)
		}
	}
}

func TestAReorgInTheMiddleOfABlockGivesTheNewOne(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	height := n.mineLarge(8 << 20) // more than HTTP/2 lets a node send ahead
	for name, download := range downloads {
		base := n.interrupted(func(before, after int64) bool {
			if before < 2*pieceSize && after >= 2*pieceSize {
				if _, err := n.base.Reorg(n.ctx, client.Reorg{Depth: 1}); err != nil {
					t.Error(err)
				}
			}
			return true
		})
		old := n.tip()
		if block := must(download(n.ctx, base, height))(t); block.Header == old || block.Header != n.tip() {
			t.Errorf("the block that was %s is of fork %d", name, block.Fork)
		}
	}
}

func TestResumingBeyondABlocksEndStartsItAgain(t *testing.T) {
	n := startStill(t, 1, 0)
	tip := n.reach(1)
	for _, offset := range []uint64{protocol.HeaderSize, math.MaxUint64} {
		request := &kestrelv1.StreamBlockRequest{Height: 1, Resume: &kestrelv1.PartialBlock{Hash: tip.Hash().String(), Offset: offset}}
		stream := must(n.stub(0).StreamBlock(n.ctx, request))(t)
		defer stream.Close()
		if !stream.Receive() || !bytes.Equal(stream.Msg().Piece.Block, tip.Append(nil)) {
			t.Errorf("from byte %d: %v", offset, stream.Err())
		}
	}
}

func TestDamageInTheMiddleOfABlockIsNotSentAndIsRepaired(t *testing.T) {
	n := startStill(t, 3, 0)
	n.reach(1)
	height := n.mineLarge(1 << 20)
	want := n.fixedNow()
	n.eventually("the block is only on disk", func() bool {
		m := n.inside(0)
		return m.history.inMemory(m.view.Load(), height) == nil
	})
	path := n.files(0, "archive/*.bodies")[0]
	bodies := must(os.ReadFile(path))(t)
	bodies[2*pieceSize+pieceSize/2]++
	n.check(os.WriteFile(path, bodies, 0o600))

	stream := must(n.stub(0).StreamBlock(n.ctx, &kestrelv1.StreamBlockRequest{Height: uint64(height)}))(t)
	defer stream.Close()
	pieces := 0
	for stream.Receive() {
		pieces++
	}
	expectCode(t, "a damaged piece", stream.Err(), protocol.Unavailable)
	if pieces != 2 {
		t.Errorf("%d pieces came, and two are before the damage", pieces)
	}
	if block := must(n.only(0).Block(n.ctx, height))(t); block.Header != want {
		t.Error("the repaired block is another")
	}
}

func TestTheQueueComesInPagesOfOneFork(t *testing.T) {
	const count = 2*queuePageEntries + 10
	n := startStill(t, 1, 0)
	n.reach(1)
	var deposits [][]byte
	for range count {
		deposits = append(deposits, n.request(protocol.KindDeposit, alice, bob, 1))
	}
	height := n.mine(deposits...)[0].Height
	last := n.mine(n.request(protocol.KindDeposit, alice, bob, 1))[0].Height
	first := must(n.stub(0).GetQueue(n.ctx, &kestrelv1.GetQueueRequest{FromHeight: 1, ToHeight: uint64(last)}))(t)
	if len(first.Entries) > pieceSize || first.ToHeight != uint64(height-1) || first.Cut.GetNextIndex() != queuePageEntries {
		t.Fatalf("the first page has %d bytes, through block %d, and ends at %v", len(first.Entries), first.ToHeight, first.Cut)
	}
	expectQueue := func(base *client.Base, limit int) (through protocol.Height) {
		t.Helper()
		got, through, err := base.Queue(n.ctx, 0, last, limit)
		n.check(err)
		var want []protocol.Entry
		for h := range through + 1 {
			want = append(want, must(n.base.Block(n.ctx, h))(t).Entries()...)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the %d entries through block %d are not the %d of those blocks", len(got), through, len(want))
		}
		return through
	}
	if through := expectQueue(n.base, 1); through != height {
		t.Errorf("a limit of 1 went through block %d, want %d", through, height)
	}

	// The reorg comes while the first page is on its way.
	shuffled := n.interrupted(func(before, after int64) bool {
		if before < pieceSize/2 && after >= pieceSize/2 {
			if _, err := n.base.Reorg(n.ctx, client.Reorg{Depth: 2, Orphans: client.OrphansShuffle, Seed: 1}); err != nil {
				t.Error(err)
			}
		}
		return true
	})
	if through := expectQueue(shuffled, 0); through != last || n.tip().Fork != 1 {
		t.Errorf("with no limit it went through block %d, want %d", through, last)
	}
	n.fixedNow()
	<-must(n.inside(0).history.mark(n.ctx))(t)
	expectQueue(n.base, 0)
}

// The test holds a block's command, as the work that follows its announcement does (N383).
func TestAHeartbeatDoesNotHoldUpAnAnnouncedBlock(t *testing.T) {
	n := startStill(t, 1, 0)
	tip := n.reach(1)
	m := n.inside(0)
	s := &service{machine: m.machine, group: m.group}
	m.tipLock.Lock()
	mined := inBackground(func() { _, _ = m.propose(n.ctx, &tip, time.Now()) })
	defer func() { <-mined }()
	defer m.tipLock.Unlock()
	n.eventually("a read index waits for the block", func() bool {
		ctx, cancel := context.WithTimeout(n.ctx, heartbeatEvery)
		defer cancel()
		return m.group.ReadIndex(ctx) != nil
	})
	// On a machine that stalls, the read index may time out before the announcement. Then the subscriber comes again.
	n.eventually("a subscriber hears of a view that came during its heartbeat", func() bool {
		replaced := make(chan struct{})
		time.AfterFunc(heartbeatEvery*3/2, func() { close(replaced) })
		_, err := s.awaitNewView(n.ctx, replaced)
		return err == nil
	})
}
