package lockout

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A node takes a call through many turns, one after another, so an address gets
	// its whole share only with several short calls at a time.
	largestPage     = 512
	callsPerAddress = 8
	// poolBlocks is how many blocks' worth of a lane a flood sends at once when it
	// starts, which is enough to fill the pool.
	poolBlocks = 8
)

// flood keeps sending transactions of one kind, a page in each call.
type flood struct {
	name string
	// perBlock is the most that it makes for each block, and burst the most that it
	// may save up. Signing more than a lane can take would only slow the attackers.
	perBlock, burst int
	// pageSize replaces largestPage, unless it is 0.
	pageSize int
	// limit is the most that it makes in all, or 0 for no end.
	limit int
	// persistent floods send a transaction until its answer is not "try again".
	persistent bool
	// page returns up to count transactions, of which the first is the flood's nth.
	// It is called from many goroutines.
	page func(n, count int) [][]byte

	mu        sync.Mutex
	made      int
	allowance int
	height    protocol.Height // that allowance has been topped up for
	answers   map[protocol.Code]int
}

// FloodCount says how the transactions of a flood were answered. The empty code
// counts those that the pool took.
type FloodCount struct {
	Name    string
	Answers map[protocol.Code]int
}

func (f *flood) count() FloodCount {
	f.mu.Lock()
	defer f.mu.Unlock()
	return FloodCount{Name: f.name, Answers: maps.Clone(f.answers)}
}

// each makes a page function of one that makes the nth transaction.
func each(tx func(n int) []byte) func(n, count int) [][]byte {
	return func(n, count int) [][]byte {
		txs := make([][]byte, count)
		for i := range txs {
			txs[i] = tx(n + i)
		}
		return txs
	}
}

// launch starts a flood, which lasts as long as ctx.
func (w *world) launch(ctx context.Context, f *flood, addresses []netip.Addr) {
	f.answers = map[protocol.Code]int{}
	f.allowance = f.burst
	f.height = w.headers.tip().Height
	w.floods = append(w.floods, f)
	for i, address := range addresses {
		caller := w.callerAt(address, i)
		context.AfterFunc(w.ctx, caller.CloseIdleConnections)
		stub := kestrelv1.NewBaseServiceClient(caller, caller.url)
		for range callsPerAddress {
			w.background.Go(func() { w.pour(ctx, f, stub) })
		}
	}
}

func (w *world) pour(ctx context.Context, f *flood, stub kestrelv1.BaseServiceClient) {
	for ctx.Err() == nil {
		tip := w.headers.tip()
		var txs [][]byte
		if n, count := f.take(tip.Height); count > 0 {
			txs = f.page(n, count)
			f.giveBack(count - len(txs))
		}
		if len(txs) == 0 {
			w.headers.next(ctx, &tip)
			continue
		}
		for txs = f.send(ctx, stub, txs); len(txs) > 0; txs = f.send(ctx, stub, txs) {
			tip = w.headers.tip()
			w.headers.next(ctx, &tip) // only a block makes room
		}
	}
}

// take returns the place and the size of the next page.
func (f *flood) take(tip protocol.Height) (n, count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if tip > f.height {
		f.allowance = min(f.burst, f.allowance+f.perBlock*int(tip-f.height))
		f.height = tip
	}
	count = min(f.allowance, cmp.Or(f.pageSize, largestPage), f.perBlock)
	if f.limit > 0 {
		count = min(count, f.limit-f.made)
	}
	n = f.made
	f.made += count
	f.allowance -= count
	return n, count
}

// giveBack returns the part of a page for which there were no transactions.
func (f *flood) giveBack(count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.allowance += count
}

// send makes one call, and returns the transactions to send again.
func (f *flood) send(ctx context.Context, stub kestrelv1.BaseServiceClient, txs [][]byte) (again [][]byte) {
	response, err := stub.Submit(ctx, &kestrelv1.SubmitRequest{Transactions: txs, NoWait: true})
	if ctx.Err() != nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.answers[protocol.CodeOf(rpc.FromWire(err))] += len(txs)
		return txs
	}
	for i, result := range response.Results {
		code := protocol.CodeOf(rpc.Err(result.Failure))
		f.answers[code]++
		if f.persistent && code != "" && code.Class() != protocol.Refused {
			again = append(again, txs[i])
		}
	}
	return again
}
