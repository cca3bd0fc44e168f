package fair

import (
	"context"
	"fmt"

	"golang.org/x/time/rate"
)

// Limiter is a rate limiter that is fair by address: a token bucket, at which sources take
// turns. One source alone may use the whole rate, and each of n busy ones gets about an nth.
//
// Only the source whose turn it is waits at the bucket. A bare bucket serves in order of
// arrival, so whoever queued most requests there would get most of the rate.
type Limiter struct {
	turns *Scheduler
	// Bucket may be inspected and retuned. Taking tokens from it directly jumps the queue.
	Bucket *rate.Limiter
}

// NewLimiter returns a Limiter whose bucket holds burst tokens, and starts full.
func NewLimiter(perSecond float64, burst int) *Limiter {
	return &Limiter{
		turns:  NewScheduler(1),
		Bucket: rate.NewLimiter(rate.Limit(perSecond), burst),
	}
}

// Wait takes tokens in source's turn. It fails if ctx ends first, if its deadline would
// pass first, or if the bucket cannot hold so many.
func (l *Limiter) Wait(ctx context.Context, source Source, tokens int) error {
	end, err := l.Begin(ctx, source, tokens)
	if err != nil {
		return err
	}
	end()
	return nil
}

// Begin is like Wait, but keeps the turn until end is called, so that the caller can wait
// for something else in the same fair order.
func (l *Limiter) Begin(ctx context.Context, source Source, tokens int) (end func(), err error) {
	return l.begin(ctx, ctx, source, tokens)
}

// Charge is like Wait, but once the turn has come the tokens are taken even if ctx ends. It is
// for work that is done already, which a caller must not get for nothing by hanging up.
func (l *Limiter) Charge(ctx context.Context, source Source, tokens int) error {
	end, err := l.begin(ctx, context.Background(), source, tokens)
	if err != nil {
		return err
	}
	end()
	return nil
}

func (l *Limiter) begin(turnCtx, bucketCtx context.Context, source Source, tokens int) (end func(), err error) {
	end, err = l.turns.Begin(turnCtx, source)
	if err != nil {
		return nil, err
	}
	if err := l.Bucket.WaitN(bucketCtx, tokens); err != nil {
		end()
		return nil, fmt.Errorf("waiting for %d tokens: %w", tokens, err)
	}
	return end, nil
}
