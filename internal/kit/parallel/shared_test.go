package parallel_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bubble"
)

func TestCallsOfASharedRunnerEndInTheOrderInWhichTheyCame(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		run := parallel.Shared(2)
		start := time.Now()
		var calls sync.WaitGroup
		for call := range 3 {
			calls.Go(func() {
				done := make([]int, 4)
				run(len(done), func(i int) {
					time.Sleep(time.Second)
					done[i]++
				})
				if took := time.Since(start); took != time.Duration(call+1)*2*time.Second || !slices.Equal(done, []int{1, 1, 1, 1}) {
					t.Errorf("call %d ended after %v, and its jobs ran %v times", call, took, done)
				}
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
	})
}
