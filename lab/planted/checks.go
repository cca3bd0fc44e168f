package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/drill/chaos"
	"github.com/kestrel-transit/kestrel/protocol"
)

// check is a command of kestrel's, whose prepare writes any input and returns the
// arguments. Or else it is a test, which has the arguments of `go test`.
type check struct {
	name    string
	test    []string
	prepare func(dir string) ([]string, error)
	running bool // the workload's cluster is started beforehand, so bench knows nothing of its clocks
}

const quickBlocks = 25 * time.Millisecond

var (
	interleavings = check{name: "the search of interleavings", test: []string{"./lab/scenario", "-run", "TestEveryInterleaving"}}
	search        = check{name: "the exhaustive search", test: []string{"./lab/scenario", "-run", "TestTheWayOutStaysOpen"}}
	orders        = check{name: "the search of orders", test: []string{"./lab/scenario", "-run", "TestEveryOrderOfOrders"}}
	landings      = check{name: "the search of landings", test: []string{"./lab/scenario", "-run", "TestEveryLanding"}}
	liars         = check{name: "the search of a liar's landings", test: []string{"./lab/scenario", "-run", "TestEveryLanding/liar"}}
	version5      = check{name: "the search of version 5", test: []string{"./lab/scenario", "-run", "TestEveryInterleaving/upgrade|TestEveryInterleaving/late"}}
	simulation    = check{name: "the simulation", test: []string{"./lab/sim", "-run", "TestSeeds$", "-seeds", "100", "-failures", "3"}}

	hostile = check{name: "the hostile drill", prepare: func(string) ([]string, error) {
		return []string{"drill", "hostile", "--scale", "0.002", "--block-time", "200ms"}, nil
	}}
	calm  = check{name: "bench without faults", prepare: bench(quickBlocks, 8*time.Second)}
	apart = check{name: "bench on a running cluster", prepare: bench(200*time.Millisecond, 20*time.Second), running: true}
	// The operator ignores the queue until entries reach their last call. Later, reorgs drop claims.
	stormy = check{name: "bench with censorship and reorgs", prepare: bench(quickBlocks, 12*time.Second,
		workload.Fault{AtMs: 500, Do: workload.Censor, Target: workload.Sequencer, Queue: true},
		workload.Fault{AtMs: 8000, Do: workload.Relent, Target: workload.Sequencer},
		workload.Fault{AtMs: 10_000, Do: workload.Reorg, Target: workload.Base, Depth: protocol.MaxReorgDepth, Orphans: "drop"},
		workload.Fault{AtMs: 12_000, Do: workload.Reorg, Target: workload.Base, Depth: protocol.MaxReorgDepth, Orphans: "drop"},
	)}
)

// bench plays the chaos drill's rows, of every kind, under the given faults instead of its own.
func bench(blockTime, length time.Duration, faults ...workload.Fault) func(string) ([]string, error) {
	return func(dir string) ([]string, error) {
		plan := chaos.Plan{Seed: 1, Accounts: 4000, Gates: 8, Rate: 1000, BlockTime: blockTime}
		spec := plan.Spec()
		spec.Faults = faults
		spec.Cluster.NoFallbacks = true
		err := workload.Write(dir, spec, func(yield func(workload.Event) bool) {
			for event := range plan.Events() {
				if event.AtUs > length.Microseconds() || !yield(event) {
					return
				}
			}
		})
		if err != nil {
			return nil, fmt.Errorf("writing the workload: %w", err)
		}
		return []string{"bench", "--workload", dir, "--timeout", "10s"}, nil
	}
}

// startCluster runs a program's nodes in dir, on the chain that a workload needs.
func startCluster(ctx context.Context, program, workloadDir, dir string) (*devnet.Net, error) {
	w, err := workload.Load(workloadDir)
	if err != nil {
		return nil, fmt.Errorf("loading the workload: %w", err)
	}
	cluster, err := devnet.Create(devnet.Config{Binary: program, Dir: dir, Genesis: w.Genesis(parallel.EveryCore())})
	if err != nil {
		return nil, fmt.Errorf("creating a cluster: %w", err)
	}
	_, err = cluster.Start(ctx, "all")
	if err == nil {
		err = cluster.WaitReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}
