package raft

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// The median of the last recentWrites says how the disk is now, unless the oldest of them is older than recentWriteTime.
const (
	recentWrites    = 15
	recentWriteTime = 2 * time.Minute
)

// writeTimes is a histogram that also keeps its last few values, for a caller that looks only once.
type writeTimes struct {
	prometheus.Histogram

	mu      sync.Mutex
	seconds [recentWrites]float64
	at      [recentWrites]time.Time
	next    int
}

func (w *writeTimes) Observe(seconds float64) {
	w.Histogram.Observe(seconds)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seconds[w.next] = seconds
	w.at[w.next] = time.Now()
	w.next = (w.next + 1) % recentWrites
}

func (w *writeTimes) median() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.at[w.next]) > recentWriteTime {
		return 0
	}
	sorted := w.seconds
	slices.Sort(sorted[:])
	return sorted[recentWrites/2]
}
