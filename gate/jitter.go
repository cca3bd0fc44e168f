package gate

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-transit/kestrel/client"
)

// jitter keeps the gates of a network out of step. Each task has its own, so its waits do not depend on when the others run.
type jitter struct{ random *rand.Rand }

func newJitter() jitter { return jitter{rand.New(rand.NewPCG(uint64(client.NewAttempt()), 0))} }

// upTo returns a time from 0 to d.
func (j jitter) upTo(d time.Duration) time.Duration {
	return time.Duration(j.random.Int64N(int64(d) + 1))
}

// about returns a time that is d on average.
func (j jitter) about(d time.Duration) time.Duration { return d/2 + j.upTo(d) }
