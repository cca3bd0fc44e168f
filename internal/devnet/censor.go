package devnet

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Censor makes the sequencer ignore the requests of keys and, if queue is set,
// the queue. It replaces the last order, so nil and false relent. It returns
// once every reachable replica obeys; the others do as soon as they are back.
func (n *Net) Censor(ctx context.Context, keys []protocol.Key, queue bool) error {
	order := &kestrelv1.CensorRequest{Queue: queue}
	for _, key := range keys {
		order.Keys = append(order.Keys, key[:]...)
	}
	awaited := map[string]<-chan struct{}{}
	n.mu.Lock()
	n.order = order
	for _, m := range n.machines {
		if node := m.describe(); node.Role == deploy.Sequencer && node.Running {
			delivered := n.sendOrder(m)
			if node.Reachable() {
				awaited[node.Name] = delivered
			}
		}
	}
	n.mu.Unlock()
	for name, delivered := range awaited {
		select {
		case <-delivered:
		case <-ctx.Done():
			return fmt.Errorf("%s has not taken the order to censor: %w", name, ctx.Err())
		}
	}
	return nil
}

// sendOrder keeps sending the current order, after any earlier one, until the
// process takes it or ends. Then it closes the channel that it returned.
func (n *Net) sendOrder(m *machine) <-chan struct{} {
	p := m.latest()
	order := n.order
	delivered := make(chan struct{})
	earlier := p.lastOrder
	p.lastOrder = delivered
	go func() {
		defer close(delivered)
		if earlier != nil {
			<-earlier
		}
		transport := rpc.WithRoots(n.file.Roots(m.role), rpc.NewTransport(nil))
		defer transport.CloseIdleConnections()
		censor := kestrelv1.NewCensorServiceClient(rpc.Caller(rpc.WithToken(transport, n.adminToken)), rpc.URL(m.api))
		for {
			if _, err := censor.Censor(p.running, order); err == nil || !await.Sleep(p.running, pollInterval) {
				return
			}
		}
	}()
	return delivered
}
