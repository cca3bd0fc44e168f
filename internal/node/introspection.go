package node

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Metrics and reflection are open to all, and a small request for either takes real work.
// So addresses take turns at them, on one core at most.

const (
	// maxIntrospectionSize bounds a request for reflection or a health check.
	maxIntrospectionSize = 1 << 10
	// maxIntrospectionCalls may be in progress. While one waits, its connection may fill with unread bytes.
	maxIntrospectionCalls = 64
)

type introspectionLimits struct {
	turns *fair.Scheduler
	calls fair.Quota
}

func newIntrospectionLimits() *introspectionLimits {
	return &introspectionLimits{
		turns: fair.NewScheduler(1),
		calls: fair.Quota{Limit: maxIntrospectionCalls, GracePeriod: time.Second},
	}
}

// limit bounds a handler's calls in progress.
func (c *introspectionLimits) limit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hold := c.calls.Take(callerOf(r).Source(), 1, Aborter(r.Context()))
		if hold == nil {
			turnAway(w, r, protocol.Busy.With("too many calls for metrics or reflection from your address"))
			return
		}
		defer hold.Release()
		next.ServeHTTP(w, r)
	})
}

// inTurns makes a whole answer in one turn, and sends it afterwards, so a slow reader keeps nobody waiting.
func inTurns(turns *fair.Scheduler, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := &bufferedAnswer{header: w.Header(), status: http.StatusOK}
		if err := turns.Do(r.Context(), callerOf(r).Source(), func() { next.ServeHTTP(answer, r) }); err != nil {
			http.Error(w, "the node is busy", http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(answer.status)
		_, _ = w.Write(answer.Bytes()) // the caller may have gone
	})
}

// bufferedAnswer is a ResponseWriter in memory.
type bufferedAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *bufferedAnswer) Header() http.Header    { return a.header }
func (a *bufferedAnswer) WriteHeader(status int) { a.status = status }

// pacedStreams has each message of a stream wait for a turn, which stands for the work of answering it.
type pacedStreams struct{ turns *fair.Scheduler }

func (pacedStreams) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (pacedStreams) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (p pacedStreams) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, pacedStream{StreamingHandlerConn: stream, ctx: ctx, turns: p.turns})
	}
}

type pacedStream struct {
	connect.StreamingHandlerConn
	ctx   context.Context
	turns *fair.Scheduler
}

func (s pacedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err // as it is: Connect looks for io.EOF and for its own errors
	}
	return s.turns.Do(s.ctx, Caller(s.ctx).Source(), func() { time.Sleep(time.Millisecond) })
}
