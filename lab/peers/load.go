package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// timeout is how long after a step's end a late payment is still sent.
	timeout = time.Second
	// overloaded is the median wait, in ms, after which no higher rate is tried.
	overloaded = 50
)

// A peer is a system that takes payments. Each connection is used by one goroutine.
type peer interface {
	// send submits payments, and now or later calls confirm for each that took effect.
	send(ctx context.Context, connection int, batch []*payment, confirm func(*payment)) error
	// drain returns once there is nothing left to confirm.
	drain(ctx context.Context) error
	// balances gives the cents in these accounts.
	balances(ctx context.Context, accounts []int32) ([]int64, error)
}

// A load is a staircase of rates. Each step takes the workload's next payments,
// and stretches or squeezes their times, which keeps Poisson arrivals Poisson.
type load struct {
	rates       []int
	step        time.Duration
	connections int
	batch       int
	process     string // the name of the processes whose CPU time is the peer's
}

func (l load) paymentsAt(rate int) int { return int(float64(rate) * l.step.Seconds()) }

func (l load) payments() (total int) {
	for _, rate := range l.rates {
		total += l.paymentsAt(rate)
	}
	return total
}

// measure prints a line for each step, and then checks the balances.
func (l load) measure(ctx context.Context, peer peer, w *workload, out io.Writer) error {
	if len(w.payments) < l.payments() {
		return fmt.Errorf("these rates take %d payments, and the workload has %d", l.payments(), len(w.payments))
	}
	fmt.Fprintln(out, "rate\tp50_ms\tp99_ms\tp999_ms\tcpu_us\tconfirmed/s")
	played := 0
	for _, rate := range l.rates {
		payments := w.payments[played:][:l.paymentsAt(rate)]
		played += len(payments)
		before := cpuTime(l.process)
		if err := l.play(ctx, peer, payments); err != nil {
			return err
		}
		cpu := cpuTime(l.process) - before
		waits, confirmed, last := tally(payments)
		fmt.Fprintf(out, "%d\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\n", rate,
			percentile(waits, 0.5), percentile(waits, 0.99), percentile(waits, 0.999),
			float64(cpu.Microseconds())/float64(confirmed), float64(confirmed)/max(last, l.step).Seconds())
		// After a payment that was not sent, its sender's next nonce would be wrong.
		if percentile(waits, 0.5) > overloaded || confirmed < len(payments) {
			break
		}
	}

	expected := w.expected(w.payments[:played])
	accounts := slices.Sorted(maps.Keys(expected))
	balances, err := peer.balances(ctx, accounts)
	if err != nil {
		return err
	}
	for i, account := range accounts {
		if balances[i] != expected[account] {
			return fmt.Errorf("account %d has %d cents, and by the confirmations should have %d", account, balances[i], expected[account])
		}
	}
	fmt.Fprintf(out, "%d balances are right\n", len(accounts))
	return nil
}

// play sends one step's payments, each when it is due or as soon after as a connection is free.
func (l load) play(ctx context.Context, peer peer, payments []payment) error {
	// Lone payments share a queue, and go to whichever connection is free. Batches
	// keep each sender to one connection, or two of them could deadlock over senders.
	queues := make([]chan *payment, 1)
	if l.batch > 1 {
		queues = make([]chan *payment, l.connections)
	}
	for i := range queues {
		queues[i] = make(chan *payment, len(payments)) // never full: the schedule waits for nobody
	}
	start := time.Now()
	confirm := func(p *payment) { p.confirmed = time.Since(start) }
	failures := make([]error, l.connections)
	var senders sync.WaitGroup
	for connection := range l.connections {
		senders.Go(func() {
			queue := queues[connection%len(queues)]
			var batch []*payment
			for first := range queue {
				for batch = append(batch[:0], first); len(batch) < l.batch && len(queue) > 0; {
					batch = append(batch, <-queue)
				}
				if failures[connection] != nil || time.Since(start) > l.step+timeout {
					return
				}
				failures[connection] = peer.send(ctx, connection, batch, confirm)
			}
		})
	}

	origin := payments[0].at
	stretch := float64(l.step) / float64(max(payments[len(payments)-1].at-origin, 1))
	for i := range payments {
		p := &payments[i]
		p.due = time.Duration(float64(p.at-origin) * stretch)
		sleepUntil(start.Add(p.due))
		queues[int(p.from)%len(queues)] <- p
	}
	for _, queue := range queues {
		close(queue)
	}
	senders.Wait()
	return errors.Join(append(failures, peer.drain(ctx))...)
}

// sleepUntil asks the kernel, because Go's timers can oversleep by a millisecond,
// which would be charged to the peer.
func sleepUntil(due time.Time) {
	for left := time.Until(due); left > 0; left = time.Until(due) {
		nap := syscall.NsecToTimespec(left.Nanoseconds())
		syscall.Nanosleep(&nap, nil)
	}
}

// tally gives the waits in ms and in order, how many are finite, and when the last of those ended.
func tally(payments []payment) (waits []float64, confirmed int, last time.Duration) {
	for _, p := range payments {
		wait := math.Inf(1)
		if p.confirmed != 0 {
			wait = (p.confirmed - p.due).Seconds() * 1000
			confirmed++
			last = max(last, p.confirmed)
		}
		waits = append(waits, wait)
	}
	slices.Sort(waits)
	return waits, confirmed, last
}

// percentile goes by nearest rank.
func percentile(sorted []float64, fraction float64) float64 {
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
}
