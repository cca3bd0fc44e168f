// Package chaos draws workloads at random: every kind of row, under every kind
// of fault, with the faults of different roles overlapping.
//
// A workload runs by the clock and cannot know when a node has caught up. So the
// fault budget is kept by construction and not by timing: of each replicated
// group, only one node ever loses its disk. The exception is the one that P7
// states, all the sequencer's disks at once, which a quarter of the seeds have.
// Every fault is healed before the end. Whatever the checker then finds is a bug.
package chaos

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// balance is a few fares, so that the order of payments decides which succeed.
	balance     protocol.Amount = 2000
	baseBalance protocol.Amount = 5000
	largestFare                 = 400
	// The fees are large enough to decide whether some deposits can be afforded.
	fee, openingFee protocol.Amount = 25, 500
	// One row in crowding is between the first crowd accounts, whose requests
	// then compete for the same money at gates and in the queue.
	crowd, crowding = 40, 8
	// newcomers is how many accounts beyond the genesis the rows name.
	newcomers = 50
	// exitsPerAccount keeps a run short: each exit waits until the last is settled, for 128 blocks or more.
	exitsPerAccount = 2
	// remembered is how many recent rows a resend, readmit or claim chooses from.
	remembered = 4096
)

// Plan describes a workload. The same Plan always gives the same one.
type Plan struct {
	Seed      uint64
	Accounts  uint64
	Gates     uint32
	Rate      float64 // rows a second
	BlockTime time.Duration
}

// stretch lengthens a time for a large chain, whose nodes take longer to come back.
func (p Plan) stretch(d time.Duration) time.Duration {
	return d * time.Duration(1+p.Accounts/1_000_000)
}

// Duration returns for how long the faults of the first act begin.
func (p Plan) Duration() time.Duration { return p.stretch(30 * time.Second) }

// Spec returns the chain and the faults.
func (p Plan) Spec() workload.Spec {
	return workload.Spec{
		Name:        fmt.Sprint("chaos-", p.Seed),
		Accounts:    p.Accounts,
		Balance:     balance,
		BaseBalance: baseBalance,
		Gates:       p.Gates,
		BlockMs:     uint32(p.BlockTime.Milliseconds()),
		Deadline:    protocol.MinDeadline,
		Fee:         fee,
		OpeningFee:  openingFee,
		Cluster:     workload.Cluster{NoFallbacks: p.Seed%3 == 0},
		Faults:      p.Schedule().Faults,
	}
}

// mix gives each kind's share of a thousand rows. The rest are payments that collect.
var mix = [...]int{
	workload.Admit: 600, workload.Readmit: 40,
	workload.Burn: 10, workload.Resend: 40, workload.Forge: 10, workload.Deposit: 20,
	workload.ForcePay: 15, workload.ForceBurn: 5, workload.Claim: 20, workload.Exit: 5,
}

// Events yields the rows.
func (p Plan) Events() iter.Seq[workload.Event] {
	return func(yield func(workload.Event) bool) {
		r := rows{Plan: p, Rand: rand.New(rand.NewPCG(p.Seed, 1)), exits: map[uint64]int{}}
		end := p.Schedule().End.Seconds()
		at := 0.0
		for row := uint64(0); at < end; row++ {
			event := r.draw(row)
			event.AtUs = int64(at * 1e6)
			if !yield(event) {
				return
			}
			at += r.ExpFloat64() / p.Rate
		}
	}
}

type rows struct {
	Plan
	*rand.Rand
	tapped, burned []uint64       // the rows that may be resent, and claimed
	admitted       []uint64       // and those that may be readmitted
	exits          map[uint64]int // how many each account has drawn
}

func (r *rows) draw(row uint64) workload.Event {
	e := workload.Event{Kind: r.kind()}
	if e.Kind.AtGate() {
		e.Gate = r.Uint32N(r.Gates)
	}
	if earlier := r.earlier(e.Kind); len(earlier) > 0 {
		e.From = earlier[r.IntN(len(earlier))]
		return e
	} else if e.Kind.Refers() {
		e.Kind = workload.Pay
	}
	among := r.Accounts
	if r.IntN(crowding) == 0 {
		among = min(among, crowd)
	}
	e.From = r.account(among)
	e.Amount = r.amount(e.Kind)
	if e.Kind == workload.Exit {
		r.limitExits(&e)
	}
	if e.Kind.Burns() {
		r.burned = remember(r.burned, row)
	} else {
		e.To = r.account(among)
	}
	if e.Kind.Resendable() {
		r.tapped = remember(r.tapped, row)
	}
	if e.Kind == workload.Admit {
		r.admitted = remember(r.admitted, row)
	}
	return e
}

// limitExits turns an account's exits beyond the first few into forced burns.
func (r *rows) limitExits(e *workload.Event) {
	e.Amount = protocol.Everything
	r.exits[e.From]++
	if r.exits[e.From] > exitsPerAccount {
		e.Kind = workload.ForceBurn
	}
}

func (r *rows) kind() workload.Kind {
	left := r.IntN(1000)
	for kind, share := range mix {
		left -= share
		if left < 0 {
			return workload.Kind(kind)
		}
	}
	return workload.Pay
}

// earlier returns the rows that one of a kind may refer to.
func (r *rows) earlier(kind workload.Kind) []uint64 {
	switch kind {
	case workload.Resend:
		return r.tapped
	case workload.Readmit:
		if r.IntN(2) == 0 { // the newest, so that it races with its original
			return r.admitted[max(0, len(r.admitted)-1):]
		}
		return r.admitted
	case workload.Claim:
		return r.burned
	}
	return nil
}

func remember(rows []uint64, row uint64) []uint64 {
	return append(rows[max(0, len(rows)+1-remembered):], row)
}

func (r *rows) account(among uint64) uint64 {
	if r.IntN(50) == 0 {
		return r.Accounts + r.Uint64N(newcomers)
	}
	return r.Uint64N(among)
}

func (r *rows) amount(kind workload.Kind) protocol.Amount {
	switch n := r.IntN(200); {
	case n == 0:
		return protocol.MaxAmount
	case n == 1, n < 50 && kind.Burns():
		return 0
	}
	return 1 + protocol.Amount(r.Uint64N(largestFare))
}
