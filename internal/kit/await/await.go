// Package await has the ways in which goroutines wait for time and for each other.
package await

import (
	"context"
	"time"
)

// Sleep waits for d, and returns false if ctx has ended, which also cuts it short.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Wake tells a worker that there is something to do, and never blocks. The channel
// has room for one: wakes that come before the worker looks count as a single one.
func Wake(worker chan<- struct{}) {
	select {
	case worker <- struct{}{}:
	default:
	}
}
