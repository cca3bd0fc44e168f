package raft_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
)

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, unit)
	}
}

// BenchmarkCommit proposes on a schedule, and times each command from when it
// was due until the leader applied it. All three members share one disk.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		name     string
		size     int
		interval time.Duration
		timeout  time.Duration
	}{
		{"5KB every 2ms", 5 << 10, 2 * time.Millisecond, 150 * time.Millisecond},
		{"600B every 200us", 600, 200 * time.Microsecond, 150 * time.Millisecond},
		{"8MB every 250ms", 8 << 20, 250 * time.Millisecond, 500 * time.Millisecond},
	} {
		b.Run(load.name, func(b *testing.B) {
			g := newGroup(b, 3, func(config *raft.Config) { config.ElectionTimeout = load.timeout })
			g.agree()
			leader := g.running[g.leader()]
			command := make([]byte, load.size)
			waits := make([]time.Duration, b.N)
			var outcomes sync.WaitGroup
			b.ResetTimer()
			start := time.Now()
			for i := range waits {
				due := start.Add(time.Duration(i) * load.interval)
				time.Sleep(time.Until(due))
				outcomes.Add(1)
				leader.Propose(command, func(_ any, err error) {
					defer outcomes.Done()
					waits[i] = time.Since(due)
					if err != nil {
						b.Error(err)
					}
				})
			}
			outcomes.Wait()
			reportWaits(b, waits)
		})
	}
}

// BenchmarkFailover times from stopping the leader until another has committed a command.
func BenchmarkFailover(b *testing.B) {
	g := newGroup(b, 3, nil)
	var waits []time.Duration
	for b.Loop() {
		for _, id := range g.except(0) {
			g.catchUp(id)
		}
		leader := g.leader()
		start := time.Now()
		g.stop(leader)
		g.commit("x")
		waits = append(waits, time.Since(start))
		g.start(leader)
	}
	reportWaits(b, waits)
}
