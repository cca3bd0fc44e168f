package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The shape of generated traffic.
const (
	accountsPerVendor = 400  // 10,000 vendors among 4 million accounts
	vendorSkew        = 1.1  // the Zipf exponent: the busiest of those takes about 15% of all fares
	hotSenders        = 16   // fleet and employer accounts, which pay for many riders at once
	hotShare          = 0.02 // of all payments
	lowestFare        = 100
	highestFare       = 500

	// Riches is each generated account's balance. No sender can run out of it.
	Riches protocol.Amount = 10_000_000_000
)

// Traffic describes a stream of fares.
type Traffic struct {
	Accounts uint64
	Gates    uint32
	Rate     float64 // payments a second, on average
	Duration time.Duration
	Seed     uint64
}

// Generate writes a workload of nothing but this traffic into dir.
func (t Traffic) Generate(dir string, blockTime time.Duration) error {
	switch {
	case t.Accounts < 2 || t.Gates < 1:
		return protocol.Malformed.With("traffic needs at least 2 accounts and 1 gate")
	case !(t.Rate > 0) || t.Duration <= 0 || t.Duration > maxSpan || t.Rate*t.Duration.Seconds() > maxRows:
		return protocol.Malformed.With("the rate and the duration must be positive, and give at most %d payments", maxRows)
	case blockTime < time.Millisecond || blockTime > time.Hour || blockTime%time.Millisecond != 0:
		return protocol.Malformed.With("the block time is a whole number of milliseconds, up to an hour")
	}
	return Write(dir, Spec{
		Name:     fmt.Sprintf("%g fares a second for %v, seed %d", t.Rate, t.Duration, t.Seed),
		Accounts: t.Accounts, Balance: Riches, Gates: t.Gates,
		BlockMs: uint32(blockTime.Milliseconds()), Deadline: protocol.DefaultDeadline,
	}, t.Payments())
}

// Payments yields the fares, the same ones for the same Traffic. They arrive as
// a Poisson process, at any gate alike. The lowest accounts are the vendors,
// the next few are the hot senders, and all but the vendors ride.
func (t Traffic) Payments() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		random := rand.New(rand.NewPCG(t.Seed, 0))
		vendors := max(t.Accounts/accountsPerVendor, 1)
		vendor := rand.NewZipf(random, vendorSkew, 1, vendors-1)
		gap := func() float64 { return random.ExpFloat64() / t.Rate }
		for at := gap(); at < t.Duration.Seconds(); at += gap() {
			senders := t.Accounts - vendors
			if random.Float64() < hotShare {
				senders = min(senders, hotSenders)
			}
			if !yield(Event{
				AtUs: int64(at * 1e6), Kind: Pay, Gate: random.Uint32N(t.Gates),
				From: vendors + random.Uint64N(senders), To: vendor.Uint64(),
				Amount: protocol.Amount(lowestFare + random.Uint64N(highestFare-lowestFare+1)),
			}) {
				return
			}
		}
	}
}
