package follower

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// heldConn delivers nothing while it is held.
type heldConn struct {
	net.Conn
	held *atomic.Bool
}

func (c heldConn) Read(into []byte) (int, error) {
	size, err := c.Conn.Read(into)
	for c.held.Load() {
		time.Sleep(time.Millisecond)
	}
	return size, err
}

// N111. A reorg adds eight blocks at once, so word of the tip from a moment ago says nothing of how far a follower trails.
func TestAFollowerThatHasNotHeardOfAReorgDoesNotAnswerFromTheOldFork(t *testing.T) {
	n := newNetwork(t, time.Second)
	var held atomic.Bool
	defer held.Store(false)
	n.followerNode.stop()
	n.followerNode.start(t, &n.baseNode, func(ctx context.Context, env *node.Env) error {
		env.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := n.baseNode.dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return heldConn{Conn: conn, held: &held}, nil
		}
		return Run(ctx, env, n.cfg)
	})
	stub := n.stub()
	pay := n.submit(protocol.KindPay, scenario.Alice, scenario.Bob, 1, 0)
	account := &kestrelv1.GetAccountRequest{Key: scenario.Bob.Key().String()}
	n.until("an answer", func() bool {
		answer, _ := stub.GetAccount(n.ctx, account)
		return answer.GetHeight() >= 3 && must(n.follower.Status(n.ctx, pay)).Receipts[0].Stage != kestrelv1.Stage_STAGE_UNSPECIFIED
	})

	held.Store(true)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 2, Growth: protocol.MaxReorgGrowth}))
	failures := make(chan error, 2)
	go func() {
		_, err := stub.GetAccount(n.ctx, account)
		failures <- err
	}()
	go func() {
		_, err := stub.GetStatus(n.ctx, &kestrelv1.GetStatusRequest{Ids: []string{pay.String()}})
		failures <- err
	}()
	transport := rpc.NewTransport(n.followerNode.dial)
	defer transport.CloseIdleConnections()
	explorer := kestrelv1.NewExplorerServiceClient(&http.Client{Transport: transport}, rpc.URL(n.followerNode.address))
	if must(explorer.GetOverview(n.ctx, &kestrelv1.GetOverviewRequest{})).Behind == "" {
		t.Error("it is eight blocks behind, and its overview does not say so")
	}
	for range cap(failures) {
		if err := rpc.FromWire(<-failures); !errors.Is(err, protocol.Unavailable) {
			t.Errorf("it is eight blocks behind, and its answer has the error %v", err)
		}
	}
	held.Store(false)
	n.until("an answer again", func() bool {
		_, err := stub.GetAccount(n.ctx, account)
		return err == nil
	})
}
