// Package parallel lends cores to pure code. The rules take a Runner instead of
// starting goroutines, so their results cannot depend on how many there are (P6).
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Runner calls job once for each i below n, in any order and perhaps at the
// same time, and returns when all are done.
type Runner func(n int, job func(i int))

// Serial is the Runner that uses only the calling goroutine.
func Serial(n int, job func(i int)) {
	for i := range n {
		job(i)
	}
}

// Workers returns a Runner that uses up to count goroutines for each call.
func Workers(count int) Runner {
	return func(n int, job func(i int)) {
		if min(n, count) <= 1 {
			Serial(n, job)
			return
		}
		var next atomic.Int64
		var workers sync.WaitGroup
		for range min(n, count) {
			workers.Go(func() {
				for takeJob(&next, n, job) {
				}
			})
		}
		workers.Wait()
	}
}

// EveryCore returns a Runner for work that has the machine to itself.
func EveryCore() Runner { return Workers(runtime.GOMAXPROCS(0)) }

// Paced returns a Runner for work that comes in bursts and is not urgent. It uses
// one of run's goroutines, and two more for each block by which the work is behind.
// All cores at once would finish no sooner than is needed, and would stall
// whatever else the machine is doing. It calls behind from any goroutine.
func (run Runner) Paced(behind func() int) Runner {
	return func(n int, job func(i int)) {
		for next := new(atomic.Int64); int(next.Load()) < n; {
			was := behind()
			run(min(n, 1+2*was), func(int) {
				// If it falls further behind, it starts again with more.
				for takeJob(next, n, job) && behind() <= was {
				}
			})
		}
	}
}

// Spread returns a Runner for work that comes with every block and is most of what a
// node does. One goroutine works without a break. The others of run take only the jobs
// that would be late, if all were to start at even steps through a block's time. So a
// node draws the same few cores all along, where bursts from every node at one instant
// would leave none for taps. Each block that waits behind this one halves the time.
// It calls waiting from any goroutine.
func (run Runner) Spread(blockTime time.Duration, waiting func() int) Runner {
	// The rest is for the last jobs to end in, before the next block comes.
	span := blockTime - blockTime/20
	return func(n int, job func(i int)) {
		var next atomic.Int64
		start := time.Now()
		allTaken := make(chan struct{})
		run(n, func(worker int) {
			if worker == 0 {
				for takeJob(&next, n, job) {
				}
				close(allTaken)
			}
			for i := next.Load(); int(i) < n; i = next.Load() {
				step := (span >> max(waiting(), 0)) / time.Duration(n)
				select {
				case <-allTaken:
				case <-time.After(time.Until(start.Add(step * time.Duration(i+1)))):
					if next.CompareAndSwap(i, i+1) {
						job(int(i))
					}
				}
			}
		})
	}
}

// takeJob does the next job, and reports whether there was one.
func takeJob(next *atomic.Int64, n int, job func(i int)) bool {
	i := int(next.Add(1)) - 1
	if i < n {
		job(i)
	}
	return i < n
}

// Chunks covers 0..n with calls of work(from, to), at most size long.
func (run Runner) Chunks(n, size int, work func(from, to int)) {
	run((n+size-1)/size, func(i int) { work(i*size, min(n, (i+1)*size)) })
}
