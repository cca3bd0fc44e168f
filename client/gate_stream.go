package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// helloTime bounds the opening of a stream.
	helloTime = 3 * time.Second
	// idleRedial spreads out the dials that no tap is waiting for, so that a
	// gateway which comes back is not met by every gate's handshake at once.
	idleRedial = 5 * time.Second

	maxAnswerSize = 64 << 10
)

// line is a place for one stream, to any of its addresses.
type line struct {
	addresses []string
	wake      chan struct{} // there is something to send, or to dial for

	// The gate's lock guards these.
	hangUp   context.CancelFunc // nil while it is not open
	tried    bool
	opening  time.Duration // how long its last handshake took
	distance distance
	// departures counts the times that the gate has left this stream since it last had a verdict on any.
	departures int
	// pings await their answers, oldest first. The last unsentPings are yet to be sent.
	pings       []func(error)
	unsentPings int
	// trial is the copy of a confirmed tap that asks whether the gate can come back, until it is answered.
	trial *tap
}

// newLines deals out the addresses, so that no two lines lead to one gateway. With a standby the first
// line has the first address alone: a line stays with whichever answers, and the gate must be able to go back.
func newLines(addresses []string, count int) []*line {
	var lines []*line
	for i, address := range addresses {
		if i < count {
			lines = append(lines, &line{wake: make(chan struct{}, 1)})
		}
		last := lines[len(lines)-1]
		last.addresses = append(last.addresses, address)
	}
	return lines
}

func (g *Gate) openLines() {
	for _, l := range g.lines {
		go g.keepOpen(l)
	}
}

// keepOpen opens one stream after another until the gate is closed.
func (g *Gate) keepOpen(l *line) {
	var pauses backoff
	for attempt := 0; g.life.Err() == nil; attempt++ {
		opened := g.runStream(l, l.addresses[attempt%len(l.addresses)])
		needed := g.closed(l, opened)
		g.failPings(l)
		switch {
		case opened:
			pauses = backoff{}
		case (attempt+1)%len(l.addresses) != 0:
			continue
		default:
			pauses.wait(g.life)
		}
		if !needed {
			select {
			case <-l.wake:
			case <-time.After(idleRedial/5 + rand.N(idleRedial)):
			case <-g.life.Done():
			}
		}
	}
}

// runStream serves taps over one stream until it fails, and reports whether it opened.
func (g *Gate) runStream(l *line, address string) bool {
	ctx, hangUp := context.WithCancel(g.life)
	defer hangUp()
	impatient := time.AfterFunc(helloTime, hangUp)
	url := rpc.URL(address) + rpc.FramedTapPath
	began := time.Now()
	stream, err := rpc.DialFramed(ctx, g.transport, url, maxAnswerSize)
	if err != nil || !impatient.Stop() {
		return false
	}
	g.guessDistance(l, url, time.Since(began))
	g.opened(l, hangUp)
	received := make(chan struct{})
	go func() {
		defer close(received)
		defer hangUp()
		g.receive(stream, l)
	}()
	g.send(ctx, stream, l)
	hangUp()
	<-received
	return true
}

func (g *Gate) opened(l *line, hangUp context.CancelFunc) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l.hangUp = hangUp
	l.departures = 0
	l.tried = true
	if g.active == nil || g.watch.seeking {
		g.use(l)
	} else if l == g.lines[0] {
		g.returnIfIdle(l) // that keeps the gates spread as they were configured
	}
	g.noteConnected()
}

// closed records that l has no stream, and reports whether anyone waits for one.
func (g *Gate) closed(l *line, wasOpen bool) (needed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l.hangUp = nil
	l.trial = nil
	l.tried = true
	if l == g.active {
		g.use(g.standby())
	}
	g.noteConnected()
	if len(g.taps.pending) == 0 {
		return g.active == nil && g.connected.Err() == nil
	}
	return g.active == nil || wasOpen && g.watch.seeking // an idle standby can have died long ago, and its gateway be back
}

func (g *Gate) noteConnected() {
	if g.active != nil && !slices.ContainsFunc(g.lines, func(l *line) bool { return !l.tried }) {
		g.connect()
	}
}

// standby returns an open line other than the active one, or nil.
func (g *Gate) standby() *line {
	for _, l := range g.lines {
		if l != g.active && l.hangUp != nil {
			return l
		}
	}
	return nil
}

// use makes l, which may be nil, the line that every unanswered tap is sent on.
func (g *Gate) use(l *line) {
	g.active = l
	if l != nil {
		g.taps.window.roundTrip = l.distance.roundTrip
	}
	g.watch.silent = 0
	g.watch.useless = 0
	g.taps.streamLost()
	g.flush()
}

// flush gets the outbox sent, or else a line opened for it.
func (g *Gate) flush() {
	if !g.taps.due(time.Now()) {
		return
	}
	for _, l := range g.lines {
		if l == g.active || g.active == nil {
			await.Wake(l.wake)
		}
	}
}

func (g *Gate) send(ctx context.Context, stream *rpc.FramedConn, l *line) {
	var taps []*tap
	var message kestrelv1.TapRequest
	for {
		taps = taps[:0]
		g.mu.Lock()
		if l == g.active {
			taps = g.taps.takeOutbox(taps)
			if g.taps.tooFar && len(l.pings) == 0 {
				g.probe(time.Now()) // with taps kept back, nothing else would show that the way has become shorter
			}
			g.taps.tooFar = false
		}
		for ; l.unsentPings > 0; l.unsentPings-- {
			taps = append(taps, &tap{})
		}
		if l.trial != nil && !l.trial.sent {
			l.trial.sent = true
			taps = append(taps, l.trial)
		}
		g.mu.Unlock()
		for _, t := range taps {
			message.Tag = t.tag
			message.Purpose = t.purpose
			message.Attempt = uint64(t.attempt)
			message.Height = uint64(t.height)
			message.Request = t.request
			if stream.Send(&message) != nil {
				return
			}
		}
		clear(taps)
		if stream.Flush() != nil {
			return
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gate) receive(stream *rpc.FramedConn, l *line) {
	for answer := new(kestrelv1.TapResponse); stream.Receive(answer) == nil; {
		failure := rpc.Err(answer.GetFailure())
		if settled := g.heard(l, answer, failure); settled != nil {
			settled.done(protocol.Position(answer.GetPosition()), failure)
		} else if answer.GetTag() == 0 {
			g.echoed(l, failure)
		}
	}
}

// heard takes in an answer, and returns the tap if that was its last.
func (g *Gate) heard(l *line, answer *kestrelv1.TapResponse, failure error) *tap {
	g.mu.Lock()
	defer g.mu.Unlock()
	tag := answer.GetTag()
	now := time.Now()
	if l.trial != nil && tag == l.trial.tag {
		g.judgeTrial(l, failure, now)
		return nil
	}
	if l == g.active && (tag != 0 || failure == nil) { // a gateway that fails a ping is no better than a silent one
		g.watch.silent = 0
	}
	var settled *tap
	if l != g.active || answer.GetLookedUp() && isVerdict(failure) {
		// A verdict counts though the gate has left its line, or a follower kept it waiting. Its time does not.
		settled = g.taps.settle(tag, failure, now)
	} else if settled = g.taps.answer(tag, failure, now); settled != nil {
		took := now.Sub(settled.sentAt)
		if settled.failure == nil { // or else this may answer an earlier copy
			g.measure(l, took, false, now)
		}
		g.watch.noteVerdict(took - l.distance.roundTrip)
	}
	if settled != nil && failure == nil {
		g.allowances.note(settled)
	}
	if settled != nil && failure == nil && len(g.lines) > 1 {
		g.askToReturn(settled, now)
	}
	g.taps.raiseHeight(tag, protocol.Height(answer.GetHeight()))
	if settled != nil && isSequencersVerdict(failure) {
		for _, each := range g.lines {
			each.departures = 0
		}
	}
	if len(g.taps.pending) == 0 {
		g.timer.Stop()
	}
	g.flush()
	return settled
}
