package client

import (
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxOpenPings bounds one line's pings that have no answer yet.
const maxOpenPings = 64

// Ping makes a round trip to the gateway that taps are now sent to, and returns
// at once. The sequencer has no part in it, though a gateway that is cut off from the
// sequencer says so. It is not retried and has no deadline: done is called once, when
// the answer comes or the stream ends, and must be quick.
//
// A gateway leaves a stream unread for a moment after every 32 pings, taps and
// all, so ping sparingly.
func (g *Gate) Ping(done func(error)) {
	g.mu.Lock()
	queued := g.active != nil && g.active.ping(done)
	g.mu.Unlock()
	if !queued {
		done(protocol.Unavailable.With("no stream is open, or it has too many pings unanswered"))
	}
}

// ping queues a ping, if there is room. The caller holds the gate's lock.
func (l *line) ping(done func(error)) bool {
	if len(l.pings) >= maxOpenPings {
		return false
	}
	l.pings = append(l.pings, done)
	l.unsentPings = l.unsentPings + 1
	await.Wake(l.wake)
	return true
}

// echoed ends the oldest ping. All have tag 0, but a gateway answers them in order.
func (g *Gate) echoed(l *line, failure error) {
	g.mu.Lock()
	if len(l.pings) == l.unsentPings {
		g.mu.Unlock()
		return
	}
	done := l.pings[0]
	l.pings = l.pings[1:]
	g.mu.Unlock()
	done(failure)
}

// failPings ends the pings of a line that is no longer open.
func (g *Gate) failPings(l *line) {
	g.mu.Lock()
	pings := l.pings
	l.pings = nil
	l.unsentPings = 0
	g.mu.Unlock()
	for _, done := range pings {
		done(protocol.Unavailable.With("the stream ended before the gateway answered"))
	}
}
