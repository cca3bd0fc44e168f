// Package baseline times the least that a confirmation can cost on the machine at
// hand: a write that reaches the disk, and a round trip from a gate to its gateway.
// A latency says little on a noisy machine unless these stand beside it.
package baseline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

const (
	probeFile = "baseline-probe"
	// writeSize is a page, which is about what a group of taps adds to a log.
	writeSize = 4 << 10
	maxWrites = 2048
)

// Syncs writes to a scratch file in dir, syncing after each write with the call
// that a replica's log uses, and returns how long each took. It makes two passes,
// each for at most limit. The first appends. The second writes over the first, as
// a log does in a segment that was prepared for it, and so changes no metadata.
func Syncs(ctx context.Context, dir string, limit time.Duration) (appends, overwrites []time.Duration, err error) {
	fs, err := disk.OpenDir(dir)
	if err != nil {
		return nil, nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	file, err := fs.Create(probeFile)
	if err != nil {
		return nil, nil, fmt.Errorf("creating a probe file in %s: %w", dir, err)
	}
	if appends, err = pass(ctx, file, maxWrites, limit); err == nil {
		overwrites, err = pass(ctx, file, len(appends), limit)
	}
	return appends, overwrites, errors.Join(err, file.Close(), fs.Remove(probeFile))
}

func pass(ctx context.Context, file disk.File, writes int, limit time.Duration) (times []time.Duration, err error) {
	page := make([]byte, writeSize)
	for end := time.Now().Add(limit); len(times) < writes && time.Now().Before(end) && ctx.Err() == nil; {
		start := time.Now()
		if _, err := file.WriteAt(page, int64(len(times))*writeSize); err != nil {
			return nil, fmt.Errorf("writing the probe file: %w", err)
		}
		if err := file.Sync(); err != nil {
			return nil, fmt.Errorf("syncing the probe file: %w", err)
		}
		times = append(times, time.Since(start))
	}
	return times, nil
}

// Pinger is the part of a client.Gate that Echoes needs.
type Pinger interface{ Ping(done func(error)) }

// PingsPerGate is half of what a gateway lets a stream send before it pauses it.
// So no ping is held up, and a gate has the other half for a failover.
const PingsPerGate = 16

// Lost is the time of a ping that failed, or had no answer when ctx ended.
const Lost time.Duration = -1

// Echoes pings the gates in turn, at the given times from now, as far as
// PingsPerGate allows. Like a tap's wait, each round trip counts from when it was
// due. nap sleeps for at most the time that it is given.
func Echoes(ctx context.Context, gates []Pinger, schedule []time.Duration, nap func(time.Duration)) []time.Duration {
	schedule = schedule[:min(len(schedule), PingsPerGate*len(gates))]
	answers := make(chan time.Duration, len(schedule))
	start := time.Now()
	sent := 0
	for ; sent < len(schedule) && ctx.Err() == nil; sent++ {
		due := start.Add(schedule[sent])
		for left := time.Until(due); left > 0; left = time.Until(due) {
			nap(left)
		}
		gates[sent%len(gates)].Ping(func(err error) {
			if err != nil {
				answers <- Lost
			} else {
				answers <- time.Since(due)
			}
		})
	}
	times := make([]time.Duration, sent)
	for i := range times {
		times[i] = next(ctx, answers)
	}
	return times
}

// next prefers an answer that is already there to the end of ctx.
func next(ctx context.Context, answers <-chan time.Duration) time.Duration {
	if len(answers) > 0 {
		return <-answers
	}
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return Lost
	}
}
