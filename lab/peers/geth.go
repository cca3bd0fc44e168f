package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	gasPrice   = params.GWei
	drainLimit = 2 * time.Minute
	headBuffer = 1024
	askAtOnce  = 1000 // geth's default limit on a batch of calls
)

// geth confirms a payment when it announces a block that holds it.
type geth struct {
	connections []*rpc.Client
	watcher     *rpc.Client
	wallets     map[int32]*wallet
	transfers   map[*payment]*transfer // signed before the clock starts, as in kestrel-lab bench

	mutex   sync.Mutex
	pending map[common.Hash]func()
	failure error // why blocks are no longer watched
}

type transfer struct {
	nonce uint64
	hash  common.Hash
	raw   hexutil.Bytes
}

// dialGeth needs a chain on which the workload's accounts have sent nothing yet.
func dialGeth(ctx context.Context, address string, w *workload, l load) (*geth, error) {
	g := &geth{pending: make(map[common.Hash]func())}
	for range l.connections + 1 {
		connection, err := rpc.DialContext(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("connecting to %s: %w", address, err)
		}
		g.connections = append(g.connections, connection)
	}
	g.watcher = g.connections[l.connections]
	var chain hexutil.Big
	if err := g.watcher.CallContext(ctx, &chain, "eth_chainId"); err != nil {
		return nil, fmt.Errorf("asking for the chain's ID: %w", err)
	}
	g.sign(w.payments, types.NewEIP155Signer(chain.ToInt()))

	heads := make(chan struct{ Hash common.Hash }, headBuffer)
	subscription, err := g.watcher.EthSubscribe(ctx, heads, "newHeads")
	if err != nil {
		return nil, fmt.Errorf("subscribing to new blocks: %w", err)
	}
	go func() {
		var err error
		for err == nil {
			select {
			case head := <-heads:
				err = g.confirmBlock(ctx, head.Hash)
			case cause := <-subscription.Err():
				err = errors.Join(errors.New("no more blocks are announced"), cause)
			}
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.failure = err
	}()
	return g, nil
}

func (g *geth) sign(payments []payment, signer types.Signer) {
	g.wallets = make(map[int32]*wallet)
	g.transfers = make(map[*payment]*transfer)
	var wallets []*wallet
	nonces := make(map[int32]uint64)
	for i, p := range payments {
		for _, account := range [...]int32{p.from, p.to} {
			if g.wallets[account] == nil {
				g.wallets[account] = &wallet{account: account}
				wallets = append(wallets, g.wallets[account])
			}
		}
		g.transfers[&payments[i]] = &transfer{nonce: nonces[p.from]}
		nonces[p.from]++
	}
	inParallel(len(wallets), func(i int) { *wallets[i] = newWallet(wallets[i].account) })
	inParallel(len(payments), func(i int) {
		p := payments[i]
		t := g.transfers[&payments[i]]
		signed := types.MustSignNewTx(g.wallets[p.from].key, signer, &types.LegacyTx{
			Nonce:    t.nonce,
			To:       &g.wallets[p.to].address,
			Value:    wei(p.cents),
			Gas:      params.TxGas,
			GasPrice: big.NewInt(gasPrice),
		})
		t.hash = signed.Hash()
		t.raw, _ = signed.MarshalBinary() // fails only for negative numbers
	})
}

func (g *geth) send(ctx context.Context, connection int, batch []*payment, confirm func(*payment)) error {
	calls := make([]rpc.BatchElem, len(batch))
	g.mutex.Lock()
	for i, p := range batch {
		t := g.transfers[p]
		g.pending[t.hash] = func() { confirm(p) }
		calls[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{t.raw}, Result: new(common.Hash)}
	}
	g.mutex.Unlock()
	return callAll(ctx, g.connections[connection], calls)
}

func (g *geth) confirmBlock(ctx context.Context, hash common.Hash) error {
	var block struct{ Transactions []common.Hash }
	if err := g.watcher.CallContext(ctx, &block, "eth_getBlockByHash", hash, false); err != nil {
		return fmt.Errorf("fetching block %v: %w", hash, err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, hash := range block.Transactions {
		if confirm := g.pending[hash]; confirm != nil {
			confirm()
			delete(g.pending, hash)
		}
	}
	return nil
}

func (g *geth) drain(context.Context) error {
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		g.mutex.Lock()
		left := len(g.pending)
		failure := g.failure
		g.mutex.Unlock()
		if left == 0 || failure != nil {
			return failure
		}
		if time.Since(start) > drainLimit {
			return fmt.Errorf("%d transfers were sent and are in no block", left)
		}
	}
}

// balances rounds up to whole cents, which gives back the fees: see weiPerCent.
func (g *geth) balances(ctx context.Context, accounts []int32) (balances []int64, err error) {
	for some := range slices.Chunk(accounts, askAtOnce) {
		calls := make([]rpc.BatchElem, len(some))
		answers := make([]hexutil.Big, len(some))
		for i, account := range some {
			calls[i] = rpc.BatchElem{Method: "eth_getBalance", Args: []any{g.wallets[account].address, "latest"}, Result: &answers[i]}
		}
		if err := callAll(ctx, g.watcher, calls); err != nil {
			return nil, err
		}
		for _, answer := range answers {
			balance := new(big.Int).Add(answer.ToInt(), weiPerCent)
			balances = append(balances, balance.Sub(balance, common.Big1).Div(balance, weiPerCent).Int64())
		}
	}
	return balances, nil
}

func callAll(ctx context.Context, connection *rpc.Client, calls []rpc.BatchElem) error {
	if err := connection.BatchCallContext(ctx, calls); err != nil {
		return fmt.Errorf("making %d calls in a batch: %w", len(calls), err)
	}
	for _, call := range calls {
		if call.Error != nil {
			return fmt.Errorf("%s: %w", call.Method, call.Error)
		}
	}
	return nil
}
