package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxOpenTaps bounds one gate's requests whose answers it has not been sent.
// Beyond it the stream is not read, so a slow reader hurts only itself.
const maxOpenTaps = 16 << 10

// maxListed is as many gateways as a gate reads of a list.
const maxListed = 64

// stream is what a gate's two transports have in common.
type stream struct {
	caller
	gateway *gateway
	open    chan struct{} // one element for each unanswered request
	// deliver never blocks. It takes an element from open once the answer is on its way.
	deliver     func(answer)
	wantsTiming atomic.Bool
}

type answer struct {
	tag        uint64
	position   protocol.Position
	guaranteed bool
	err        error
	lookedUp   bool
	interim    bool // the request stays unanswered
	ridersToo  bool
	pause      time.Duration

	gateways []*kestrelv1.GatewayAddress
}

func (s *stream) describe(a answer, into *kestrelv1.TapResponse) *kestrelv1.TapResponse {
	into.Tag = a.tag
	into.Position = uint64(a.position)
	into.Guaranteed = a.guaranteed
	into.Failure = rpc.Failure(a.err)
	into.LookedUp = a.lookedUp
	into.Interim = a.interim
	into.Gateways = a.gateways
	into.PauseMs = uint32(a.pause.Milliseconds())
	into.RidersToo = a.ridersToo
	if s.wantsTiming.Load() {
		into.ClockMs = uint64(s.gateway.clock(time.Now()).Milliseconds())
		into.LagMs = uint32(s.gateway.lag.read().Milliseconds())
	}
	return into
}

func (g *gateway) newStream(ctx context.Context, from listener.Caller, l *line, deliver func(answer)) stream {
	return stream{
		caller:  caller{ctx: ctx, from: from, tokens: newTokenBucket(), line: l},
		gateway: g,
		open:    make(chan struct{}, maxOpenTaps),
		deliver: deliver,
	}
}

// sent takes in that an answer is on its way.
func (s *stream) sent(a answer) {
	if !a.interim {
		<-s.open
	}
}

// unhindered reports whether the next message can be taken at once.
func (s *stream) unhindered() bool { return !s.tokens.mustPause() && len(s.open) < maxOpenTaps }

// take acts on one message. Unless the stream is unhindered, that may take a while.
func (s *stream) take(message *kestrelv1.TapRequest) {
	if s.line != nil && !s.line.keepsItsRoom(message.GetSpare()) || !s.awaitRoom() {
		return
	}
	if message.GetWantsTiming() {
		s.wantsTiming.Store(true)
	}
	tag := message.GetTag()
	if tag == 0 && len(message.GetRequest()) == 0 {
		s.answerPing(message.GetListGateways())
		return
	}
	if tag == 0 {
		s.tokens.noteInvalid()
		s.deliver(answer{err: protocol.Malformed.With("tag 0 is a ping, and carries no request")})
		return
	}
	s.gateway.accept(s.caller, message, func(a answer) {
		a.tag = tag
		if s.line != nil {
			s.line.send(a) // as deliver would, after a miss in the cache
		} else {
			s.deliver(a)
		}
	})
}

// awaitRoom counts one more request as unanswered, unless the stream ends while it waits.
func (s *stream) awaitRoom() bool {
	select {
	case s.open <- struct{}{}: // alone, this costs a third of what follows
		return true
	default:
	}
	select {
	case s.open <- struct{}{}:
		return true
	case <-s.ctx.Done():
		return false
	}
}

func (s *stream) answerPing(listGateways bool) {
	s.tokens.noteInvalid()
	pong := answer{err: s.gateway.uplink.health()}
	if all := s.gateway.gateways.Load(); listGateways && all != nil {
		pong.gateways = (*all)[:min(len(*all), maxListed)]
	}
	s.deliver(pong)
}

// takeAside is take for any goroutine but the sweep's, which has to be told.
func (s *stream) takeAside(message *kestrelv1.TapRequest) {
	s.take(message)
	s.gateway.poller.Wake()
}

// awaitAnswers returns true once every request has had its answer. Nothing can be taken afterwards.
func (s *stream) awaitAnswers() bool {
	for range maxOpenTaps {
		if !s.awaitRoom() {
			return false
		}
	}
	return true
}

// outbox holds the answers that wait to be written to a Connect stream. It is a slice
// and not a channel because 9,000 gates cannot each have the largest buffer.
type outbox struct {
	ready chan struct{}
	// owe counts bytes as waiting for the gate, until the function that it returns is
	// called. When all gates together have left too much unread, the worst is cut off.
	owe func(size int) (taken func())

	mu      sync.Mutex
	answers []answer
	owed    []func()
	closed  bool
}

const (
	// An outbox counts its answers so many at a time, and keeps no room for more than that once it is empty.
	answersPerCount = 64
	// answerSize is an answer and its error, generously.
	answerSize = 160
)

func (o *outbox) put(a answer) {
	o.mu.Lock()
	if !o.closed {
		o.answers = append(o.answers, a)
		if len(o.answers)%answersPerCount == 0 {
			o.owed = append(o.owed, o.owe(answersPerCount*answerSize))
		}
	}
	o.mu.Unlock()
	await.Wake(o.ready)
}

// flush calls send with each waiting answer, as far as the first error. It may keep
// spare to hold the next answers, and returns another for the next call.
func (o *outbox) flush(spare []answer, send func(answer) error) ([]answer, error) {
	o.mu.Lock()
	answers := o.answers
	owed := o.owed
	o.answers = spare[:0]
	o.owed = nil
	o.mu.Unlock()
	defer release(owed)
	for _, a := range answers {
		if err := send(a); err != nil {
			return nil, err
		}
	}
	if cap(answers) > answersPerCount {
		return nil, nil
	}
	return answers, nil
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.answers = nil
	release(o.owed)
}

func release(owed []func()) {
	for _, taken := range owed {
		taken()
	}
}

type connectStream = connect.BidiStream[kestrelv1.TapRequest, kestrelv1.TapResponse]

// Tap implements kestrelv1.GatewayServiceHandler.
func (g *gateway) Tap(ctx context.Context, wire *connectStream) error {
	g.streams.Inc()
	defer g.streams.Dec()
	out := &outbox{ready: make(chan struct{}, 1), owe: node.Caller(ctx).TrackUnread}
	defer out.close()
	s := g.newStream(ctx, *node.Caller(ctx), nil, out.put)
	s.tokens.multiplex()
	ended := make(chan error, 1)
	go func() { ended <- s.receiveFrom(wire) }()

	var spare []answer
	var response kestrelv1.TapResponse
	send := func(a answer) error {
		err := wire.Send(s.describe(a, &response))
		s.sent(a)
		return err // as it is: it is Connect's own, and goes back to Connect
	}
	var result error
	// A gate that has closed its side, or sent something unreadable, is still owed its answers.
	for receiving := true; receiving || len(s.open) > 0; {
		select {
		case <-out.ready:
		case result = <-ended:
			receiving = false
		case <-ctx.Done():
			return ctx.Err()
		}
		var err error
		spare, err = out.flush(spare, send)
		if err != nil {
			return err
		}
	}
	return result
}

func (s *stream) receiveFrom(wire *connectStream) error {
	for ; s.ctx.Err() == nil; s.pace() {
		message, err := wire.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err // as it is: it is sent to the gate
		}
		s.takeAside(message)
	}
	return s.ctx.Err()
}
