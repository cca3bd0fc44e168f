// Package fate tells the office what became of a request. Wallets use [client.Orders], which believes no follower.
//
// There are three answers: it was paid, it was not, or nobody in reach can tell. What was not found
// is never taken for what did not happen. An answer of "not paid" needs nodes that, between
// them, have searched every block in which it could have been (journal/decisions/325).
package fate

import (
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Answer is one of the three. Only [Match] and [Answer.Switch] open it, so that
// every caller says what it does when nobody can tell. That is what the zero value says.
type Answer struct {
	paid   *Paid
	unpaid *Unpaid
	why    error
}

// Payment is a run of a request that took effect.
type Payment struct {
	ID       protocol.Hash
	Kind     protocol.Kind
	From     protocol.Key
	To       protocol.Key
	Amount   protocol.Amount // what moved
	Order    *protocol.Order // nil for an exit, and for a plain nonce unless it was read from a block
	Position protocol.Position
	Height   protocol.Height           // of its batch
	Attempt  protocol.EncryptedAttempt // that admitted it, or 0
	Final    bool
	Receipt  *kestrelv1.Receipt // as a follower gave it; nil if it was read from a block
}

// Paid is the answer that money moved. Its Payment is the first of All.
type Paid struct {
	Payment
	All []Payment // oldest first. Only a [Search] finds several
}

// Unpaid is the answer that no block has paid it. The operator may have confirmed it, or the queue may hold it.
type Unpaid struct {
	// Through is the last block of which that is known, or [protocol.Never] if no later one can pay it either.
	// A reorg can replace the newest of those blocks.
	Through protocol.Height
	// Failed is a follower's receipt of a run that took no effect, if one has shown any. Another run may yet succeed.
	Failed *kestrelv1.Receipt
}

func (a Answer) isKnown() bool { return a.paid != nil || a.unpaid != nil }

var errUnasked = protocol.OutcomeUnknown.With("no node was asked")

// Match calls the function for the answer that a is. The error has the code [protocol.OutcomeUnknown].
func Match[T any](a Answer, paid func(Paid) T, unpaid func(Unpaid) T, cannotTell func(why error) T) T {
	switch {
	case a.paid != nil:
		return paid(*a.paid)
	case a.unpaid != nil:
		return unpaid(*a.unpaid)
	case a.why != nil:
		return cannotTell(a.why)
	}
	return cannotTell(errUnasked)
}

// Switch is [Match] for functions with no result.
func (a Answer) Switch(paid func(Paid), unpaid func(Unpaid), cannotTell func(why error)) {
	Match(a,
		func(answer Paid) func() { return func() { paid(answer) } },
		func(answer Unpaid) func() { return func() { unpaid(answer) } },
		func(why error) func() { return func() { cannotTell(why) } },
	)()
}

// Earliest returns the first block in which a nonce can have run. A plain one has no such
// bound, whatever its expiry, since the queue takes a request of any lifetime.
func Earliest(nonce protocol.Nonce) protocol.Height { return nonce.FirstBlock() }
