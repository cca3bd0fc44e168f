package client

import (
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// farthest is the longest round trip that is put down to distance. Anything longer was a stall.
const farthest = time.Second

var errTooFar = protocol.Unavailable.With("an answer takes longer than the tap had left, so it was not sent")

// distance is what a line knows of its own round trip. Every wait by which a gate judges
// its gateway comes on top of that, or a far gateway would always look silent or overloaded.
//
// No answer can be quicker than the round trip, so any may lower it. A slow one is more often a
// queue than a longer way, so only a ping raises it, and only when for quickestTime none has been quick.
type distance struct {
	roundTrip time.Duration
	seen      time.Time // when an answer last took about that long
}

// distanceOf makes a first guess, from how long a line took to open.
func distanceOf(url string, opening time.Duration) distance {
	trips := time.Duration(2) // TCP, and the upgrade
	if strings.HasPrefix(url, "https:") {
		trips++
	}
	if opening/trips > farthest {
		return distance{}
	}
	return distance{roundTrip: opening / trips}
}

// guessDistance gives a line that has just opened its first round trip. A long one may be only a slow
// handshake, and a standby has no answers that would show that before it is needed. So a ping checks it.
func (g *Gate) guessDistance(l *line, url string, opening time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l.opening = opening
	l.distance = distanceOf(url, opening)
	if l.distance.roundTrip < slowBy {
		return
	}
	sentAt := time.Now()
	l.ping(func(err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		now := time.Now()
		if err == nil && now.Sub(sentAt) <= l.distance.roundTrip {
			g.measure(l, now.Sub(sentAt), true, now)
		}
	})
}

// inDoubt reports whether a ping may raise l's round trip. The caller holds the lock.
func (g *Gate) inDoubt(l *line, now time.Time) bool {
	return now.Sub(l.distance.seen) > quickestTime && now.Sub(g.taps.window.busy) > busyTime
}

// measure takes in how long a line took over an answer. The caller holds the lock.
func (g *Gate) measure(l *line, took time.Duration, isPing bool, now time.Time) {
	if isPing && took <= farthest && g.inDoubt(l, now) {
		l.distance.roundTrip = took
	}
	if took < l.distance.roundTrip+slowBy {
		l.distance.roundTrip = min(l.distance.roundTrip, took)
		l.distance.seen = now
	}
	if l != g.active {
		return
	}
	if isPing && l.distance.roundTrip+slowBy < g.taps.window.roundTrip {
		g.taps.unpark(1, now) // it may have time enough after all
	}
	g.taps.window.roundTrip = l.distance.roundTrip
}
