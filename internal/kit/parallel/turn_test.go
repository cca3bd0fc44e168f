package parallel

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bubble"
)

func TestATurnWaitsOnlyWhileThereIsTimeToSpare(t *testing.T) {
	const ms, blockTime, never = time.Millisecond, 2 * time.Second, time.Hour
	for _, c := range []struct {
		turn               Turn
		work, moreAt, wait time.Duration
	}{
		{Turn{}, 300 * ms, never, 0},
		{TurnOf(3, blockTime), 300 * ms, never, 300 * ms},
		{TurnOf(1, blockTime), 300 * ms, never, 600 * ms},
		{TurnOf(2, blockTime), 300 * ms, never, 900 * ms},
		{TurnOf(2, blockTime), ms, never, 3 * ms},
		{TurnOf(2, blockTime), 1100 * ms, never, 700 * ms},
		{TurnOf(2, blockTime), blockTime, never, 0},
		{TurnOf(2, blockTime), 300 * ms, 0, 0},
		{TurnOf(2, blockTime), 300 * ms, 45 * ms, 50 * ms},
	} {
		bubble.Test(t, func(t *testing.T) {
			for _, want := range []time.Duration{0, c.wait, c.wait} {
				start := time.Now()
				c.turn.Take(func() bool { return time.Since(start) >= c.moreAt }, func() { time.Sleep(c.work) })
				if waited := time.Since(start) - c.work; waited != want {
					t.Errorf("%+v waited %v, not %v", c, waited, want)
				}
			}
		})
	}
}
