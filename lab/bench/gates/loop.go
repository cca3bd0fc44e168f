package gates

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
)

// turnPerLoop spaces out each loop's turns, so that a whole fleet sleeps at most once in this time.
// A sleep costs as much as a tap does. What a tap or an answer waits for a turn counts towards the tap's wait.
const turnPerLoop = 100 * time.Microsecond

// Loop is the goroutine that reads for some of a fleet's gates. If it sends their taps too, each
// answer finds its gate in the core's cache, and one sleep serves for both.
type Loop struct {
	poller *poll.Poller
	jobs   chan func()
	turn   time.Duration
	woke   time.Time
}

func (l *Loop) run(life context.Context) {
	for life.Err() == nil {
		l.readWithin(time.Hour)
		select {
		case job := <-l.jobs:
			job()
		default:
			l.rest()
		}
	}
}

func (l *Loop) rest() {
	await.Nap(l.turn - time.Since(l.woke))
	l.woke = time.Now()
}

// Do runs a job on the loop's goroutine, and waits for it. Meanwhile answers are read only when
// the job calls Read or Idle. One goroutine at a time may call it, and not once the fleet is closing.
func (l *Loop) Do(job func()) {
	done := make(chan struct{})
	l.jobs <- func() {
		defer close(done)
		job()
	}
	l.poller.Wake()
	<-done
}

// Read takes in the answers that have come.
func (l *Loop) Read() { l.readWithin(0) }

// Idle is for a job that has nothing to do for a time. It reads, and returns by then
// or at the loop's next turn, whichever is later. An answer or [Fleet.Wake] may end it sooner.
func (l *Loop) Idle(limit time.Duration) {
	if limit > l.turn {
		l.readWithin(limit)
		return
	}
	l.Read()
	l.rest()
}

func (l *Loop) readWithin(limit time.Duration) {
	_ = l.poller.PollWithin(limit) // taps that are not answered end at their deadlines
}
