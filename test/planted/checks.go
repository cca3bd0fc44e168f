package main

import (
	"time"

	"github.com/kestrel-transit/kestrel/internal/bench/workload"
	"github.com/kestrel-transit/kestrel/internal/drill/chaos"
	"github.com/kestrel-transit/kestrel/protocol"
)

// check is a command of kestrel's. Its prepare writes any input, and returns the arguments.
type check struct {
	name    string
	prepare func(dir string) ([]string, error)
}

var (
	hostile = check{"the hostile drill", func(string) ([]string, error) {
		return []string{"drill", "hostile", "--scale", "0.002", "--block-time", "200ms"}, nil
	}}
	calm = check{"bench without faults", bench(8 * time.Second)}
	// The operator ignores the queue until entries reach their last call. Later, reorgs drop claims.
	stormy = check{"bench with censorship and reorgs", bench(12*time.Second,
		workload.Fault{AtMs: 500, Do: workload.Censor, Target: workload.Sequencer, Queue: true},
		workload.Fault{AtMs: 8000, Do: workload.Relent, Target: workload.Sequencer},
		workload.Fault{AtMs: 10_000, Do: workload.Reorg, Target: workload.Base, Depth: protocol.MaxReorgDepth, Orphans: "drop"},
		workload.Fault{AtMs: 12_000, Do: workload.Reorg, Target: workload.Base, Depth: protocol.MaxReorgDepth, Orphans: "drop"},
	)}
)

// bench plays the chaos drill's rows, of every kind, under the given faults instead of its own.
func bench(length time.Duration, faults ...workload.Fault) func(string) ([]string, error) {
	return func(dir string) ([]string, error) {
		plan := chaos.Plan{Seed: 1, Accounts: 4000, Gates: 8, Rate: 1000, BlockTime: 25 * time.Millisecond}
		spec := plan.Spec()
		spec.Faults, spec.Cluster.NoFallbacks = faults, true
		err := workload.Write(dir, spec, func(yield func(workload.Event) bool) {
			for event := range plan.Events() {
				if event.AtUs > length.Microseconds() || !yield(event) {
					return
				}
			}
		})
		return []string{"bench", "--workload", dir, "--patience", "10s"}, err
	}
}
