package gateway

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// groupCost is the tokens that a request stakes in order to join a group. A confirmation adds
	// one, so a stream can spoil at most one group for each 16 of its confirmed taps.
	groupCost = 16
	// A new stream has few tokens, or a forger would simply reconnect.
	initialTokens = 4 * groupCost
	maxTokens     = 256 * groupCost

	// An invalid message is one that anyone can make for nothing: a ping, a request that
	// cannot be read, or one from a key with no account. A stream is left unread
	// for invalidPause after each invalidBurst of them.
	invalidBurst = 32
	invalidPause = invalidBurst * time.Millisecond
	// So many messages that are invalid or told "busy" count as one call of their address, which
	// may have thousands of streams. Beyond its rate of calls they are left unread.
	fruitlessPerCall = 8
)

// tokenBucket keeps a stream that forges away from the groups of those that do not.
// Confirmations refill it, and time does not.
//
// Signatures are verified in groups at half the cost, but one forgery makes its
// whole group be verified again, one by one. So a request joins a group only by
// staking tokens, which are lost if it proves forged. Without them it is verified alone.
// Short of overload that changes no answer, so a gate that has passed on
// some forgeries is only a little slower for a while.
// The zero value is empty.
type tokenBucket struct {
	level   atomic.Int32
	staked  atomic.Int32 // the part of level that requests now being verified have staked
	invalid atomic.Int32 // messages that the stream has not been paused for yet
	// fruitless is the messages that its address has not been charged for yet.
	fruitless atomic.Int32
	// pausedUntil is when, by the gateway's clock, the pause ends that it was last told for each class.
	pausedUntil [2]atomic.Int64
	// multiplexed is set, before the first message, for a stream that shares its connection.
	multiplexed bool
}

func newTokenBucket() *tokenBucket {
	b := new(tokenBucket)
	b.level.Store(initialTokens)
	return b
}

// multiplex is for Connect's streams, of which one address may have 32,768. Between them they would get a million fruitless messages
// free, so each is charged at its first. And a forgery on one counts as a call, as it does when it comes by Pay (journal/bugs/N731).
func (b *tokenBucket) multiplex() {
	b.multiplexed = true
	b.fruitless.Store(invalidBurst - 1)
}

// trusted reports whether the stream has enough tokens for one request to join a group.
func (b *tokenBucket) trusted() bool { return b.level.Load() >= groupCost }

// mustPause reports whether the stream is to be paced before more of it is read.
func (b *tokenBucket) mustPause() bool {
	return b.invalid.Load() >= invalidBurst || b.fruitless.Load() >= invalidBurst
}

// stake sets groupCost tokens aside, and reports whether there were enough.
func (b *tokenBucket) stake() bool {
	if b.staked.Add(groupCost) <= b.level.Load() {
		return true
	}
	b.release(false)
	return false
}

// release ends a stake.
func (b *tokenBucket) release(lost bool) {
	if lost {
		b.level.Add(-groupCost)
	}
	b.staked.Add(-groupCost)
}

// settle takes a request's answer into account. Any goroutine may call it.
func (b *tokenBucket) settle(answer error) {
	switch protocol.CodeOf(answer) {
	case "":
		if b.level.Load() < maxTokens {
			b.level.Add(1)
		}
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind, protocol.NoPayerProof, protocol.UnknownAccount:
		b.noteInvalid()
	case protocol.Busy, protocol.Unavailable:
		b.fruitless.Add(1)
	case protocol.BadSignature, protocol.BadPayerProof:
		if b.multiplexed {
			b.fruitless.Add(fruitlessPerCall)
		}
	}
}

func (b *tokenBucket) noteInvalid() {
	b.invalid.Add(1)
	b.fruitless.Add(1)
}

// pace holds up the goroutine that reads a stream, for the fruitless messages that it has brought.
func (c *caller) pace() {
	b := c.tokens
	for b.fruitless.Load() >= invalidBurst {
		b.fruitless.Add(-invalidBurst)
		c.from.AwaitCalls(c.ctx, invalidBurst/fruitlessPerCall)
	}
	if b.invalid.Load() >= invalidBurst {
		b.invalid.Add(-invalidBurst)
		time.Sleep(invalidPause)
	}
}
