package ledger

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// afar makes a connection that was dialled by [network.from] seem to come from another
// machine. The others stay as they are.
type afar struct {
	net.Listener
	n *network
}

type farConn struct {
	net.Conn
	from net.Addr
}

func (c farConn) RemoteAddr() net.Addr { return c.from }

func (l afar) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.n.mutex.Lock() // which the dialler holds until it has said where it is
	defer l.n.mutex.Unlock()
	if err == nil && l.n.origins[conn.RemoteAddr().String()] != nil {
		conn = farConn{conn, l.n.origins[conn.RemoteAddr().String()]}
	}
	return conn, err
}

// from dials as a machine on the internet would.
func (n *network) from(host byte) api.Dial {
	return func(ctx context.Context, address string) (net.Conn, error) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		conn, err := api.DialTCP(ctx, n.ports[address])
		if err == nil {
			n.origins[conn.LocalAddr().String()] = &net.TCPAddr{IP: net.IPv4(192, 0, 2, host), Port: 1}
		}
		return conn, err
	}
}

// deaf returns a client of node 0 that takes one byte of each answer, until it is asked to read.
func (n *network) deaf(host byte) kestrelv1.BaseServiceClient {
	transport := api.NewTransport(n.from(host))
	transport.HTTP2.MaxReceiveBufferPerStream = 1
	n.Cleanup(transport.CloseIdleConnections)
	return kestrelv1.NewBaseServiceClient(&http.Client{Transport: transport}, api.URL(n.apis[0]))
}

// An exit begins with a checkpoint (P5).
func TestThoseWhoNeverReadACheckpointKeepNobodyFromOne(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	for host := range byte(4 * maxCheckpoints) {
		stream := must(n.deaf(host).GetCheckpoint(n.ctx, &kestrelv1.GetCheckpointRequest{}))(t)
		stream.ResponseHeader()
		defer stream.Close()
	}
	ctx, cancel := context.WithTimeout(n.ctx, stallTimeout/2) // so that the ordinary timeout is no help
	defer cancel()
	must(n.base.Checkpoint(ctx))(t)
}

func TestSlowReadersKeepACheckpointOldOnlyForAWhile(t *testing.T) {
	var lender checkpoints
	var height protocol.Height
	start := time.Now()
	borrow := func(after time.Duration) *loan {
		height++
		return must(lender.borrow(start.Add(after), func() (settlement.Checkpoint, error) { return settlement.Checkpoint{Height: height}, nil }))(t)
	}
	oldest := borrow(0)
	for range maxCheckpoints {
		borrow(time.Second)
	}
	if shared := borrow(loanTime); shared.Height != maxCheckpoints || oldest.recalled.Load() {
		t.Errorf("with no room, a caller got the checkpoint of block %d", shared.Height)
	}
	fresh := borrow(loanTime + time.Millisecond)
	if fresh.Height != height || !oldest.recalled.Load() {
		t.Errorf("after %v, a caller still got the checkpoint of block %d", loanTime, fresh.Height)
	}
	if lender.giveBack(fresh); borrow(loanTime).Height != height {
		t.Error("a checkpoint that nobody reads still takes up room")
	}
}

func TestOneAddressCannotTakeEverySubscription(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	stranger := n.deaf(1)
	for range maxBlockStreams {
		stream := must(stranger.Subscribe(n.ctx, &kestrelv1.SubscribeRequest{}))(t)
		stream.ResponseHeader()
		defer stream.Close()
	}
	ctx, cancel := context.WithTimeout(n.ctx, stallTimeout/2)
	defer cancel()
	served := errors.New("served")
	follower := client.NewBase(n.apis, client.WithDial(n.from(2)))
	defer follower.Close()
	if err := follower.Subscribe(ctx, client.Subscription{FromTip: true}, func(client.Event) error { return served }); !errors.Is(err, served) {
		t.Errorf("a follower could not subscribe: %v", err)
	}
}
