package office

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bubble"
)

// A ride is entered by one task and published by another. These are 10 of the 40 s in which docs/office.md says that a shared key is barred.
func TestATaskWaitsAtMostFiveSecondsForItsTurn(t *testing.T) {
	w := newWorld(t)
	w.terms.BlockTimeMs = 2000
	w.check(w.office.signTerms(w.Context()))
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var turns []time.Time
		err := w.office.Repeat(ctx, "counting", func(context.Context) error {
			turns = append(turns, time.Now())
			if len(turns) == 2 {
				stop()
			}
			return nil
		})
		if waited := turns[1].Sub(turns[0]); err != nil || waited > 5*time.Second {
			t.Errorf("the second turn came after %v, and the task ended with %v", waited, err)
		}
	})
}
