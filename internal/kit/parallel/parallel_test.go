package parallel

import (
	"slices"
	"sync/atomic"
	"testing"
)

func TestChunksCoverEverythingOnceWithinTheLimits(t *testing.T) {
	for _, workers := range []int{0, 1, 2, 7} {
		for _, n := range []int{0, 1, 9, 10, 11, 1000} {
			visits := make([]int, n)
			var running atomic.Int64
			Workers(workers).Chunks(n, 10, func(from, to int) {
				if busy := running.Add(1); int(busy) > max(workers, 1) || to-from > 10 {
					t.Errorf("%d of %d workers are busy, one with %d items", busy, workers, to-from)
				}
				for i := from; i < to; i++ {
					visits[i]++
				}
				running.Add(-1)
			})
			if !slices.Equal(visits, slices.Repeat([]int{1}, n)) {
				t.Errorf("%d workers visit %d items %v times", workers, n, visits)
			}
		}
	}
}

func TestPacedWorkTakesMoreCoresAsItFallsBehind(t *testing.T) {
	var widths, done []int
	var counting Runner = func(n int, job func(int)) {
		widths = append(widths, n)
		Serial(n, job)
	}
	counting.Paced(func() int { return len(done) / 10 })(25, func(i int) { done = append(done, i) })
	if !slices.Equal(widths, []int{1, 3, 5}) || len(done) != 25 || len(slices.Compact(done)) != 25 {
		t.Errorf("it asked for %v cores, and did jobs %v", widths, done)
	}
}
