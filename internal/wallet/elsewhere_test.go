package wallet

import (
	"context"
	"testing"
	"time"
)

func TestASilentFollowerLeavesMostOfACommandsTime(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, optionalTimeout, time.Hour} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if wait := followerWait(ctx); wait > min(optionalTimeout, timeout/4) {
			t.Errorf("of %v, it waits %v", timeout, wait)
		}
		cancel()
	}
}
