package client

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	tickInterval = 50 * time.Millisecond
	// A slow answer may be the sequencer failing over, which no other gateway
	// would mend. So after pingTicks of silence the gate pings, and only if that
	// too goes unanswered does it leave. Counting ticks and not time means that a
	// gate which was itself held up does not blame its gateway.
	pingTicks   = 2
	silentTicks = 6
	// A gateway that says nothing but "try again" may be the one that is cut off.
	uselessTicks = 60
	// helloTime bounds the opening of a stream.
	helloTime = 3 * time.Second
	// idleRedial is how often a gate with nothing to send looks for a gateway.
	idleRedial = 5 * time.Second

	maxAnswerSize = 64 << 10
)

// health is how one stream is doing.
type health struct {
	hangUp  context.CancelFunc
	silent  int // ticks since anything was heard, while an answer was due
	useless int // ticks since a tap was settled, while some were parked
	ping    bool
}

// keepStream opens one stream after another until the gate is closed.
func (g *Gate) keepStream() {
	var pauses backoff
	for attempt, failures := 0, 0; len(g.addresses) > 0 && g.life.Err() == nil; attempt++ {
		if g.runStream(g.addresses[attempt%len(g.addresses)]) {
			failures, pauses = 0, backoff{}
		} else {
			failures++
		}
		if failures > 0 && failures%len(g.addresses) == 0 {
			pauses.wait(g.life)
			if failures > 8*len(g.addresses) {
				g.awaitTap()
			}
		}
	}
}

func (g *Gate) awaitTap() {
	g.mu.Lock()
	idle := len(g.taps.pending) == 0
	g.mu.Unlock()
	if idle {
		select {
		case <-g.wake:
		case <-time.After(idleRedial):
		case <-g.life.Done():
		}
	}
}

// runStream serves taps over one stream until it fails, and reports whether it opened.
func (g *Gate) runStream(address string) bool {
	ctx, hangUp := context.WithCancel(g.life)
	defer hangUp()
	impatient := time.AfterFunc(helloTime, hangUp)
	stream, err := api.DialLine(ctx, g.lines, api.URL(address)+api.TapLinePath, maxAnswerSize)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if !impatient.Stop() {
		return false
	}
	health := &health{hangUp: hangUp}
	g.mu.Lock()
	g.health = health
	g.mu.Unlock()
	select {
	case <-g.opened:
	default:
		close(g.opened)
	}

	received := make(chan struct{})
	go func() {
		defer close(received)
		defer hangUp()
		g.receive(stream, health)
	}()
	g.send(ctx, stream, health)
	hangUp()
	<-received

	g.mu.Lock()
	defer g.mu.Unlock()
	g.health = nil
	g.taps.streamLost()
	return true
}

func (g *Gate) send(ctx context.Context, stream *api.Line, health *health) {
	var taps []*tap
	var message kestrelv1.TapRequest
	for {
		g.mu.Lock()
		taps = g.taps.takeOutbox(taps[:0])
		if health.ping {
			taps, health.ping = append(taps, &tap{}), false
		}
		g.mu.Unlock()
		for _, t := range taps {
			message.Tag, message.Attempt, message.Request = t.tag, t.attempt, t.request
			if stream.Send(&message) != nil {
				return
			}
		}
		if clear(taps); stream.Flush() != nil {
			return
		}
		select {
		case <-g.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gate) receive(stream *api.Line, health *health) {
	for answer := new(kestrelv1.TapResponse); stream.Receive(answer) == nil; {
		failure := api.Err(answer.GetFailure())
		g.mu.Lock()
		health.silent = 0
		settled := g.taps.answer(answer.GetTag(), failure, time.Now())
		if settled != nil {
			health.useless = 0
		}
		if len(g.taps.pending) == 0 {
			g.timer.Stop()
		}
		more := len(g.taps.outbox) > 0
		g.mu.Unlock()
		if more {
			g.wakeSender()
		}
		if settled != nil {
			settled.done(protocol.Position(answer.GetPosition()), failure)
		}
	}
}

// tick does all that depends on time: deadlines, retries, and noticing silence.
func (g *Gate) tick() {
	now := time.Now()
	g.mu.Lock()
	expired := g.taps.expire(now, g.life.Err() != nil)
	g.taps.retryOne(now)
	more := len(g.taps.outbox) > 0
	if health := g.health; health != nil {
		if g.taps.sent > 0 {
			health.silent++
		}
		if len(g.taps.parked) > 0 {
			health.useless++
		}
		if health.silent == pingTicks {
			health.ping, more = true, true
		}
		if health.silent >= silentTicks || health.useless >= uselessTicks {
			health.hangUp()
		}
	}
	if len(g.taps.pending) > 0 {
		g.timer.Reset(tickInterval)
	}
	g.mu.Unlock()
	if more {
		g.wakeSender()
	}
	for _, t := range expired {
		t.done(0, t.failure)
	}
}
