package drill

import (
	"iter"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fares yields the rush hour's payments from one time to another.
func (c Config) fares(from, to time.Duration) iter.Seq[workload.Event] {
	return c.faresAt(c.scaled(fullRate), from, to)
}

// faresAt is fares, at so many a second.
func (c Config) faresAt(rate int, from, to time.Duration) iter.Seq[workload.Event] {
	traffic := workload.Traffic{
		Accounts: uint64(c.scaled(fullAccounts)),
		Gates:    uint32(c.scaled(fullGates)),
		Rate:     float64(rate),
		Duration: to - from,
		Seed:     c.Seed + uint64(from),
	}
	return func(yield func(workload.Event) bool) {
		for event := range traffic.Payments() {
			event.AtUs += from.Microseconds()
			if !yield(event) {
				return
			}
		}
	}
}

// tapsAndExits has some riders each pay a guaranteed fare at one time, and exit at another.
func (c Config) tapsAndExits(leavers []uint64, tapAt, exitAt time.Duration) iter.Seq[workload.Event] {
	return merged(
		evenly(len(leavers), tapAt, tapAt, func(i int) workload.Event {
			return workload.Event{Kind: workload.Admit, Gate: uint32(i % c.scaled(fullGates)), From: leavers[i], To: 0, Amount: 275}
		}),
		evenly(len(leavers), exitAt, exitAt, func(i int) workload.Event { return workload.Event{Kind: workload.Exit, From: leavers[i]} }),
	)
}

// evenly yields count events, spread from one time to just before another.
func evenly(count int, from, to time.Duration, event func(i int) workload.Event) iter.Seq[workload.Event] {
	return func(yield func(workload.Event) bool) {
		for i := range count {
			e := event(i)
			e.AtUs = from.Microseconds() + (to-from).Microseconds()*int64(i)/int64(count)
			if !yield(e) {
				return
			}
		}
	}
}

// merged yields the events of several sorted sequences, sorted. Of those that are
// due together, an earlier sequence's go first.
func merged(sequences ...iter.Seq[workload.Event]) iter.Seq[workload.Event] {
	if len(sequences) == 1 {
		return sequences[0]
	}
	return func(yield func(workload.Event) bool) {
		next, stop := iter.Pull(merged(sequences[1:]...))
		defer stop()
		other, more := next()
		for event := range sequences[0] {
			for ; more && other.AtUs < event.AtUs; other, more = next() {
				if !yield(other) {
					return
				}
			}
			if !yield(event) {
				return
			}
		}
		for more && yield(other) {
			other, more = next()
		}
	}
}

// riders draws different accounts from the upper half, which holds no vendor and no hot sender.
func (c Config) riders(count int) []uint64 {
	accounts := c.scaled(fullAccounts)
	drawn := make([]uint64, count)
	for i, n := range rand.New(rand.NewPCG(c.Seed, 1)).Perm(accounts / 2)[:count] {
		drawn[i] = uint64(accounts - 1 - n)
	}
	return drawn
}

// firstRowAt returns how many rows are due before a time.
func firstRowAt(rows []workload.Row, at time.Duration) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].At() >= at })
}

// signerOf returns the key of a row's sender. A request's ID covers its signature.
func signerOf(h *audit.History, row int) protocol.Signer {
	return devkeys.Numbered(h.Account(h.Rows[row].From))
}
