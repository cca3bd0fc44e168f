package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	faucetGift = protocol.Amount(100_00)
	// censorTimeout bounds the wait for sequencer replicas to take an order to censor.
	censorTimeout = 30 * time.Second
)

// GetConsole implements kestrelv1.ConsoleServiceHandler.
func (c *Console) GetConsole(context.Context, *kestrelv1.GetConsoleRequest) (*kestrelv1.GetConsoleResponse, error) {
	return c.change(func() error { return nil })
}

// Faucet implements kestrelv1.ConsoleServiceHandler.
func (c *Console) Faucet(ctx context.Context, request *kestrelv1.FaucetRequest) (*kestrelv1.FaucetResponse, error) {
	key, err := rpc.ParseKey(request.Key)
	if err != nil {
		return nil, fmt.Errorf("reading the key to pay: %w", err)
	}
	_, tip, err := c.base.Chain(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking for the tip: %w", err)
	}
	result := c.base.Submit(ctx, c.faucet.sign(protocol.KindTransfer, key, faucetGift, tip.Height))[0]
	if errors.Is(result.Err, protocol.InsufficientFunds) {
		return nil, protocol.InsufficientFunds.With("the faucet is empty: only a chain that `kestrel up` began has one")
	}
	return &kestrelv1.FaucetResponse{Id: result.ID.String(), Amount: uint64(faucetGift), Height: uint64(result.Height)}, result.Err
}

// Reorg implements kestrelv1.ConsoleServiceHandler.
func (c *Console) Reorg(ctx context.Context, request *kestrelv1.ConsoleReorgRequest) (*kestrelv1.ReorgResponse, error) {
	order := client.Reorg{Depth: protocol.Height(request.Depth)}
	if request.Drop {
		order.Orphans = client.OrphansDrop
	}
	result, err := c.base.Reorg(ctx, order)
	if err != nil {
		return nil, err // as it is: the page shows the base node's refusal
	}
	response := &kestrelv1.ReorgResponse{
		OldTip:   rpc.Header(&result.OldTip),
		NewTip:   rpc.Header(&result.NewTip),
		Orphaned: result.Orphaned,
		Mined:    result.Mined,
	}
	for i := range result.Removed {
		response.Removed = append(response.Removed, rpc.Header(&result.Removed[i]))
	}
	return response, nil
}

// Censor implements kestrelv1.ConsoleServiceHandler.
func (c *Console) Censor(ctx context.Context, request *kestrelv1.ConsoleCensorRequest) (*kestrelv1.GetConsoleResponse, error) {
	keys, err := rpc.ParseEach(request.Keys, rpc.ParseKey)
	if err != nil {
		return nil, fmt.Errorf("reading the keys to censor: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, censorTimeout)
	defer cancel()
	return c.change(func() error {
		c.order = request // the cluster keeps trying to deliver it, even if this call gives up
		return c.local.Censor(ctx, keys, request.Queue)
	})
}

// SetOperator implements kestrelv1.ConsoleServiceHandler.
func (c *Console) SetOperator(ctx context.Context, request *kestrelv1.SetOperatorRequest) (*kestrelv1.GetConsoleResponse, error) {
	action := "kill"
	if request.Running {
		action = "start"
	}
	return c.change(func() error {
		_, err := c.local.Do(ctx, action, "operator")
		if err != nil {
			return err // as it is: Do names the action and its target
		}
		if len(c.local.File().Followers) > 0 && (request.Running || request.Followers) {
			_, err = c.local.Do(ctx, action, deploy.Follower)
		}
		return err // as it is: Do names the action and its target
	})
}

// change works a switch, and says how they all stand afterwards.
func (c *Console) change(work func() error) (*kestrelv1.GetConsoleResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := work(); err != nil {
		return nil, err
	}
	running := slices.ContainsFunc(c.local.Nodes(), func(n devnet.Node) bool {
		return n.Running && (n.Role == deploy.Sequencer || n.Role == deploy.Gateway)
	})
	return &kestrelv1.GetConsoleResponse{OperatorRunning: running, CensoredKeys: c.order.GetKeys(), CensoringQueue: c.order.GetQueue()}, nil
}
