package sim_test

import (
	"os"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/sim"
)

// It takes the flags of TestSeeds.
func TestSeedsAtFive(t *testing.T) {
	if *seed >= 0 {
		if report := sim.Run(sim.Config{Seed: uint64(*seed), Five: true, Story: os.Stdout}); report.Failure != nil {
			t.Fatal(report.Failure)
		}
		return
	}
	count := *seeds
	if count == 0 && testing.Short() {
		count = 20
	} else if count == 0 {
		count = 80
	}
	var mutex sync.Mutex
	times := map[string]int{}
	parallel.EveryCore()(count, func(i int) {
		report := sim.Run(sim.Config{Seed: *first + uint64(i), Five: true})
		if report.Failure != nil {
			t.Errorf("go test ./lab/sim -run SeedsAtFive -seed %d\n%v", *first+uint64(i), report.Failure)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for what, often := range report.Reached {
			times[what] += often
		}
	})
	for _, what := range []string{
		"base joined while a peer was dead", "sequencer joined while a peer was dead", "power cut of all", "confirmed",
		"old disk of a base", "empty disk of a base", "old disk of a sequencer", "empty disk of a sequencer",
	} {
		t.Logf("%9d times: %s", times[what], what)
		if times[what] == 0 {
			t.Errorf("no run reached %q", what)
		}
	}
}
