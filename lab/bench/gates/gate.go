package gates

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/flow/wire"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Gate is one gate of a fleet. It is safe for use by many goroutines.
type Gate struct {
	sending   atomic.Pointer[warm.Footprint] // what Send touches, if it takes the line that was last surveyed
	fleet     *Fleet
	loop      *Loop
	place     int // in the loop
	connected chan struct{}

	mu                   sync.Mutex
	machine              *flow.Machine
	lines                []*line
	hasConnected, closed bool
}

// line is one connection to a gateway. The gate's lock guards it.
type line struct {
	*flow.Line
	gate     *Gate
	hangUp   context.CancelFunc
	conn     *rpc.FramedConn
	socket   *poll.Socket
	answers  uint
	pings    []func(error) // that await their answers, oldest first; the machine's own are nil
	response kestrelv1.TapResponse
}

// Add makes a gate that prefers the gateways in the order given. One goroutine at a time may call it.
func (f *Fleet) Add(urls []string) *Gate {
	keep := 1
	if f.config.Standby {
		keep++
	}
	g := &Gate{
		fleet:     f,
		loop:      f.Loop(len(f.gates)),
		connected: make(chan struct{}),
		machine:   flow.New(urls, keep, rand.Float64),
	}
	g.place = g.loop.add(g)
	f.gates = append(f.gates, g)
	return g
}

// Connect opens the gate's lines.
func (g *Gate) Connect(ctx context.Context) error {
	g.step(nil, func(flow.Time) {})
	select {
	case <-g.connected:
		return nil
	case <-ctx.Done():
		return protocol.Unavailable.With("no gateway answered: %v", ctx.Err())
	}
}

// Send tries a tap until a deadline. Its Done is called once, and must be quick.
func (g *Gate) Send(t *flow.Tap, deadline time.Time) {
	added := false
	g.step(nil, func(now flow.Time) {
		t.Deadline = max(deadline.Sub(g.fleet.epoch), now)
		added = g.machine.Add(t, now)
	})
	if !added {
		t.Done(0, protocol.Unavailable.With("the gate is closed, or has too many taps pending"))
	}
}

// Since returns how long ago a time of its machine's was.
func (g *Gate) Since(then flow.Time) time.Duration { return g.fleet.now() - then }

// Sending returns the memory that Send is likely to touch, or nil.
func (g *Gate) Sending() *warm.Footprint { return g.sending.Load() }

// Ping makes a round trip to the gateway that taps now go to. It never calls done if the line ends first.
func (g *Gate) Ping(done func(error)) {
	g.step(nil, func(now flow.Time) {
		l := g.find(g.machine.Choose(&flow.Tap{Deadline: flow.Never}, now))
		if l == nil {
			done(protocol.Unavailable)
			return
		}
		l.post(flow.Message{}, done, now)
		l.flush()
	})
}

func (g *Gate) close() {
	g.step(nil, func(now flow.Time) {
		g.closed = true
		g.machine.Stop(now)
	})
}

// step tells the machine of an event, and does what it decides.
// It drops the event if the gate is closed, or if it is from a line that has been given up.
func (g *Gate) step(from *line, event func(now flow.Time)) {
	g.mu.Lock()
	if g.closed || from != nil && !slices.Contains(g.lines, from) {
		g.mu.Unlock()
		return
	}
	now := g.fleet.now()
	event(now)
	out := g.machine.Output(now)
	for _, dead := range out.HangUps {
		g.find(dead).drop()
	}
	for _, wanted := range out.Dials {
		ctx, hangUp := context.WithCancel(g.fleet.life)
		l := &line{Line: wanted, gate: g, hangUp: hangUp}
		g.lines = append(g.lines, l)
		go l.open(ctx, wanted.Gateway)
	}
	for i, message := range out.Messages {
		l := g.find(message.Line)
		l.post(message, nil, now)
		if i+1 == len(out.Messages) || out.Messages[i+1].Line != message.Line {
			l.flush()
		}
	}
	g.loop.setTimer(g.place, out.Wake)
	if !g.hasConnected && g.machine.Connected() {
		g.hasConnected = true
		close(g.connected)
	}
	g.mu.Unlock()
	for _, t := range out.Ended {
		t.Done(t.Position, t.Err)
	}
}

func (g *Gate) find(wanted *flow.Line) *line {
	for _, l := range g.lines {
		if l.Line == wanted {
			return l
		}
	}
	return nil
}

// open dials. Whatever ends the line does so by ending ctx, and the machine then hears of it.
func (l *line) open(ctx context.Context, to flow.Gateway) {
	g := l.gate
	context.AfterFunc(ctx, func() {
		g.step(l, func(now flow.Time) {
			l.drop()
			g.machine.Closed(l.Line, now)
		})
	})
	conn, socket, distance, err := g.fleet.dial(ctx, to, func() { g.step(l, func(flow.Time) { g.machine.Reached(l.Line) }) })
	if err == nil {
		_, err = g.loop.poller.Watch(socket, l)
	}
	if err != nil {
		l.hangUp()
		return
	}
	g.step(l, func(now flow.Time) {
		l.conn = conn
		l.socket = socket
		g.machine.Opened(l.Line, distance, now)
	})
	socket.Mute(false)
}

func (l *line) drop() {
	l.hangUp()
	l.gate.lines = slices.DeleteFunc(l.gate.lines, func(other *line) bool { return other == l })
}

func (l *line) post(message flow.Message, echoed func(error), now flow.Time) {
	if message.Tap == nil {
		l.pings = append(l.pings, echoed)
	}
	if l.conn.Send(wire.Request(message, now)) != nil {
		l.hangUp()
	}
}

// flush never waits: a watched socket keeps what the kernel has no room for.
func (l *line) flush() {
	if l.conn.Flush() != nil {
		l.hangUp()
	}
}

// Readable implements poll.Handler.
func (l *line) Readable() { l.gate.step(l, l.receive) }

// Stalled implements poll.Handler.
func (l *line) Stalled() { l.hangUp() }

// Closed implements poll.Handler.
func (l *line) Closed() { l.hangUp() }

func (l *line) receive(now flow.Time) {
	for {
		err := l.conn.Receive(&l.response)
		switch {
		case errors.Is(err, poll.ErrNoInput):
			return
		case err != nil:
			l.hangUp()
			return
		case l.response.GetTag() != 0:
			l.answers++
			if warm.SurveyDue(l.answers) {
				l.survey()
			}
			l.gate.machine.Answered(l.Line, wire.Answer(&l.response), now)
		case len(l.pings) > 0:
			l.echo(now)
		}
	}
}

// survey finds out where the memory of the line and its gate lies.
func (l *line) survey() {
	g := l.gate
	var sending warm.Footprint
	sending.Add(g, g.lines, l, g.loop.timerAt(g.place))
	sending.AddDeep(reflect.ValueOf(l.Line), 2)
	sending.AddDeep(reflect.ValueOf(g.machine), 3)
	receiving := sending
	l.conn.AddFlushing(&sending)
	l.conn.AddReceiving(&receiving)
	g.sending.Store(&sending)
	l.socket.Footprint.Store(&receiving)
}

// echo ends the oldest ping.
func (l *line) echo(now flow.Time) {
	echoed := l.pings[0]
	l.pings = l.pings[1:]
	if echoed == nil {
		wire.Echoed(l.gate.machine, l.Line, &l.response, now)
	} else {
		echoed(wire.Answer(&l.response).Err)
	}
}
