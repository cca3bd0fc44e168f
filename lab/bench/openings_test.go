package bench_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
)

// The hot senders pay through both workers, so these must sign the same orders without being told.
func TestWorkersPayFromAccountsThatDepositsOpened(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	traffic := workload.Traffic{Accounts: 5000, Gates: 4, Rate: 300, Duration: time.Second, Seed: 1, Declined: 0.1, ByDeposit: true}
	if err := traffic.Generate(dir, 50*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	loaded, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	running := devnettest.Start(t, devnet.Config{Genesis: loaded.FundersGenesis()}).File().Dir()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	workers, ctx := errgroup.WithContext(t.Context())
	for i := range uint32(2) {
		options := bench.Options{Workload: dir, Out: t.TempDir(), Cluster: running, Share: bench.Share{Index: i, Of: 2}}
		workers.Go(func() error {
			_, err := bench.RunWorker(ctx, options, listener.Addr().String())
			return err
		})
	}
	result, err := bench.Run(t.Context(), bench.Options{Workload: dir, Out: t.TempDir(), Cluster: running, Workers: 2, Listener: listener})
	if err := errors.Join(err, workers.Wait()); err != nil {
		t.Fatal(err)
	}
	funded := 0
	for fare := range traffic.Payments() {
		if fare.Amount < workload.Riches {
			funded++
		}
	}
	if r := result.Report; !r.OK || r.Applied != funded || r.Unjudged > 0 {
		t.Errorf("%d fares were funded:\n%s", funded, r.Summary())
	}
	if last := result.Blocks[len(result.Blocks)-1]; len(result.History.Genesis.Balances) != 1 || uint64(last.Queue.Length) != traffic.Accounts {
		t.Errorf("the genesis opens %d accounts, and the queue took %d deposits", len(result.History.Genesis.Balances), last.Queue.Length)
	}
}
