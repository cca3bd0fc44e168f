// The race detector makes execution more than ten times slower, so CI runs this file without it.
//go:build !race

package settlement

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A block's batches are executed on one goroutine, and the producer weighs a payment by its size alone.
// So a full block of any payments must take less than a block's time, or the operator can slow the chain (P9).
// This counts the thread's own processor time, so other work on the machine matters little.
func TestAFullBlockOfPaymentsIsExecutedInABlocksTime(t *testing.T) {
	heap := make([]byte, 3<<30) // never touched: it paces the collector as 48 full blocks would
	defer runtime.KeepAlive(heap)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() time.Duration {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
			t.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano()) // without the page faults of a heap that is still growing
	}
	genesis, err := account.IndexGenesis(&protocol.Genesis{
		Params:       protocol.Params{Fees: protocol.Fees{GapBond: 1_00}},
		Keys:         []protocol.Key{{1, 2}},
		BaseBalances: []protocol.Amount{0},
		Balances:     []protocol.Amount{1015_50},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []protocol.Nonce{1, 2} { // with 2, each payment leaves a gap
		state := rollup.New(genesis)
		var nonce protocol.Nonce
		var took time.Duration
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range protocol.DefaultSpace.BatchBytes / protocol.MaxBatchSize {
			builder := protocol.NewBatchBuilder(protocol.MaxOpsSize)
			for ; !builder.Full(); nonce += step {
				builder.Add(&protocol.Op{Kind: protocol.KindPay, Amount: 1, Nonce: nonce, Expiry: 1})
			}
			start := used()
			ExecuteOps(state, builder.Ops(), nil, nil)
			took += used() - start
		}
		runtime.ReadMemStats(&after)
		t.Logf("nonces %d apart: %d payments take %v, and allocate %d MiB", step, state.Position(), took.Round(time.Millisecond), (after.TotalAlloc-before.TotalAlloc)>>20)
		if took > protocol.DefaultBlockTime {
			t.Errorf("that is longer than a block's %v", protocol.DefaultBlockTime)
		}
	}
}
