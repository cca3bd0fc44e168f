package bench_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestLoadGeneratorsShareARunningCluster(t *testing.T) {
	t.Parallel()
	s := script{faults: fault(500, "reorg", "base", `"depth": 10`), traffic: time.Second, rows: []string{
		"0,burn,1,5,0,30", "0,resend,0,0,0,0", "0,claim,0,0,0,0", "0,deposit,0,3,400,9", "0,force-pay,0,2,3,7",
		"0,exit,0,6,0,0", "0,exit,0,7,0,0", "0,admit,0,8,9,1", "0,readmit,1,7,0,0", "0,admit,1,9,8,1", "0,readmit,2,9,0,0",
	}}
	dir := s.write(t)
	running := startClusterFor(t, dir).File().Dir()

	other := script{rows: []string{"0,pay,0,1,2,3"}}
	if _, err := bench.Run(t.Context(), bench.Options{Workload: other.write(t), Out: t.TempDir(), Cluster: running}); !errors.Is(err, protocol.WrongGenesis) {
		t.Errorf("another workload's cluster gave %v", err)
	}

	outs := []string{t.TempDir(), t.TempDir()}
	startAt := time.Now().Add(10 * time.Second)
	results := make([]*bench.Result, len(outs))
	var generators errgroup.Group
	for i, out := range outs {
		generators.Go(func() (err error) {
			results[i], err = bench.Run(t.Context(), bench.Options{
				Workload: dir, Out: out, Cluster: running, Share: bench.Share{Index: uint32(i), Of: 2}, StartAt: startAt,
			})
			return err
		})
	}
	if err := generators.Wait(); err != nil {
		t.Fatal(err)
	}
	played := map[string]int{}
	exited := 0
	for i, result := range results {
		if r := result.Report; !r.OK || r.Rows == 0 || r.Claimed != 30 {
			t.Error(r.Summary())
		}
		for _, line := range readLines(t, outs[i], "history.csv") {
			if cells := strings.Split(line, ","); cells[0] == "5" || cells[0] == "6" {
				exited += strings.Count(line, ",accepted,applied,1000000,")
			}
			played[strings.Split(line, ",")[0]]++
		}
	}
	if exited != 2 {
		t.Errorf("each load generator sent an exit, and %d are on record as applied", exited)
	}
	if rows := len(results[0].History.Rows); len(played) != rows || results[0].Report.Rows+results[1].Report.Rows != rows {
		t.Errorf("the load generators did not play each of %d rows once: %v", rows, played)
	}

	if _, err := bench.Run(t.Context(), bench.Options{Workload: dir, Out: t.TempDir(), Cluster: running}); !errors.Is(err, protocol.NonceUsed) {
		t.Errorf("playing a second time gave %v", err)
	}
}

// startClusterFor returns a new cluster that fits a workload.
func startClusterFor(t *testing.T, dir string) *devnet.Net {
	return devnettest.Start(t, devnet.Config{Genesis: genesisFor(t, dir)})
}

// genesisFor returns a genesis that fits a workload with no fees.
func genesisFor(t *testing.T, dir string) *protocol.Genesis {
	prepared := t.TempDir()
	if _, err := bench.Prepare(dir, prepared); err != nil {
		t.Fatal(err)
	}
	accounts, err := os.Open(filepath.Join(prepared, "accounts.csv"))
	if err != nil {
		t.Fatal(err)
	}
	defer accounts.Close()
	genesis, err := deploy.ReadAccounts(accounts)
	if err != nil {
		t.Fatal(err)
	}
	genesis.Params.BlockTime = 20 * time.Millisecond
	genesis.Params.Deadline = 192
	if err := deploy.FundFloat(genesis, "0"); err != nil {
		t.Fatal(err)
	}
	return genesis
}

// Every lane overflows, and the backlog narrows two of them. That costs the rows only time.
func TestRowsOutlastFullLanes(t *testing.T) {
	t.Parallel()
	s := script{fee: 3, faults: fault(600, "reorg", "base", `"depth": 20`, `"orphans": "shuffle"`)}
	for account := 99; account >= 40; account-- { // each has a better turn than the last, and evicts it
		s.rows = append(s.rows, fmt.Sprintf("0,exit,0,%d,0,0", account), fmt.Sprintf("0,claim,0,%d,0,0", len(s.rows)))
	}
	for account := range 40 {
		s.rows = append(s.rows, fmt.Sprintf("0,force-pay,0,%d,0,1", 39-account))
	}
	dir := s.write(t)
	genesis := genesisFor(t, dir)
	genesis.Params.Space = protocol.Space{Exits: 2, Claims: 1, Forced: 2, Backlog: 8}
	genesis.Params.Fees.Flat = 4
	options := bench.Options{Workload: dir, Out: t.TempDir(), Cluster: devnettest.Start(t, devnet.Config{Genesis: genesis}).File().Dir()}
	if _, err := bench.Run(t.Context(), options); !errors.Is(err, protocol.WrongGenesis) {
		t.Errorf("a cluster with another fee gave %v", err)
	}

	s.fee = 4
	options.Workload = s.write(t)
	mustRun(t, options)
	for _, line := range readLines(t, options.Out, "history.csv") {
		if !strings.Contains(line, ",accepted,applied,") {
			t.Errorf("a row ended as %s", line)
		}
	}
}

func TestCoordinatorHasEveryAnswerOfItsWorkers(t *testing.T) {
	t.Parallel()
	dir := script{faults: fault(500, "reorg", "base", `"depth": 10`), traffic: time.Second, rows: []string{
		"0,burn,1,5,0,30", "0,resend,0,0,0,0", "0,claim,0,0,0,0", "0,deposit,0,3,400,9", "0,forge,1,2,3,7",
	}}.write(t)
	running := startClusterFor(t, dir).File().Dir()
	out := t.TempDir()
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
	result, err := bench.Run(t.Context(), bench.Options{Workload: dir, Out: out, Cluster: running, Workers: 2, Listener: listener})
	if err := errors.Join(err, workers.Wait()); err != nil {
		t.Fatal(err)
	}
	if r := result.Report; !r.OK || r.Rows != len(result.History.Rows) || r.Claimed != 30 || r.Unjudged > 0 || r.Wait.P50 <= 0 || !r.Standby {
		t.Error(r.Summary())
	}
	lines := readLines(t, out, "history.csv")
	for row, want := range []string{",confirmed,applied,", ",confirmed,absent,", ",accepted,applied,", ",accepted,applied,", ",refused:bad_signature,absent,"} {
		if !strings.Contains(lines[row], want) {
			t.Errorf("row %d is %s, without %s", row, lines[row], want)
		}
	}
}
