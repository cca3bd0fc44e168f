package gateway

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// stake is what a request puts up in order to join a group. A confirmation earns
	// 1, so a stream can spoil at most one group for each 16 of its confirmed taps.
	stake = 16
	// A new stream's credit is small, or a forger would simply reconnect.
	openingCredit = 4 * stake
	mostCredit    = 256 * stake

	// An honest stream may be held up for half of the time, or for heldUpBurst on end. Or
	// under overload its taps would grow old in its socket, where no limit sees them.
	heldUpBurst = 100 * time.Millisecond
	// A gateway that is short of cores reads only as fast as it checks, and so never fills.
	// What shows it is that a stream with more to read waits over slowTurn for its next turn.
	slowTurn = 10 * time.Millisecond

	// Junk is a message that anyone can make for nothing: a ping, a request that
	// cannot be read, or one from a key with no account. A stream is left unread
	// for junkPause after each junkBurst of them.
	junkBurst = 32
	junkPause = junkBurst * time.Millisecond
)

// credit keeps a stream that forges away from the groups of those that do not.
//
// Signatures are checked in groups at half the cost, but one forgery makes its
// whole group be checked again, one by one. So a request joins a group unseen
// only against a stake, which is lost if it proves forged. The stake is taken
// beforehand because a forger can send thousands before the first verdict. It
// comes back with that verdict, and not with the sequencer's: or else a slow
// sequencer would use up every honest stream's credit, and triple the checking.
//
// A request that cannot stake is screened first. Short of overload that changes no
// answer, so a gate that has passed on some forgeries is only a little slower for a while.
// The zero value has no credit.
type credit struct {
	balance, junk atomic.Int32
	// rested is when the stream will have been read for as long as it was held up, by the
	// screening of its authentic requests or for a turn. Only its reader touches it.
	rested time.Time
}

func newCredit() *credit {
	c := new(credit)
	c.balance.Store(openingCredit)
	return c
}

// good reports whether the next request would be neither screened nor paced.
func (c *credit) good() bool { return c.balance.Load() >= stake && c.junk.Load() < junkBurst }

// stake reports whether there was enough. One goroutine calls it.
func (c *credit) stake() bool {
	if c.balance.Load() < stake {
		return false
	}
	c.balance.Add(-stake)
	return true
}

// earn adds to the credit. Any goroutine may call it.
func (c *credit) earn(amount int32) {
	if c.balance.Load() < mostCredit {
		c.balance.Add(amount)
	}
}

// settle takes a request's answer into account. Any goroutine may call it.
func (c *credit) settle(answer error) {
	switch protocol.CodeOf(answer) {
	case "":
		c.earn(1)
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind, protocol.UnknownAccount:
		c.junk.Add(1)
	}
}

// pace holds up the goroutine that reads a stream, for the junk that it has brought.
func (c *credit) pace() {
	if c.junk.Load() >= junkBurst {
		c.junk.Add(-junkBurst)
		time.Sleep(junkPause)
	}
}

// screen checks one signature on the caller's own goroutine, so its stream is not
// read meanwhile and a flood backs up into the forger's socket. Callers take
// turns on a share of the cores, one request each, so none can starve another.
func (g *gateway) screen(t *tap) error {
	select {
	case g.screening <- struct{}{}:
		defer func() { <-g.screening }()
	case <-t.ctx.Done():
		return protocol.Busy
	}
	if !t.Request.Verify(g.chain) {
		return protocol.BadSignature
	}
	t.credit.heldUp(t.arrived)
	return nil
}

// heldUp records that the stream has had to wait from since until now.
func (c *credit) heldUp(since time.Time) {
	c.rested = since.Add(max(c.rested.Sub(since), 0) + 2*time.Since(since))
}

// behind reports whether the stream has been held up so much that its taps are growing old.
func (c *credit) behind(now time.Time) bool { return c.rested.Sub(now) > heldUpBurst }
