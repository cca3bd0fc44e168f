package gates

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
)

// turnPerLoop spaces out each loop's turns, so that a whole fleet sleeps at most once in this time.
// A sleep costs as much as a tap does. What a tap or an answer waits for a turn counts towards the tap's wait.
const turnPerLoop = 100 * time.Microsecond

// Loop is the goroutine that reads and keeps time for some of a fleet's gates. If it sends their taps too, each
// answer finds its gate in the core's cache, and one sleep serves for both.
type Loop struct {
	poller *poll.Poller
	jobs   chan func()
	turn   time.Duration
	woke   time.Time
	now    func() flow.Time

	mu      sync.Mutex
	gates   []*Gate
	timers  []flow.Time // when each of them is to tick
	soonest flow.Time   // no timer is earlier
	waiting bool        // it may be asleep until soonest
}

// add returns the gate's place in the loop.
func (l *Loop) add(g *Gate) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gates = append(l.gates, g)
	l.timers = append(l.timers, flow.Never)
	return len(l.gates) - 1
}

// timerAt returns where a gate's timer lies, for its footprint.
func (l *Loop) timerAt(place int) *flow.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &l.timers[place]
}

func (l *Loop) setTimer(place int, at flow.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timers[place] = at
	if at < l.soonest && l.waiting {
		l.poller.Wake()
	}
	l.soonest = min(l.soonest, at)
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

// Do runs a job on the loop's goroutine, and waits for it. Meanwhile answers are read, and timers kept, only when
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

// readWithin reads, and only then ticks the gates that were due before. So an answer that has
// waited for the load generator is not taken for late, and draws no copy that a real gate would not send.
func (l *Loop) readWithin(limit time.Duration) {
	began := l.now()
	l.mu.Lock()
	limit = max(min(limit, l.soonest-began), 0)
	l.waiting = limit > 0
	l.mu.Unlock()
	_ = l.poller.PollWithin(limit) // taps that are not answered end at their deadlines
	for _, g := range l.dueBy(began) {
		g.step(nil, g.machine.Tick)
	}
}

// dueBy returns the gates whose time has come. Each sets its timer again as it ticks.
func (l *Loop) dueBy(now flow.Time) (due []*Gate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = false
	if now < l.soonest {
		return nil
	}
	l.soonest = flow.Never
	for place, at := range l.timers {
		if at <= now {
			due = append(due, l.gates[place])
		} else {
			l.soonest = min(l.soonest, at)
		}
	}
	return due
}
