package bench_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/bench"
	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/devnet/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestPlayersShareARunningCluster(t *testing.T) {
	t.Parallel()
	s := script{faults: fault(500, "reorg", "base", `"depth": 10`), traffic: time.Second, rows: []string{
		"0,burn,1,5,0,30", "0,resend,0,0,0,0", "0,claim,0,0,0,0", "0,deposit,0,3,400,9", "0,force-pay,0,2,3,7",
	}}
	dir, prepared := s.write(t), t.TempDir()
	if _, err := bench.Prepare(dir, prepared); err != nil {
		t.Fatal(err)
	}
	accounts, err := os.Open(filepath.Join(prepared, "accounts.csv"))
	if err != nil {
		t.Fatal(err)
	}
	defer accounts.Close()
	genesis, err := cluster.ReadAccounts(accounts)
	if err != nil {
		t.Fatal(err)
	}
	genesis.Params.BlockTime, genesis.Params.Deadline = 20*time.Millisecond, 192
	running := devnettest.Start(t, devnet.Config{Genesis: genesis}).File().Dir()

	other := script{rows: []string{"0,pay,0,1,2,3"}}
	if _, err := bench.Run(t.Context(), bench.Options{Workload: other.write(t), Out: t.TempDir(), Cluster: running}); !errors.Is(err, protocol.WrongGenesis) {
		t.Errorf("another workload's cluster gave %v", err)
	}

	outs, startAt := []string{t.TempDir(), t.TempDir()}, time.Now().Add(10*time.Second)
	results := make([]*bench.Result, len(outs))
	var players errgroup.Group
	for i, out := range outs {
		players.Go(func() (err error) {
			results[i], err = bench.Run(t.Context(), bench.Options{
				Workload: dir, Out: out, Cluster: running, Share: bench.Share{Index: uint32(i), Of: 2}, StartAt: startAt,
			})
			return err
		})
	}
	if err := players.Wait(); err != nil {
		t.Fatal(err)
	}
	played := map[string]int{}
	for i, result := range results {
		if r := result.Report; !r.OK || r.Rows == 0 || r.Claimed != 30 {
			t.Error(r.Summary())
		}
		for _, line := range readLines(t, outs[i], "history.csv") {
			played[strings.Split(line, ",")[0]]++
		}
	}
	if rows := len(results[0].History.Rows); len(played) != rows || results[0].Report.Rows+results[1].Report.Rows != rows {
		t.Errorf("the players did not play each of %d rows once: %v", rows, played)
	}

	if _, err := bench.Run(t.Context(), bench.Options{Workload: dir, Out: t.TempDir(), Cluster: running}); !errors.Is(err, protocol.NonceUsed) {
		t.Errorf("playing a second time gave %v", err)
	}
}
