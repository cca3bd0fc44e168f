package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A gate with no standby pays a handshake for each try at its first gateway.
	// So it tries seldom, and not when the others do: after redialFirst, and up to as long again.
	redialFirst = 10 * time.Second
	// lingerTime outlasts the longest silence for which a gate would have stayed on a stream.
	lingerTime = 10 * time.Second
)

// absence is what a gate with no standby keeps while its line leads to another gateway than its first.
type absence struct {
	tryAt time.Time // zero unless the gate is away
	// limit is the least time that a tap confirmed since the last try had, short of the margin for its answer.
	limit time.Duration
}

func newAbsence(now time.Time) absence {
	return absence{tryAt: now.Add(redialFirst + rand.N(redialFirst)), limit: defaultTapTime}
}

// audition is a try at the first gateway. It has a line of its own, which is not among the gate's lines:
// no rider's tap is sent on it, and no failover turns to it, unless it passes and takes the place of the one in use.
type audition struct {
	confirmed tap           // to send a copy of
	limit     time.Duration // for the answer to that
}

// noteAddress records which gateway a stream that is about to open leads to.
func (g *Gate) noteAddress(l *line, address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.lines) > 1 || l.audition != nil {
		return
	}
	g.away = absence{}
	if address != l.addresses[0] {
		g.away = newAbsence(time.Now())
	}
}

// mayReturn reports whether the gate is away, and not in the middle of a failover. The caller holds the lock.
func (g *Gate) mayReturn(now time.Time) bool {
	return !g.away.tryAt.IsZero() && g.active != nil && g.watch.calm(g.watch.left, now)
}

// auditionFirst is askToReturn for a gate with no standby. The caller holds the lock.
func (g *Gate) auditionFirst(confirmed *tap, now time.Time) {
	if !g.mayReturn(now) {
		return
	}
	g.away.limit = min(g.away.limit, confirmed.lastTry.Sub(confirmed.sentAt))
	if now.Before(g.away.tryAt) {
		return
	}
	first := &line{
		addresses: g.active.addresses,
		wake:      make(chan struct{}, 1),
		audition:  &audition{confirmed: *confirmed, limit: g.away.limit},
	}
	g.away = newAbsence(now)
	go g.keepOpen(first)
}

// beginAudition sends the copy on a line that has opened, and bounds the wait for its answer. The caller holds the lock.
func (g *Gate) beginAudition(first *line) {
	g.sendTrial(first, &first.audition.confirmed, time.Now())
	hangUp := first.hangUp
	time.AfterFunc(gatewayTimeout, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if first.audition != nil {
			hangUp()
		}
	})
}

// endAudition makes first the gate's line if it has passed, and hangs up on it if not. The old stream
// lingers, for a tap that is charged there may have no time left to be sent again. The caller holds the lock.
func (g *Gate) endAudition(first *line, prompt bool, took time.Duration, now time.Time) {
	if !prompt || took >= first.audition.limit || !g.mayReturn(now) {
		first.hangUp()
		return
	}
	time.AfterFunc(lingerTime, g.active.hangUp)
	first.audition = nil
	g.away = absence{}
	g.lines[0] = first
	g.measure(first, took, false, now)
	g.use(first)
}
