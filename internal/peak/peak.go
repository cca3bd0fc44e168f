// Package peak derives the sizes of blocks, queues and tables from one figure: the payments a
// second of a chain's busiest hour. A genesis has no field for it. It is the room for batches in
// a block, read another way, so every chain has one and all its nodes agree. See journal entry 202.
package peak

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Rate is a peak, in payments a second.
type Rate int

const (
	// Default is the peak of [protocol.DefaultSpace]. A block has room for 3.6 times
	// the peak: twice for a burst, and the rest to catch up after an outage.
	Default Rate = 100_000
	// Least gives a block room for one batch of the largest size, and Most is the largest block that the rules allow.
	Least Rate = 12_500
	Most  Rate = 800_000

	// paymentBytes is what a fare with an order takes in a batch, on average.
	paymentBytes = 93
)

// Of returns a chain's peak.
func Of(params *protocol.Params) Rate {
	rate := float64(Default) * float64(params.Space.BatchBytes) / float64(protocol.DefaultSpace.BatchBytes) / stretch(params.BlockTime)
	return max(Rate(rate+0.5), Least)
}

// stretch is how much longer than usual a block is. Shorter blocks are
// for hurrying a test along, and are no sign that more payments will come.
func stretch(blockTime time.Duration) float64 {
	return max(float64(blockTime)/float64(protocol.DefaultBlockTime), 1)
}

// Highest returns the highest peak that blocks of some interval can carry.
func Highest(blockTime time.Duration) Rate { return Rate(float64(Most) / stretch(blockTime)) }

// Size gives a new chain's blocks the room for this peak. A peak of 0 leaves them as they are.
func (r Rate) Size(params *protocol.Params) error {
	if r == 0 {
		return nil
	}
	if r < Least || r > Highest(params.BlockTime) {
		return protocol.Malformed.With("a peak is at least %d payments a second, and blocks of %v carry at most %d, so it cannot be %d",
			Least, params.BlockTime, Highest(params.BlockTime), r)
	}
	usual := protocol.DefaultSpace
	scale := float64(r) / float64(Default) * stretch(params.BlockTime)
	params.Space.BatchBytes = uint32(scale * float64(usual.BatchBytes))
	params.Space.Batches = uint32(max(scale, 1) * float64(usual.Batches))
	return nil
}

// Payments returns how many come in a span of the peak.
func (r Rate) Payments(span time.Duration) int64 { return int64(r) * span.Milliseconds() / 1000 }

// Bytes returns what those take in batches.
func (r Rate) Bytes(span time.Duration) int64 { return r.Payments(span) * paymentBytes }

// Backlog is the bytes that may be confirmed and never posted, unless the operator says otherwise.
func (r Rate) Backlog() int64 { return max(r.Bytes(3*time.Minute), 512<<20) }

// Unanswered bounds the requests that are proposed and not yet executed. They must take well
// under the 2 s that a gateway waits, or each is sent again before its answer comes, and the
// queue that caused this never gets shorter. The slowest machine manages the lower bound.
func (r Rate) Unanswered() int64 { return max(r.Payments(600*time.Millisecond), 64<<10) }
