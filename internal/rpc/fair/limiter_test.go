package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALimiterSharesItsRateHoweverManyCallsASourceQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 1000, 10
		limiter := NewLimiter(perSecond, 1)
		ctx, stop := context.WithCancel(t.Context())
		var served [2]atomic.Int64
		var callers sync.WaitGroup
		for source, calls := range []int{100, 2} {
			for range calls {
				callers.Go(func() {
					for limiter.Wait(ctx, host(source), 1) == nil {
						served[source].Add(1)
					}
				})
			}
		}
		time.Sleep(seconds * time.Second)
		stop()
		callers.Wait()
		const half = perSecond * seconds / 2
		for source := range served {
			if got := served[source].Load(); got < half*95/100 || got > half*105/100 {
				t.Errorf("source %d had %d tokens, want about %d", source, got, half)
			}
		}
	})
}

func TestHangingUpInATurnCancelsAWaitButNotACharge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(1, 1)
		limiter.Bucket.Allow()
		hangingUp := func() context.Context {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			return ctx
		}
		start := time.Now()
		if err := limiter.Wait(hangingUp(), host(1), 1); err == nil {
			t.Error("a caller that hung up was served")
		}
		// This would never have its turn if the failed wait had kept its own.
		err := limiter.Charge(hangingUp(), host(1), 1)
		if took := time.Since(start); err != nil || took < 990*time.Millisecond {
			t.Errorf("the charge ended after %v, before its token was there: %v", took, err)
		}
	})
}
