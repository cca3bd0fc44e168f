package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxOpenTaps bounds one gate's requests whose answers it has not been sent.
// Beyond it the stream is not read, so a slow reader hurts only itself.
const maxOpenTaps = 16 << 10

// tapStream is a gate's stream, over either transport.
type tapStream interface {
	Receive(into proto.Message) error
	Send(proto.Message) error
	Flush() error
}

// lineStream takes the end of its input for a hang-up. A socket cannot tell that
// from a gate that has only finished sending, and a gate that has gone must not
// have its taps executed behind its back.
type lineStream struct {
	*api.Line
	hangUp context.CancelFunc
}

func (s lineStream) Receive(into proto.Message) error {
	err := s.Line.Receive(into)
	if protocol.CodeOf(err) == protocol.OutcomeUnknown {
		s.hangUp()
	}
	return err
}

type connectStream struct{ connect.StreamingHandlerConn }

func (s connectStream) Receive(into proto.Message) error { return s.StreamingHandlerConn.Receive(into) }
func (s connectStream) Send(m proto.Message) error       { return s.StreamingHandlerConn.Send(m) }
func (s connectStream) Flush() error                     { return nil } // Send does

// outbox holds the answers that wait to be written to one gate. It is a slice
// and not a channel because 9,000 gates cannot each have the largest buffer.
type outbox struct {
	open  chan struct{} // one element for each unanswered request
	ready chan struct{}

	mu      sync.Mutex
	answers []answer
}

type answer struct {
	tag      uint64
	position protocol.Position
	err      error
}

func (o *outbox) put(a answer) {
	o.mu.Lock()
	o.answers = append(o.answers, a)
	o.mu.Unlock()
	signal(o.ready)
}

// swap returns the waiting answers, and keeps spare to hold the next.
func (o *outbox) swap(spare []answer) []answer {
	o.mu.Lock()
	defer o.mu.Unlock()
	answers := o.answers
	o.answers = spare[:0]
	return answers
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Tap implements kestrelv1.GatewayServiceHandler.
func (g *gateway) Tap(ctx context.Context, stream *connect.BidiStream[kestrelv1.TapRequest, kestrelv1.TapResponse]) error {
	return g.serveTaps(ctx, connectStream{stream.Conn()})
}

// tapLine serves the same stream as an api.Line.
func (g *gateway) tapLine(w http.ResponseWriter, r *http.Request) {
	line, err := api.AcceptLine(w, r, maxMessageSize)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(r.Context())
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = line.Close() })
	if err := g.serveTaps(ctx, lineStream{line, hangUp}); err != nil && protocol.CodeOf(err).Class() == protocol.Refused {
		// A Line has no trailer for a last word, so that goes as the answer to no tap.
		_, _ = line.Send(&kestrelv1.TapResponse{Failure: api.Failure(err)}), line.Flush()
	}
}

func (g *gateway) serveTaps(ctx context.Context, stream tapStream) error {
	g.streams.Inc()
	defer g.streams.Dec()
	out := &outbox{open: make(chan struct{}, maxOpenTaps), ready: make(chan struct{}, 1)}
	ended := make(chan error, 1)
	go func() { ended <- g.receiveTaps(ctx, stream, out) }()

	var answers []answer
	var response kestrelv1.TapResponse
	var result error
	// A gate that has closed its side, or sent something unreadable, is still owed its answers.
	for receiving := true; receiving || len(out.open) > 0; {
		select {
		case <-out.ready:
		case result = <-ended:
			receiving = false
		case <-ctx.Done():
			return ctx.Err()
		}
		answers = out.swap(answers)
		for _, a := range answers {
			response.Tag, response.Position, response.Failure = a.tag, uint64(a.position), api.Failure(a.err)
			if err := stream.Send(&response); err != nil {
				return err
			}
			<-out.open
		}
		if err := stream.Flush(); err != nil {
			return err
		}
	}
	return result
}

func (g *gateway) receiveTaps(ctx context.Context, stream tapStream, out *outbox) error {
	var message kestrelv1.TapRequest
	for credit := newCredit(); ; credit.pace() {
		if err := stream.Receive(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case out.open <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		tag := message.GetTag()
		if tag == 0 && len(message.GetRequest()) == 0 {
			credit.junk.Add(1)
			out.put(answer{})
			continue
		}
		g.admit(ctx, credit, message.GetRequest(), message.GetAttempt(), func(position protocol.Position, err error) { out.put(answer{tag, position, err}) })
	}
}
