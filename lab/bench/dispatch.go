package bench

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// timerSlack is how late Go's timers can be when the process is idle: the
	// runtime then sleeps in whole milliseconds.
	timerSlack = 2 * time.Millisecond
	// longestOutage is the most that a tap is held for a fault to be healed.
	longestOutage = 10 * time.Minute

	// Runs with fewer rows or shorter blocks than these are not about speed.
	timedLeastRows      = 1000
	timedLeastBlockTime = time.Second
	// leastGeneratorCores leaves room for the audit beside 120,000 taps a second.
	leastGeneratorCores = 8
	// coresPerShard is added for each further shard. On a busy machine a thread often waits for a core.
	coresPerShard = 2
	// generatorHeadroom is a heap size beyond which a load generator lets no more garbage pile up than usual.
	generatorHeadroom = 24 << 30
)

func (r *run) aboutSpeed() bool {
	return len(r.workload.Rows) >= timedLeastRows && r.workload.BlockTime() >= timedLeastBlockTime
}

// keepOutOfTheWay makes the load generator more like gates that have machines of their own. It
// wakes promptly, and does not spin and collect its garbage on all of the cluster's cores.
func (r *run) keepOutOfTheWay() (undo func()) {
	if !r.aboutSpeed() {
		return func() {}
	}
	await.LowLatencyScheduling.Apply()
	cores := runtime.GOMAXPROCS(0)
	if cores <= leastGeneratorCores {
		return func() {}
	}
	runtime.GOMAXPROCS(min(max(cores/4, leastGeneratorCores)+coresPerShard*(len(r.signatures)-1), cores))
	// On fewer cores a collection holds up the load generator's own taps for longer, so it has fewer.
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	percent := debug.SetGCPercent(100)
	debug.SetGCPercent(percent * int(min(max(generatorHeadroom/memory.NextGC, 1), 4)))
	return func() {
		runtime.GOMAXPROCS(cores)
		debug.SetGCPercent(percent)
	}
}

// dispatch sends each row of the share at its time.
func (r *run) dispatch(ctx context.Context) {
	defer r.keepOutOfTheWay()()
	r.dispatching.Store(true)
	defer r.dispatching.Store(false)
	var shards sync.WaitGroup
	for _, signed := range r.signatures {
		shards.Go(func() { r.dispatchShard(ctx, signed) })
	}
	shards.Wait()
	r.awaitTime(ctx, r.workload.Span()) // other load generators may have later rows
}

func (r *run) dispatchShard(ctx context.Context, signed *signatures) {
	w := r.workload
	deadlines := tapDeadlines{faults: w.Faults, timeout: cmp.Or(r.TapTimeout, r.Timeout)}
	for i := range w.Rows {
		row := &w.Rows[i]
		if !signed.shard.has(i) {
			continue
		}
		var encoded []byte
		if row.Kind.Presigned() {
			encoded = signed.encode(i)
		}
		late, ok := r.awaitTime(ctx, row.At())
		if !ok {
			return
		}
		r.History.Answers[i] = audit.Answer{Reply: audit.Unknown, LateUs: uint32(min(late.Microseconds(), math.MaxUint32))}
		r.sent.Add(1)
		switch {
		case row.Kind.AtGate():
			r.tap(i, encoded, r.wallTime(deadlines.of(row.At())))
		case row.Kind == workload.Claim:
			r.claimer.add(i)
		case row.Kind == workload.Exit:
			r.poster.addExit(i)
		default:
			r.poster.add(i, encoded)
		}
	}
}

// tap sends a row through its gate. Each row is an attempt of its own.
func (r *run) tap(i int, encoded []byte, deadline time.Time) {
	row := &r.workload.Rows[i]
	gate := r.gates[row.Gate]
	done := func(position protocol.Position, err error) {
		r.answer(i, position, err)
		r.tapping.Add(-1)
	}
	r.tapping.Add(1)
	if row.Kind.Admits() {
		gate.SendAdmit(encoded, client.NewAttempt(), deadline, done)
	} else {
		gate.Send(encoded, deadline, done)
	}
}

// awaitTime returns as soon after a time on the clock as it can, and says how long after.
func (r *run) awaitTime(ctx context.Context, at time.Duration) (late time.Duration, ok bool) {
	for ctx.Err() == nil {
		setting := r.clock.current.Load()
		switch left := at - setting.read(time.Since(r.Start)); {
		case at >= setting.limit():
			setting.sleep(ctx, time.Hour)
		case left <= 0:
			return -left, true
		case left > timerSlack:
			setting.sleep(ctx, left-timerSlack)
		default:
			await.Nap(left)
		}
	}
	return 0, false
}

// tapDeadlines says when to give up on a tap. It must outlast an outage that the
// workload is going to end, and yet let the run finish if the operator never returns.
type tapDeadlines struct {
	faults  []workload.Fault // those not yet looked at
	healed  time.Duration    // the last time that one of the others heals something
	timeout time.Duration
}

// of must be called with times that never fall.
func (d *tapDeadlines) of(at time.Duration) time.Duration {
	for ; len(d.faults) > 0 && d.faults[0].At() <= at+longestOutage; d.faults = d.faults[1:] {
		if d.faults[0].Do.EndsFault() {
			d.healed = d.faults[0].At()
		}
	}
	return max(at, d.healed) + d.timeout
}
