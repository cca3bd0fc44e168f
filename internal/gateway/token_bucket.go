package gateway

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// groupCost is the tokens that a request takes in order to join a group. A confirmation adds
	// one, so a stream can spoil at most one group for each 16 of its confirmed taps.
	groupCost = 16
	// A new stream has few tokens, or a forger would simply reconnect.
	initialTokens = 4 * groupCost
	maxTokens     = 256 * groupCost

	// An honest stream may be held up for half of the time, or for heldUpBurst on end. Or
	// under overload its taps would grow old in its socket, where no limit sees them.
	heldUpBurst = 100 * time.Millisecond
	// Waits beyond this are not made up for. They come of a pause, and then no stream is behind for long.
	mostRest = time.Second
	// A gateway that is short of cores reads only as fast as it checks, and so never fills.
	// What shows it is that a stream with more to read waits over slowTurn for its next turn.
	slowTurn = 10 * time.Millisecond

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
// taking tokens, which are lost if it proves forged. They are taken beforehand
// because a forger can send thousands before the first signature is verified. They
// come back when it is, and not with the sequencer's verdict: or else a slow
// sequencer would empty every honest stream's bucket, and triple the verifying.
//
// A request that finds too few tokens is verified alone. Short of overload that changes no
// answer, so a gate that has passed on some forgeries is only a little slower for a while.
// The zero value is empty.
type tokenBucket struct {
	level   atomic.Int32
	invalid atomic.Int32 // messages that the stream has not been paused for yet
	// fruitless is the messages that its address has not been charged for yet.
	fruitless atomic.Int32
	// rested is when the stream will have been read for as long as it was held up, while its
	// authentic requests were verified alone or it waited for a turn. Only its reader touches it.
	rested time.Time
}

func newTokenBucket() *tokenBucket {
	b := new(tokenBucket)
	b.level.Store(initialTokens)
	return b
}

// good reports whether the next request would be neither verified alone nor paused.
func (b *tokenBucket) good() bool {
	return b.level.Load() >= groupCost && b.invalid.Load() < invalidBurst && b.fruitless.Load() < invalidBurst
}

// take takes groupCost tokens, and reports whether there were enough. One goroutine calls it.
func (b *tokenBucket) take() bool {
	if b.level.Load() < groupCost {
		return false
	}
	b.level.Add(-groupCost)
	return true
}

// add adds tokens. Any goroutine may call it.
func (b *tokenBucket) add(amount int32) {
	if b.level.Load() < maxTokens {
		b.level.Add(amount)
	}
}

// settle takes a request's answer into account. Any goroutine may call it.
func (b *tokenBucket) settle(answer error) {
	switch protocol.CodeOf(answer) {
	case "":
		b.add(1)
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind, protocol.NoPayerProof, protocol.UnknownAccount:
		b.noteInvalid()
	case protocol.Busy, protocol.Unavailable:
		b.fruitless.Add(1)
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

// verifyAlone checks one tap on the caller's own goroutine, so its stream is not
// read meanwhile and a flood backs up into the forger's socket. Addresses take
// turns on a share of the cores, so none can starve another, however many streams it has.
func (g *gateway) verifyAlone(t *tap) error {
	end, err := g.verifyingAlone.Begin(t.ctx, t.from.Source())
	if err != nil {
		return protocol.Busy
	}
	defer end()
	var verifier protocol.Verifier
	t.addSignatures(&verifier, g.chain)
	_, refusal := t.takeVerdicts(verifier.Verify())
	if refusal != nil {
		return refusal
	}
	t.tokens.heldUp(t.arrived)
	return nil
}

// heldUp records that the stream has had to wait from since until now.
func (b *tokenBucket) heldUp(since time.Time) {
	held := time.Since(since)
	b.rested = since.Add(held + min(max(b.rested.Sub(since), 0)+held, mostRest))
}

// behind reports whether the stream has been held up so much that its taps are growing old.
func (b *tokenBucket) behind(now time.Time) bool { return b.rested.Sub(now) > heldUpBurst }
